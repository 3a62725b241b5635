package overview

import (
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func TestAlarmsNameTakenAndUnprotectedAddresses(t *testing.T) {
	newEdge := func(name string, state placement.EdgeState, status loadreport.AddressStatus) Edge {
		return Edge{Status: placement.EdgeStatus{State: state, Report: loadreport.Report{Name: name, ServiceAddress: &status}}}
	}
	o := Overview{Regions: []Region{{Edges: []Edge{
		newEdge("edge-1", placement.EdgeDraining, loadreport.AddressStatus{Holder: "edge-2"}),
		newEdge("edge-2", placement.EdgeActive, loadreport.AddressStatus{Holder: "edge-2", Adopted: []loadreport.AdoptedAddress{{Owner: "edge-1", IsHolder: true}}}),
		newEdge("edge-3", placement.EdgeActive, loadreport.AddressStatus{Holder: "edge-3", HasSuccessor: true, Adopted: []loadreport.AdoptedAddress{{Owner: "edge-1"}}}),
	}}}}
	var verdict Verdict
	o.assessServiceAddresses(&verdict)
	expected := []string{
		"Other nodes serve the address of edge-1 (held by edge-2).",
		"Too few machines answer to take over the service address of edge-2. A region needs at least three.",
	}
	if !slices.EqualFunc(verdict.Alarms, expected, func(alarm Alarm, text string) bool { return alarm.Text == text }) {
		t.Errorf("got the alarms %+v", verdict.Alarms)
	}
	if state := o.Regions[0].Edges[0].GetState(); state != EdgeFenced {
		t.Errorf("an edge without its address is %q", state)
	}
}
