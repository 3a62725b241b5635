package viewer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func createLossyLinkClass(loss float64) *netem.LinkClass {
	class := createLinkClass(5e6, 150*millisecond, loss)
	class.Jitter, class.BurstTimeFraction, class.MeanBurstDuration = 10*millisecond, 0.01, 40*millisecond
	return class
}

// getResumeDelay returns the time from faultTime to the first segment from another edge than the first.
func (s *simulation) getResumeDelay(faultTime time.Duration) time.Duration {
	s.t.Helper()
	for _, event := range s.listEvents(EventSegment) {
		if event.Edge != s.edges[0].peer {
			return event.Time - faultTime
		}
	}
	s.t.Fatalf("no segment from another edge; events: %+v", s.events)
	return 0
}

func TestLosingEdgeCausesNoStall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		injectFault func(*simulation)
		resumeLimit time.Duration
	}{
		"death": {func(s *simulation) { s.edges[0].isDead = true }, 3100 * millisecond},
		"death of the region": {func(s *simulation) {
			s.edges[0].isDead, s.steering[0].isDead, s.steering[1].isDead = true, true, true
		}, 3300 * millisecond},
		"death of all steering": {func(s *simulation) {
			s.edges[0].isDead = true
			for _, node := range s.steering {
				node.isDead = true
			}
		}, 4200 * millisecond},
		"drain": {func(s *simulation) { s.edges[0].isDraining = true }, 4100 * millisecond},
		"eviction": {func(s *simulation) {
			s.edges[0].engine.EndAllSessions(s.now, wire.RefusalFull)
			s.edges[0].isFull = true
		}, 2200 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for phase := time.Duration(0); phase < segmentDuration; phase += 97 * millisecond {
				s := newSimulation(t, uint64(phase))
				s.start()
				s.runFor(6*second + phase)
				faultTime := s.now
				c.injectFault(s)
				s.runFor(10 * second)
				if delay, stall := s.getResumeDelay(faultTime), s.getTotalStall(); delay > c.resumeLimit || stall != 0 {
					t.Errorf("phase %s: resumed after %s with a stall of %s", phase, delay, stall)
				}
				s.expectCounts(map[EventKind]int{EventAttached: 2, EventSkip: 0, EventJump: 0, EventRetryAfter: 0})
				s.finish()
			}
		})
	}
}

// The host needs the rest of 5 s to continue over HTTPS.
func TestBlockedPathIsReportedInTime(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < segmentDuration; phase += 50 * millisecond {
		s := newSimulation(t, 1)
		s.start()
		s.runFor(6*second + phase)
		s.setLink(createLinkClass(20e6, 40*millisecond, 1))
		s.runFor(3700 * millisecond)
		s.expectCounts(map[EventKind]int{EventUnreachable: 1})
		s.finish()
	}
}

// resumeAfterOutage stops every edge for outage, and returns the events from the viewer's next attach on.
// The link is slow afterwards, so that no segment arrives within the tolerance of the lag limit.
func (s *simulation) resumeAfterOutage(outage time.Duration) []Event {
	for _, edge := range s.edges {
		edge.isDead = true
	}
	s.runFor(outage)
	eventCount := len(s.events)
	s.setLink(createLinkClass(1e6, 40*millisecond, 0))
	s.edges[2].isDead = false
	s.runFor(15 * second)
	events := s.events[eventCount:]
	return events[slices.IndexFunc(events, func(event Event) bool { return event.Kind == EventAttached }):]
}

func TestSlowFailoverResumesAtNextSegmentAndThenJumps(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(5 * second)
	// The edges die during a transfer that is late, so the lag limit passes before the 5 s of the failover do.
	s.setLink(createLinkClass(150e3, 40*millisecond, 0))
	s.runFor(4 * second)
	events := s.resumeAfterOutage(3200 * millisecond)
	if events[1].Kind != EventSegment || events[2].Time != events[1].Time || events[2].Kind != EventJump {
		t.Fatalf("events after the attach are %s, expected a segment and a jump", formatEvents(events[:4]))
	}
	s.expectLagWithinLimit(events[1].Time)
	s.expectLastDelayInRange()
	s.finish()
}

func TestViewerJumpsAtOnceAfterLongOutage(t *testing.T) {
	t.Parallel()
	// transferDuration is what the slow link needs for the symbols in its queue and one segment.
	const transferDuration = 1200 * millisecond
	for seed := range uint64(30) {
		s := newSimulation(t, seed)
		s.start()
		s.runFor(5 * second)
		events := s.resumeAfterOutage(15*second + s.drawDuration(segmentDuration))
		attach, skips := events[0], s.listEvents(EventSkip)
		isTargetUnreachable := s.getSaveTime(skips[0].LastSequence+1+media.MaxLiveLagSegments) < attach.Time+transferDuration
		if skips[0].Time != attach.Time || len(skips) > 2 || len(skips) == 2 && !isTargetUnreachable {
			t.Errorf("seed %d: the events are %s, expected one skip, at %s", seed, formatEvents(events), attach.Time)
		}
		if first := events[slices.IndexFunc(events, func(event Event) bool { return event.Kind == EventSegment })]; first.PlayAt > attach.Time+2*transferDuration {
			t.Errorf("seed %d: playback resumed %s after the attach", seed, first.PlayAt-attach.Time)
		}
		s.expectLagWithinLimit(attach.Time)
		s.expectLastDelayInRange()
		s.finish()
	}
}

func TestViewerReturnsToRestartedOnlyEdge(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.edges = s.edges[:1]
	s.start()
	s.runFor(5 * second)
	s.edges[0].isDead = true
	s.edges[0] = newTestEdge(s, s.edges[0].peer)
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 2, EventSkip: 0})
	s.finish()
}

func TestDrainedEdgeKeepsViewerThatNoOtherEdgeAccepts(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(5 * second)
	s.edges[0].isDraining = true
	for _, edge := range s.edges {
		edge.isFull = true
	}
	s.runFor(20 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 1, EventRetryAfter: 0, EventSegment: 15})
	s.edges[2].isFull = false
	s.runFor(5 * second)
	if s.getTotalStall() != 0 || s.edges[0].getSessionCount() != 0 {
		t.Error("the viewer stalled, or did not move")
	}
	s.finish()
}

func TestWithdrawnMoveRequestEndsSearch(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(5 * second)
	s.edges[0].isDraining, s.edges[1].isFull, s.edges[2].isFull = true, true, true
	s.runFor(5 * second)
	s.edges[0].isDraining = false
	s.runFor(segmentDuration + second)
	searchCount := s.searchCount
	s.edges[1].isFull = false
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 1})
	if s.searchCount != searchCount {
		t.Errorf("the viewer started %d joins after the edge withdrew its request", s.searchCount-searchCount)
	}
	s.finish()
}

func TestReturnToLiveOutlastsShortOutage(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.ReplayOffset = 60 * second
	s.start()
	s.runFor(5 * second)
	s.edges[0].isFull, s.edges[1].isFull, s.edges[2].isFull = true, true, true
	s.viewer.ReturnToLive(s.now)
	s.edges[0].isDead = true
	s.runFor(4 * second)
	s.edges[0].isDead = false
	s.runFor(2 * second)
	s.edges[0].isFull = false
	s.runFor(10 * second)
	if edge := s.edges[0]; edge.getAdmissionCount() != 2 || edge.getSessionCount() != 1 || edge.lastAttach.Replay {
		t.Errorf("the replay session was not replaced by a live one: %d admissions", edge.getAdmissionCount())
	}
	s.finish()
}

func TestReturnToLiveDuringFailoverEndsInLiveSession(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for delay := time.Duration(0); delay < 3*second; delay += 30 * millisecond {
		s := newSimulation(t, 1)
		s.config.ReplayOffset = 60 * second
		s.start()
		s.runFor(5 * second)
		s.edges[0].isDead = true
		s.runFor(delay)
		s.viewer.ReturnToLive(s.now)
		s.runFor(6 * second)
		count := s.edges[1].getSessionCount() + s.edges[2].getSessionCount()
		if count != 1 || s.edges[s.events[len(s.events)-1].Edge-1].lastAttach.Replay {
			t.Errorf("return %s after the edge's death: %d sessions are open, expected one, which is not a replay", delay, count)
		}
		s.finish()
	}
}

func TestLossAndShortOutagesCauseNoMove(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(t, seed)
		s.setLink(createLossyLinkClass(0.08))
		s.filterDownstream = func([]byte) bool { return s.now%(7*second) > 400*millisecond }
		s.start()
		s.runFor(2 * time.Minute)
		s.expectCounts(map[EventKind]int{EventAttached: 1, EventSkip: 0})
		s.expectLagWithinLimit(0)
		s.finish()
	}
}

func TestSuspendedViewerKeepsItsEdge(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(4500 * millisecond)
	s.now += 2900 * millisecond
	s.viewer.HandleTimeout(s.now)
	s.runFor(5 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 1})
	s.finish()
}

// TestRandomFaultsKeepOrderAndEndInPlayback relies on finish for order, silence and leaks.
func TestRandomFaultsKeepOrderAndEndInPlayback(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			testRandomFaults(t, seed)
		})
	}
}

func testRandomFaults(t *testing.T, seed uint64) {
	s := newSimulation(t, seed)
	s.start()
	for range 12 {
		edge := s.edges[s.random.IntN(len(s.edges))]
		edge.isDead, edge.isDraining, s.hasChangedAddress = s.random.IntN(2) == 0, s.random.IntN(4) == 0, s.random.IntN(2) == 0
		edge.isFull = s.random.IntN(10) < 4
		if reason := wire.RefusalReason(1 + s.random.IntN(12)); reason < wire.RefusalOutsideWindow && !edge.isDead {
			edge.engine.EndAllSessions(s.now, reason)
			edge.advanceEngine()
		}
		s.steering[s.random.IntN(len(s.steering))].isDead = s.random.IntN(2) == 0
		s.setLink(createLossyLinkClass(s.random.Float64() * 0.4))
		s.runFor(time.Duration(s.random.Int64N(int64(5 * second))))
	}
	s.setLink(createLossyLinkClass(0))
	s.steering[3].isDead = false
	for _, edge := range s.edges {
		edge.isDead, edge.isDraining, edge.isFull = false, false, false
	}
	s.runFor(20 * second)
	if segments := s.listEvents(EventSegment); len(segments) == 0 || segments[len(segments)-1].Time < s.now-3*second {
		t.Errorf("playback did not resume")
	}
	s.expectLagWithinLimit(s.now - 10*second)
	s.finish()
}

// The outages end before the edge expires the session.
func TestOutageOfTheViewersOwnLinkCausesNoMove(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for outage := 500 * millisecond; outage < 2800*millisecond; outage += 37 * millisecond {
		s := newSimulation(t, uint64(outage))
		s.start()
		s.runFor(6*second + s.drawDuration(segmentDuration))
		s.setLink(createLinkClass(20e6, 40*millisecond, 1))
		s.runFor(outage)
		s.setLink(createLinkClass(20e6, 40*millisecond, 0))
		s.runFor(6 * second)
		s.expectCounts(map[EventKind]int{EventAttached: 1})
		s.finish()
	}
}

func TestLostAnswerAfterAnOutageOfTheViewersOwnLinkCausesNoMove(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		s.setLink(createLinkClass(20e6, 150*millisecond, 0))
		s.start()
		s.runFor(6*second + s.drawDuration(segmentDuration))
		s.filterDownstream = func([]byte) bool { return false }
		for !s.viewer.hasEdgeFailed() {
			s.runFor(10 * millisecond)
		}
		s.runFor(400 * millisecond)
		// The link returns with steering's answer, and the edge's datagrams that accompany it are lost.
		recoveryTime := NoDeadline
		s.filterDownstream = func(datagram []byte) bool {
			if header, _ := wire.ParseHeader(datagram); header.Type == wire.TypeJoinReply {
				recoveryTime = min(recoveryTime, s.now+140*millisecond)
				return true
			}
			return s.now > recoveryTime
		}
		s.runFor(6 * second)
		s.expectCounts(map[EventKind]int{EventAttached: 1})
		s.finish()
	}
}

func TestLossyLinkAtTheLowestBitrateCausesNoMove(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(20) {
		s, class := newSimulation(t, seed), createLossyLinkClass(0.08)
		class.Bandwidth, class.MeanBurstDuration = netem.NewConstant(450e3), 200*millisecond
		s.setLink(class)
		s.start()
		s.runFor(3 * time.Minute)
		s.expectCounts(map[EventKind]int{EventAttached: 1})
		s.finish()
	}
}

func TestFailoverIsSoonerIfSteeringHasFoundTheEdgeDead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		attachTimes := map[bool]time.Duration{}
		for _, probesEdges := range []bool{false, true} {
			s := newSimulation(t, seed)
			for _, node := range s.steering {
				node.probesEdges = probesEdges
			}
			s.start()
			s.runFor(8*second + time.Duration(seed)*segmentDuration/5)
			s.edges[0].isDead = true
			s.runFor(6 * second)
			s.expectCounts(map[EventKind]int{EventAttached: 2, EventSkip: 0})
			attached := s.getLastEvent(EventAttached)
			if attachTimes[probesEdges] = attached.Time; attached.Reason != wire.ReasonFailover {
				t.Errorf("seed %d: the move has the reason %s, expected a failover", seed, attached.Reason)
			}
			s.finish()
		}
		if gain := attachTimes[false] - attachTimes[true]; gain < 200*millisecond {
			t.Errorf("seed %d: steering's probe saves %s, expected at least 200ms", seed, gain)
		}
	}
}
