package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// assessTicketKeys finds the steering nodes and edges of which one has missed a rotation. A ticket can name an edge of any region.
func (o *Overview) assessTicketKeys(verdict *Verdict) {
	var steeringNames, edgeNames []string
	edgeNamesByKeyID := map[uint32][]string{}
	for _, node := range o.Nodes {
		if node.Steering == nil {
			continue
		}
		keyID := node.Steering.TicketKeyID
		if _, isKnown := edgeNamesByKeyID[keyID]; !isKnown {
			edgeNamesByKeyID[keyID] = o.listEdgesWithoutTicketKey(keyID)
			edgeNames = append(edgeNames, edgeNamesByKeyID[keyID]...)
		}
		if len(edgeNamesByKeyID[keyID]) > 0 {
			steeringNames = append(steeringNames, node.Name)
		}
	}
	if len(steeringNames) > 0 {
		slices.Sort(edgeNames)
		verdict.AddAlarm(Alarm{Name: "ticket keys", Severity: SeverityCritical},
			"Joins fail, because the ticket key of %s is missing on %s. Copy the current ticket.keys to every machine, and run `spillway reload`.",
			FormatNames(steeringNames), FormatNames(slices.Compact(edgeNames)))
	}
}

func (o *Overview) listEdgesWithoutTicketKey(keyID uint32) (names []string) {
	for _, node := range o.Nodes {
		if node.Steering != nil {
			regionNames, _ := node.Steering.ListEdgesWithoutTicketKey(keyID)
			names = append(names, regionNames...)
		}
	}
	return names
}

// assessTokenKeys names the steering nodes whose token keys differ from the most common ones. That is critical if a node lacks a key that signs.
func (o *Overview) assessTokenKeys(verdict *Verdict) {
	namesByKeys, holderCounts := map[string][]string{}, map[auth.TokenKeyID]int{}
	var signingIDs []auth.TokenKeyID
	for _, node := range o.Nodes {
		if node.Steering == nil || len(node.Steering.TokenKeyIDs) == 0 {
			continue
		}
		ids := node.Steering.TokenKeyIDs
		for _, id := range ids {
			holderCounts[id]++
		}
		keys := fmt.Sprint(slices.Sorted(slices.Values(ids)))
		namesByKeys[keys], signingIDs = append(namesByKeys[keys], node.Name), append(signingIDs, ids[0])
	}
	if len(namesByKeys) < 2 {
		return
	}
	alarm := Alarm{Name: "token keys", Severity: SeverityWarning}
	if slices.ContainsFunc(signingIDs, func(id auth.TokenKeyID) bool { return holderCounts[id] < len(signingIDs) }) {
		alarm.Severity = SeverityCritical
	}
	groups := slices.SortedFunc(maps.Values(namesByKeys), func(a, b []string) int { return cmp.Or(len(b)-len(a), slices.Compare(a, b)) })
	verdict.AddAlarm(alarm, "Steering nodes disagree on which tokens are valid: the keys of %s differ. Copy the current token.keys to every machine, and run `spillway reload`.",
		FormatNames(slices.Concat(groups[1:]...)))
}
