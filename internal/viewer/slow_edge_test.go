package viewer

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// drawRetransmissionDelay models TCP at 20% loss each way: it delays a segment of 100 kB by a median of about 2 s.
func (s *simulation) drawRetransmissionDelay() (delay time.Duration) {
	const timeoutProbability, roundTripLoss = 0.06, 0.36
	for timeout, probability := 200*millisecond, timeoutProbability; s.random.Float64() < probability; timeout, probability = 2*timeout, roundTripLoss {
		delay += timeout
	}
	return delay
}

// drawShortDelay slows a stream to about the channel's bitrate, without a silence that fails the edge.
func (s *simulation) drawShortDelay() time.Duration {
	if s.random.IntN(10) == 0 {
		return 200 * millisecond
	}
	return 0
}

func (s *simulation) startOnStream() {
	s.start()
	s.viewer.ChangePath(s.now, true)
	s.runFor(6*second + s.drawDuration(segmentDuration))
}

func (s *simulation) measureLongestWait() time.Duration {
	var longest time.Duration
	segments := append(s.listEvents(EventSegment), Event{Time: s.now})
	for index, segment := range segments[1:] {
		longest = max(longest, segment.Time-segments[index].Time)
	}
	return longest
}

func TestStreamViewerLeavesLossyEdge(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(10) {
			s := create(seed)
			s.startOnStream()
			s.edges[0].getStreamDelay = s.drawRetransmissionDelay
			s.runFor(20 * second)
			if wait := s.measureLongestWait(); wait > resumeTimeout {
				t.Errorf("seed %d: waited %s for a segment, expected at most %s", seed, wait, resumeTimeout)
			}
			s.expectCounts(map[EventKind]int{EventSkip: 0})
			s.finish()
		}
	})
}

func TestViewerLeavesEdgeThatAnswersLate(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{120 * millisecond, 400 * millisecond, 700 * millisecond} {
		s := newSimulation(t, 1)
		s.start()
		s.runFor(7 * second)
		// Like an edge without CPU time, this one reads each datagram late, and does not finish its fetches.
		s.edges[0].inputDelay, s.edges[0].isFetchStuck = delay, true
		s.runFor(15 * second)
		if wait := s.measureLongestWait(); wait > resumeTimeout {
			t.Errorf("delay %s: waited %s for a segment, expected at most %s", delay, wait, resumeTimeout)
		}
		s.expectCounts(map[EventKind]int{EventSkip: 0, EventAttached: 2})
		s.finish()
	}
}

// A scheduler lets a starved process answer many probes at once, while its fetches wait.
func TestViewerLeavesEdgeThatOftenAnswersPromptlyAndSendsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(t, seed)
		s.config.ReplayOffset = time.Duration(seed%2) * time.Minute
		s.start()
		s.runFor(6*second + s.drawDuration(segmentDuration))
		s.edges[0].inputDelay, s.edges[0].promptShare, s.edges[0].isFetchStuck = 100*millisecond, 0.5, true
		s.runFor(15 * second)
		if wait := s.measureLongestWait(); wait > resumeTimeout {
			t.Errorf("seed %d: waited %s for a segment, expected at most %s", seed, wait, resumeTimeout)
		}
		s.expectCounts(map[EventKind]int{EventSkip: 0, EventAttached: 2})
		s.finish()
	}
}

// Such an edge answers most probes in time, but sends only its pacer's credit whenever it runs.
func TestViewerLeavesEdgeThatSeldomGetsACore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(t, seed)
		s.start()
		s.runFor(6*second + s.drawDuration(segmentDuration))
		edge := s.edges[0]
		// Other viewers take that credit.
		for endTime := s.now + 15*second; s.now < endTime; s.runFor(edge.getRunTime(s.now) - s.now + 1) {
			edge.runPeriod = 140*millisecond + s.drawDuration(60*millisecond)
			s.scheduleEvent(edge.getRunTime(s.now)-1, func() {
				edge.shared.Pacer.Charge(s.now, 15e6)
				edge.engine.Advance(s.now)
			})
		}
		if wait := s.measureLongestWait(); wait > resumeTimeout {
			t.Errorf("seed %d: waited %s for a segment, expected at most %s", seed, wait, resumeTimeout)
		}
		s.finish()
	}
}

func TestViewerLeavesLateEdgeThatReportsALateSource(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(7 * second)
	s.edges[0].inputDelay, s.edges[0].cutStart, s.edges[0].cutEnd = 280*millisecond, s.now, NoDeadline
	s.runFor(15 * second)
	if wait := s.measureLongestWait(); wait > resumeTimeout {
		t.Errorf("waited %s for a segment, expected at most %s", wait, resumeTimeout)
	}
	s.finish()
}

func TestLossyViewerStaysOnEdgeWhoseTransfersQueue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		s.setLink(createLinkClass(20e6, 60*millisecond, 0.08))
		s.start()
		s.runFor(7 * second)
		// Other viewers take the whole budget for 2.5 s at a time, but leave room for control messages.
		for range 10 {
			for pacer, endTime := s.edges[0].shared.Pacer, s.now+2500*millisecond; s.now < endTime; s.runFor(50 * millisecond) {
				for pacer.GetSendTime() < s.now+100*millisecond {
					pacer.Charge(s.now, 10e6)
				}
			}
			s.runFor(3700 * millisecond)
		}
		s.expectCounts(map[EventKind]int{EventAttached: 1})
		s.finish()
	}
}

func TestViewerStaysOnPromptEdgeWhoseFetchIsLate(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.start()
	s.runFor(7 * second)
	s.edges[0].isFetchStuck = true
	s.runFor(15 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 1})
	s.finish()
}

func TestStreamViewerStaysThroughPauseThatDoesNotFailAnEdge(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.startOnStream()
	s.edges[0].getStreamDelay = func() time.Duration { return 0 }
	for range 20 {
		s.edges[0].streamTime = s.now + 800*millisecond
		s.runFor(2*segmentDuration + 100*millisecond)
	}
	s.expectCounts(map[EventKind]int{EventAttached: 1})
	s.finish()
}

func TestStreamViewerStaysIfTheSourceIsLate(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{20 * millisecond, 600 * millisecond} {
		s := newSimulation(t, 1)
		s.setLink(createLinkClass(1e6, roundTrip, 0))
		// Each group of three segments is saved together.
		s.getSaveTime = func(sequence uint64) time.Duration { return time.Duration((sequence+2)/3*3) * segmentDuration }
		s.startOnStream()
		searchCount := s.searchCount
		s.runFor(30 * second)
		if s.searchCount != searchCount {
			t.Errorf("round trip %s: %d searches for another edge, expected none", roundTrip, s.searchCount-searchCount)
		}
		s.finish()
	}
}

func TestStreamViewerSeldomMovesIfItsOwnLinkIsLossy(t *testing.T) {
	t.Parallel()
	const duration = time.Minute
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		s.startOnStream()
		for _, edge := range s.edges {
			edge.getStreamDelay = s.drawShortDelay
		}
		s.runFor(duration)
		moves := slices.DeleteFunc(s.listEvents(EventAttached), func(event Event) bool { return event.Reason != wire.ReasonLeave })
		if limit := int(duration / (10 * second)); len(moves) == 0 || len(moves) > limit {
			t.Errorf("got %d moves from a blocked stream, expected 1 to %d", len(moves), limit)
		}
		s.finish()
	}
}

func TestStreamViewerEndsItsSearchIfOtherEdgesAreFull(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.startOnStream()
	for _, node := range s.steering {
		node.refusal, node.retryAfter = wire.JoinNoCapacity, second
	}
	s.edges[0].getStreamDelay = func() time.Duration { return 2 * s.drawShortDelay() }
	s.runFor(10 * second)
	s.edges[0].getStreamDelay = nil
	s.runFor(5 * second)
	if s.searchCount == 1 || s.viewer.phase != phaseStreaming {
		t.Errorf("phase is %d after %d searches, expected a search that has ended", s.viewer.phase, s.searchCount)
	}
	s.finish()
}

func TestStreamViewerWaitsForRetransmissionAfterItsOwnOutage(t *testing.T) {
	t.Parallel()
	// The edge's first retransmission after each outage. The shorter one does not delay steering's answer.
	for outageDuration, retransmissionDelay := range map[time.Duration]time.Duration{500 * millisecond: 1500 * millisecond, 1200 * millisecond: 2000 * millisecond} {
		for seed := range uint64(10) {
			s := newSimulation(t, seed)
			s.startOnStream()
			var outageEnd time.Duration
			s.edges[0].getStreamDelay = func() time.Duration {
				if outageEnd != 0 {
					return 0
				}
				outageEnd = s.now + outageDuration
				return retransmissionDelay
			}
			s.filterDownstream = func([]byte) bool { return s.now >= outageEnd }
			s.runFor(10 * second)
			s.expectCounts(map[EventKind]int{EventAttached: 1, EventSkip: 0})
			s.finish()
		}
	}
}
