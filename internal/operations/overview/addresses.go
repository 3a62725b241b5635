package overview

import (
	"fmt"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// assessServiceAddresses reports the addresses that another node holds, and those that no other node could take.
func (o *Overview) assessServiceAddresses(verdict *Verdict) {
	var takeovers, unprotected, faults []string
	addStatus := func(nodeName string, status *loadreport.AddressStatus) {
		if status == nil {
			return
		}
		if status.Holder == nodeName && !status.HasSuccessor {
			unprotected = append(unprotected, nodeName)
		}
		if status.Fault != "" {
			faults = append(faults, nodeName+": "+status.Fault)
		}
		for _, adopted := range status.ListAdoptedNodes() {
			if adopted.IsHolder {
				takeovers = append(takeovers, fmt.Sprintf("%s (held by %s)", adopted.Owner, nodeName))
			}
		}
	}
	for _, node := range o.Nodes {
		addStatus(node.Name, node.ServiceAddress)
	}
	for _, node := range o.ListNodeStates() {
		if node.Edge != nil && node.IsReady {
			addStatus(node.Name, node.Edge.Status.ServiceAddress)
		}
	}
	if len(faults) > 0 {
		verdict.AddAlarm(Alarm{Name: "address fault", Severity: SeverityWarning}, "Nodes that cannot hold a service address: %d. The first is %s.", len(faults), faults[0])
	}
	if len(takeovers) > 0 {
		verdict.AddAlarm(Alarm{Name: "takeover", Severity: SeverityWarning}, "Other nodes serve the address of %s.", FormatNames(takeovers))
	}
	if len(unprotected) > 0 {
		verdict.AddAlarm(Alarm{Name: "no successor", Severity: SeverityWarning},
			"Too few machines answer to take over the service address of %s. A region needs at least three.", FormatNames(unprotected))
	}
}
