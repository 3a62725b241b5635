package dashboard

import (
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// formatStatus returns what `spillway status` prints for the latest poll.
func (s *simulation) formatStatus(t *testing.T) string {
	t.Helper()
	var text strings.Builder
	testutil.RequireSuccess(t, s.handler.monitor.latest.WriteText(&text))
	return text.String()
}

func TestViewersOfADeadEdgeMakeTheFrozenCountALowerBound(t *testing.T) {
	for count, deadEdges := range map[string][]string{"1,000": {"region-1-edge-1"}, "2,000": {"region-1-edge-1", "region-1-edge-2"}} {
		s := newSimulation(2, 2)
		s.runPoll()
		s.stopEdges(deadEdges...)
		s.refuseViewers(qoe.Totals{DetachedMilliseconds: 100 * qoe.Window.Milliseconds()})
		s.expectVerdict(t, overview.SeverityCritical, "At least 600 of 4,000")
		s.editSteering = nil // The viewers give up.
		s.runPolls(6)
		s.expectVerdict(t, overview.SeverityWarning, "Missing edges had "+count+" viewers that no other edge reports.")
		built := s.runPoll()
		if newest := built.Events[0]; !built.getLatest().IsIncomplete || newest.Severity != overview.SeverityWarning || !strings.Contains(newest.Text, "may not have resumed") {
			t.Errorf("got the event %+v, expected a warning and an incomplete sample", newest)
		}
		if text := s.formatStatus(t); !regexp.MustCompile(`final, hls +\d+ +≥0 `).MatchString(text) {
			t.Errorf("expected a lower bound for the frozen viewers in\n%s", text)
		}
	}
}

func TestAudienceWithStockPlayersIsMarkedAsAnEstimate(t *testing.T) {
	for milliseconds, expected := range map[int64]bool{0: false, 200: true} {
		s := newSimulation(1, 1)
		s.editEdge = func(edge *placement.EdgeStatus) { edge.Playback[1].ModelledMilliseconds = milliseconds }
		isEstimate := s.runPoll().getLatest().IsAudienceEstimate
		if text := s.formatStatus(t); isEstimate != expected || strings.Contains(text, "are estimates") != expected {
			t.Errorf("with %d modelled ms, the page's mark is %v, expected %v there and in\n%s", milliseconds, isEstimate, expected, text)
		}
	}
}

func TestIncidentKeepsTheLongestWait(t *testing.T) {
	type poll struct {
		waitingCount int64
		waitTime     time.Duration
	}
	largest, longest := poll{100, 17 * time.Second}, poll{99, 29 * time.Second}
	for _, polls := range [][]poll{{largest, longest}, {longest, largest}, {largest, longest, largest, largest}} {
		s := newSimulation(1, 1)
		for _, current := range polls {
			totals := qoe.Totals{RefusalCount: 12, RetryMilliseconds: current.waitingCount * qoe.Window.Milliseconds()}
			totals.WaitTimes.Observe(current.waitTime)
			s.refuseViewers(totals)
			s.runPoll()
		}
		s.expectEvents(t, "About 300 viewers cannot get in. They have waited for up to 29.2 s.")
	}
}

func TestDetachedViewerIsEitherFrozenOrWaiting(t *testing.T) {
	for _, joiningCount := range []int64{0, 10} {
		s := newSimulation(1, 1)
		window := qoe.Window.Milliseconds()
		s.refuseViewers(qoe.Totals{RefusalCount: 26, RetryMilliseconds: (26 + joiningCount) * window, DetachedMilliseconds: 26 * window}) // at each of 3 steering nodes
		if latest := s.runPoll().getLatest(); latest.Frozen != 78 || latest.Waiting != overview.Figure(3*joiningCount) {
			t.Errorf("%v viewers are frozen and %v cannot get in, expected 78 and %d", latest.Frozen, latest.Waiting, 3*joiningCount)
		}
	}
}

func TestTotalOfJoinsDoesNotFallAfterASurge(t *testing.T) {
	s := newSimulation(1, 1)
	s.editEdge = func(edge *placement.EdgeStatus) {
		if s.pollCount >= int(qoe.Window/pollInterval) {
			edge.Playback = nil
		}
	}
	var total float64
	for range 12 {
		previous := total
		if total = s.runPoll().Totals.Joins; total < previous {
			t.Errorf("the total of joins fell from %v to %v", previous, total)
		}
	}
	if math.Round(total) != 600 {
		t.Errorf("the total of joins is %v, expected 600", total)
	}
}

func TestRegionWithoutEdgesGivesNoEstimateOfItsDetachedViewers(t *testing.T) {
	s := newSimulation(2, 1)
	s.stopEdges("region-1-edge-1")
	s.refuseViewers(qoe.Totals{RefusalCount: 1000, DetachedMilliseconds: 40 * qoe.Window.Milliseconds()})
	s.expectVerdict(t, overview.SeverityCritical, "Missing edges had 1,000 viewers, and no other has room.")
	if text := s.formatStatus(t); strings.Contains(text, "About") || strings.Contains(text, "Edges refuse") {
		t.Errorf("expected no estimate, and no refusals by edges, in\n%s", text)
	}
}

func TestFewViewersWithoutAnEdgeRaiseAnAlarm(t *testing.T) {
	s, window := newSimulation(1, 1), qoe.Window.Milliseconds()
	s.refuseViewers(qoe.Totals{RefusalCount: 6, RetryMilliseconds: window, DetachedMilliseconds: window})
	s.expectVerdict(t, overview.SeverityCritical, "3 of 1,003 viewers are frozen. About 3 lost their edge")
}

func TestLoadWithoutReportedViewersIsNoEmptyAudience(t *testing.T) {
	for load, expected := range map[int64]string{0: "No viewer is connected.", 1e6: "No edge reports a viewer yet."} {
		s := newSimulation(1, 2)
		s.viewerCount, s.editEdge = 0, func(edge *placement.EdgeStatus) { edge.Load = load }
		s.expectVerdict(t, overview.SeverityGood, expected)
	}
}

func TestViewersOfADeadEdgeCountAsFrozenUntilTheyResume(t *testing.T) {
	for _, deadEdges := range [][]string{{"region-1-edge-1"}, {"region-1-edge-1", "region-1-edge-2"}} {
		s := newSimulation(2, 2)
		s.runPoll()
		s.stopEdges(deadEdges...)
		s.runPolls(10)
		if actual, expected := int(s.runPoll().getLatest().Frozen), len(deadEdges)*s.viewerCount; actual != expected {
			t.Errorf("%d viewers count as frozen, expected the %d that have not resumed", actual, expected)
		}
		s.runPolls(int(steering.AudienceLogDuration / pollInterval))
		if built := s.runPoll(); built.getLatest().Frozen != 0 || !strings.Contains(built.Events[0].Text, "may not have resumed") {
			t.Errorf("got %v frozen viewers and the event %+v, expected none and no resolution", built.getLatest().Frozen, built.Events[0])
		}
	}
}

func TestDemandOfLimitedStockPlayersIsALowerBound(t *testing.T) {
	for _, test := range []struct {
		percentage, modelledMilliseconds int64
		expected                         bool
	}{{134, 200, true}, {134, 0, false}, {50, 200, false}} {
		s := newSimulation(1, 1)
		s.editEdge = func(edge *placement.EdgeStatus) {
			edge.Demand, edge.Playback[1].ModelledMilliseconds = edge.Capacity*test.percentage/100, test.modelledMilliseconds
		}
		if built := s.runPoll(); built.getLatest().IsDemandBound != test.expected || built.Edges[0].IsDemandBound != test.expected {
			t.Errorf("%+v: the demand of the deployment or its edge has the wrong mark", test)
		}
	}
}
