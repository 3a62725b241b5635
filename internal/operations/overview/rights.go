package overview

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/steering/subjects"
)

// revocationDeadline is the time in which a revocation must reach every node.
const revocationDeadline = 5 * time.Second

// ListTopSubjects returns the subjects with the most concurrent sessions, in the form that `spillway revoke` takes.
func (o *Overview) ListTopSubjects() []subjects.Count {
	var counts []subjects.Count
	for index := range o.Nodes {
		if status := o.Nodes[index].Steering; status != nil {
			counts = append(counts, status.TopSubjects...)
		}
	}
	counts = subjects.SelectTop(counts)
	for index := range counts {
		counts[index].Subject = revocation.FormatSubject(counts[index].Subject)
	}
	return counts
}

func (o *Overview) writeTopSubjects(table io.Writer) {
	for index, count := range o.ListTopSubjects() {
		if index == 0 {
			fmt.Fprintln(table, "\nSUBJECT\tSESSIONS\tLIMIT")
		}
		limit := "none"
		if count.Limit > 0 {
			limit = strconv.Itoa(count.Limit)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", count.Subject, count.SessionCount, limit)
	}
}

// listNodesWithoutRevocations names the responding nodes that lack records which a replica has had for revocationDeadline.
func listNodesWithoutRevocations(nodes []Node) (names []string) {
	var expected node.RevocationStatus
	for index := range nodes {
		if n := &nodes[index]; n.Role == pki.RoleOrigin && !n.IsDelayed && n.Revocations.ChangeAge > revocationDeadline {
			expected.Version, expected.RecordCount = max(expected.Version, n.Revocations.Version), max(expected.RecordCount, n.Revocations.RecordCount)
		}
	}
	for index := range nodes {
		if n := &nodes[index]; n.Error == "" && !n.IsDelayed && (n.Revocations.Version < expected.Version || n.Revocations.RecordCount < expected.RecordCount) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (o *Overview) assessRevocations(verdict *Verdict) {
	if len(o.namesWithoutRevocations) > 0 {
		verdict.AddAlarm(Alarm{Name: "revocations", Severity: SeverityWarning},
			"Some revocations have not reached %s. A node needs version 0.6.0, as does an upstream that it reaches.", FormatNames(o.namesWithoutRevocations))
	}
}
