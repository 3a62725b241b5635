package dashboard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func (s *simulation) runPolls(count int) {
	for range count {
		s.runPoll()
	}
}

// expectEvents compares the events' texts, oldest first.
func (s *simulation) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	for _, listed := range slices.Backward(s.handler.monitor.events.listEvents()) {
		actual = append(actual, listed.Text)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("expected the events %q, got %q", expected, actual)
	}
}

func TestEachMoveIsCountedOnceHoweverLate(t *testing.T) {
	s := newSimulation(1, 3)
	s.runPoll()
	s.editSteering = func(_ string, status *steering.Status) { status.Audience.HasCDN = true } // This keeps an alarm out of the events.
	s.stopEdges("region-1-edge-1")
	s.runPolls(10)
	s.stopEdges("region-1-edge-1", "region-1-edge-2")
	s.runPolls(30)
	expected := []string{"region-1-edge-1 in region-1: down. This affects 1,000 viewers.", "region-1-edge-2 in region-1: down. This affects 1,000 viewers."}
	s.expectEvents(t, expected...)

	stopEdges := s.editEdge
	for _, failoverCount := range []int64{400, 980, 200, 0} {
		s.editEdge = func(edge *placement.EdgeStatus) {
			stopEdges(edge)
			edge.Playback[0].FailoverCount = failoverCount
		}
		s.runPoll()
	}
	s.expectEvents(t, append(expected, "980 viewers resumed on an edge after a failure or drain.")...)
}

func TestIncidentKeepsItsPeakAndLastsWhileEdgesRefuse(t *testing.T) {
	s := newSimulation(1, 1)
	for _, waitingCount := range []int64{10, 300, 20} {
		s.refuseViewers(qoe.Totals{RefusalCount: 12, RetryMilliseconds: waitingCount * qoe.Window.Milliseconds()})
		s.runPoll()
	}
	s.refuseViewers(qoe.Totals{RefusalCount: 1000})
	s.runPolls(20)
	const peak = "About 900 viewers cannot get in. They are told to retry 6.0 times a second."
	s.expectEvents(t, peak)
	s.editSteering = nil
	s.runPolls(6)
	s.expectEvents(t, peak, "Resolved after 23s. At the peak: "+peak)
}

func TestChannelThatStaysOffAirIsNeverResolved(t *testing.T) {
	s := newSimulation(1, 1)
	const alarm = "No new segment of second arrives. Check the publisher and its encoder."
	for _, age := range []time.Duration{time.Minute, 3 * time.Hour} {
		s.addChannel("second", age)
		s.runPolls(10)
		s.expectEvents(t, alarm)
	}
}

func TestCountsOfCloseFailuresAreBounds(t *testing.T) {
	s := newSimulation(1, 3)
	s.runPoll()
	s.stopEdges("region-1-edge-1")
	s.runPolls(3)
	s.stopEdges("region-1-edge-1", "region-1-edge-2")
	s.editSteering = func(_ string, status *steering.Status) { status.Edges[2].Playback[0].FailoverCount = 800 }
	s.runPoll()
	s.expectEvents(t, "region-1-edge-1 in region-1: down. This affects 1,000 viewers.", "region-1-edge-2 in region-1: down. This affects 1,000 to 2,000 viewers.",
		"At least 800 viewers resumed on an edge after a failure or drain.")
}

func TestIncidentNamesEachLastingCause(t *testing.T) {
	s := newSimulation(1, 1)
	s.addChannel("second", time.Minute)
	s.stopNodesWithPrefix("origin")
	s.runPolls(30)
	s.editStatus = nil
	s.runPolls(10)
	s.editSteering = nil
	s.runPolls(10)
	const expected = "Resolved after 40s. At the peak: No new segment of second arrives. The origin has no quorum. Later: Check the publisher and its encoder."
	if actual := s.runPoll().Events[0].Text; actual != expected {
		t.Errorf("got the event %q, expected %q", actual, expected)
	}
}

func TestSecondFailureKeepsTheEventOfTheFirst(t *testing.T) {
	s := newSimulation(1, 2)
	s.refuseViewers(qoe.Totals{DetachedMilliseconds: 100 * qoe.Window.Milliseconds()})
	s.runPolls(20)
	first := s.handler.monitor.events.listEvents()[0]
	s.stopNodesWithPrefix("origin")
	s.runPolls(5)
	s.editEdge = func(edge *placement.EdgeStatus) { edge.Playback[0].FrozenCount = 500 }
	s.runPolls(5)
	events := s.handler.monitor.events.listEvents()
	if oldest := events[len(events)-1]; oldest != first || !strings.HasPrefix(events[0].Text, "1,300 of 2,300 viewers are frozen") {
		t.Errorf("got the events %+v, expected the oldest to remain %+v, and the newest to have the new peak", events, first)
	}
}
