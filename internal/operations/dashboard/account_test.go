package dashboard

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// In each case, two regions have two edges with 40 viewers each. Only region-1 has faults, and changes is the log of region-2.
func TestAudienceIsAccountedForAsAWhole(t *testing.T) {
	const second = time.Second
	type changeList = []steering.AudienceChange
	setMissing := func(edge *placement.EdgeStatus, state placement.EdgeState, age time.Duration) {
		edge.State, edge.Draining, edge.ReportAge = state, state == placement.EdgeDraining, age
	}
	killEdge := func(status *steering.Status) { setMissing(&status.Edges[0], placement.EdgeUnreachable, 30*second) }
	stopEdge := func(status *steering.Status) { setMissing(&status.Edges[0], placement.EdgeDraining, 30*second) }
	for name, test := range map[string]struct {
		injectFault    func(*steering.Status)
		changes        changeList
		expectedFrozen overview.Figure
		expectedText   string
	}{
		"some find no room":          {killEdge, changeList{{Age: 27 * second, GainedCount: 10, ResumedCount: 10}}, 30, "About 30 lost their edge, and have not resumed."},
		"all resume as others leave": {killEdge, changeList{{Age: 27 * second, GainedCount: -20, ResumedCount: 39}}, 0, `The figures are incomplete."`},
		"applications join again":    {killEdge, changeList{{Age: 20 * second, GainedCount: 40}, {Age: 10 * second, GainedCount: -50}}, 0, `The figures are incomplete."`},
		"earlier arrivals":           {killEdge, changeList{{Age: 40 * second, GainedCount: 80, ResumedCount: 80}}, 40, "40 of 160 viewers are frozen"},
		"the second edge dies too": {func(status *steering.Status) {
			killEdge(status)
			setMissing(&status.Edges[1], placement.EdgeUnreachable, 10*second)
			status.Edges[1].Playback[0].ViewerCount += 40
			status.Audience.Changes = changeList{{Age: 27 * second, GainedCount: 40, ResumedCount: 40}}
		}, nil, 80, "80 of 160 viewers are frozen"},
		"the failover is running": {func(status *steering.Status) { setMissing(&status.Edges[0], placement.EdgeUnreachable, 5*second) },
			changeList{{Age: second, ResumedCount: 15}}, 0, "Missing edges had 25 viewers"},
		"the edge has restarted": {func(status *steering.Status) { status.Audience.Changes = changeList{{Age: 30 * second, LostCount: 40}} },
			changeList{{Age: 27 * second, ResumedCount: 30}}, 10, "10 of 170 viewers are frozen"},
		"a CDN may have them": {func(status *steering.Status) { killEdge(status); status.Audience.HasCDN = true }, nil, 0, "Missing edges had 40 viewers"},
		"a stop moves all": {stopEdge, changeList{{Age: 31 * second, ResumedCount: 20}, {Age: 29 * second, ResumedCount: 20}}, 0,
			`smoothly.","alarms":[{"name":"nodes","severity":"warning","text":"Not in service: region-1-edge-1 in region-1 (stopped).`},
		"a stop cuts some off": {stopEdge, changeList{{Age: 29 * second, ResumedCount: 20}}, 20, "20 of 140 viewers are frozen"},
		"an unlisted edge has stopped": {func(status *steering.Status) {
			status.Edges = append(status.Edges, placement.EdgeStatus{Report: loadreport.Report{Name: "cloud-1", HasPlayback: true}})
			setMissing(&status.Edges[2], placement.EdgeDraining, 4*second)
		}, nil, 0, `"alarms":[]`},
	} {
		s := newSimulation(2, 2)
		s.viewerCount, s.editSteering = 40, func(nodeName string, status *steering.Status) {
			if strings.HasPrefix(nodeName, "region-1") {
				test.injectFault(status)
			} else {
				status.Audience.Changes = test.changes
			}
		}
		built := s.runPoll()
		verdict := string(testutil.RequireValue(json.Marshal(built.Verdict)))
		if frozen := built.getLatest().Frozen; frozen != test.expectedFrozen || (built.Severity == overview.SeverityCritical) != (frozen > 0) || !strings.Contains(verdict, test.expectedText) {
			t.Errorf("%s: got %v frozen viewers and %s, expected %v and %s", name, frozen, verdict, test.expectedFrozen, test.expectedText)
		}
	}
}

func TestEdgeThatOnlySteeringHasLostFreezesNobody(t *testing.T) {
	s := newSimulation(1, 2)
	s.stopEdges("region-1-edge-1")
	s.runPolls(20)
	names := s.handler.monitor.latest.LostEdgeNames
	if !slices.Equal(names, []string{"region-1-edge-1"}) {
		t.Fatalf("the edges to poll are %q, expected region-1-edge-1", names)
	}
	details := testutil.RequireValue(json.Marshal(loadreport.Report{Playback: []qoe.Group{s.newGroup("native"), s.newGroup("hls")}}))
	s.addStatuses(append(s.listStatuses(), operations.NodeStatus{Status: node.Status{Name: names[0], Role: pki.RoleEdge, Details: details}}))
	if verdict := s.handler.monitor.verdict; verdict.Severity != overview.SeverityWarning {
		t.Errorf("got %+v, expected only a warning", verdict)
	}
}

func TestViewerThatHasResumedIsNoLongerFrozen(t *testing.T) {
	s := newSimulation(1, 1)
	s.refuseViewers(qoe.Totals{DetachedMilliseconds: 12 * qoe.Window.Milliseconds()}) // at each of 3 steering nodes
	s.editEdge = func(edge *placement.EdgeStatus) { edge.Playback[0].FailoverCount = 50 }
	if latest := s.runPoll().getLatest(); latest.Frozen != 0 || latest.Viewers != 1000 {
		t.Errorf("%v of %v viewers are frozen, expected 0 of 1000", latest.Frozen, latest.Viewers)
	}
}
