package viewer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// partitionCount is the number of seeded cases of each test.
const partitionCount = 100

func (s *simulation) drawDuration(maximum time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(maximum)))
}

// runPartitions calls schedule for each seed, which starts the viewer and returns when its edge is current again.
// Before that time the viewer cannot know the live point, so it may be frozen, but must play nothing that is too old.
func runPartitions(t *testing.T, schedule func(s *simulation, edge *testEdge) (recoveryTime time.Duration)) {
	t.Helper()
	if err := checkPartitions(t, schedule); err != nil {
		t.Error(err)
	}
}

// checkPartitions is runPartitions, but returns a violation of the lag limit.
func checkPartitions(t *testing.T, schedule func(s *simulation, edge *testEdge) (recoveryTime time.Duration)) error {
	t.Helper()
	failureCount, worstExcess := 0, time.Duration(0)
	for seed := range uint64(partitionCount) {
		s := newSimulation(t, seed)
		s.edges = s.edges[:1]
		s.setLink(createLinkClass(1e6+s.random.Float64()*10e6, 20*millisecond+s.drawDuration(100*millisecond), 0.05*s.random.Float64()))
		recoveryTime := schedule(s, s.edges[0])
		s.runFor(recoveryTime + 10*second - s.now)
		if excess := s.getLongestLagExcess(0, recoveryTime+2*segmentDuration); excess > lagTolerance {
			failureCount, worstExcess = failureCount+1, max(worstExcess, excess)
		}
		for _, skip := range s.listEvents(EventSkip) {
			if saveTime := s.getSaveTime(skip.LastSequence); saveTime > skip.Time {
				t.Errorf("seed %d: segment %d was skipped at %s, before its save at %s", seed, skip.LastSequence, skip.Time, saveTime)
			}
		}
		if segments := s.listEvents(EventSegment); s.now-segments[len(segments)-1].Time > 2*segmentDuration {
			t.Errorf("seed %d: playback did not resume", seed)
		}
		s.finish()
	}
	if failureCount > 0 {
		return fmt.Errorf("lag was over the limit in %d of %d cases, for up to %s", failureCount, partitionCount, worstExcess)
	}
	return nil
}

// isolateEdge cuts edge off from the viewer and the timeline, while all other edges are full. The timeline returns last.
func (s *simulation) isolateEdge(edge *testEdge) {
	s.start()
	s.runFor(4*second + s.drawDuration(segmentDuration))
	edge.isDead, edge.cutStart = true, s.now+s.drawDuration(segmentDuration)
	for _, node := range s.steering {
		node.refusal, node.retryAfter = wire.JoinNoCapacity, 3*second
	}
	healTime := s.now + second + s.drawDuration(8*second)
	edge.cutEnd = healTime + s.drawDuration(4*second)
	s.scheduleEvent(healTime, func() {
		edge.isDead = false
		for _, node := range s.steering {
			node.refusal = 0
		}
	})
}

func TestViewerPlaysNothingOldFromEdgeThatWasIsolated(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runPartitions(t, func(s *simulation, edge *testEdge) time.Duration {
		s.isolateEdge(edge)
		return edge.cutEnd
	})
}

func TestViewerSkipsNoUnsavedSegmentIfEncoderStoppedDuringIsolation(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runPartitions(t, func(s *simulation, edge *testEdge) time.Duration {
		const outage = 20 * second
		s.isolateEdge(edge)
		lastSequence := s.getNewestSequence(edge.cutStart)
		s.restartSequence = lastSequence + 1
		s.getSaveTime = func(sequence uint64) time.Duration {
			if sequence > lastSequence {
				return time.Duration(sequence)*segmentDuration + outage
			}
			return time.Duration(sequence) * segmentDuration
		}
		return s.getSaveTime(lastSequence + 1)
	})
}

func TestViewerPlaysNothingOldAfterJoiningEdgeWithoutShields(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runPartitions(t, func(s *simulation, edge *testEdge) time.Duration {
		s.now += s.drawDuration(segmentDuration)
		edge.cutStart, edge.cutEnd = s.now-s.drawDuration(6*second), s.now+s.drawDuration(6*second)
		s.start()
		return edge.cutEnd
	})
}

func TestViewerPlaysNothingOldIfEdgeDiesBeforeBacklogIsSaved(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runPartitions(t, func(s *simulation, edge *testEdge) time.Duration {
		outageStart, outageEnd := s.now-s.drawDuration(10*second), s.now+second+s.drawDuration(2*second)
		s.getSaveTime = func(sequence uint64) time.Duration {
			nominal := time.Duration(sequence) * segmentDuration
			if nominal > outageStart {
				return max(nominal, outageEnd)
			}
			return nominal
		}
		healTime := outageEnd + s.drawDuration(3*second)
		s.scheduleEvent(outageEnd-s.drawDuration(500*millisecond), func() { edge.isDead = true })
		s.scheduleEvent(healTime, func() { edge.isDead = false })
		s.start()
		return healTime
	})
}

func TestViewerPlaysNothingOldIfEncoderGetsAheadWhileEdgeIsSilent(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runPartitions(t, newAdvanceSchedule(500*millisecond, 6*second))
}

func TestViewerPlaysNothingOldIfEncoderGetsFarAheadWhileEdgeIsSilent(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	testutil.ExpectFailure(t, "lag-after-large-advance", `lag was over the limit`, func() error { return checkPartitions(t, newAdvanceSchedule(8*second, 16*second)) })
}

// newAdvanceSchedule lets the encoder get ahead at once, while the edge is silent.
func newAdvanceSchedule(minAdvance, maxAdvance time.Duration) func(*simulation, *testEdge) time.Duration {
	const lastRegularSequence = 53
	return func(s *simulation, edge *testEdge) time.Duration {
		advance := minAdvance + s.drawDuration(maxAdvance-minAdvance)
		s.saveUploads(func(sequence uint64) time.Duration {
			if sequence > lastRegularSequence {
				return max(time.Duration(sequence)*segmentDuration-advance, lastRegularSequence*segmentDuration+second)
			}
			return time.Duration(sequence) * segmentDuration
		}, 2*lastRegularSequence)
		deathTime := lastRegularSequence*segmentDuration + s.drawDuration(segmentDuration)
		healTime := deathTime + second + s.drawDuration(6*second)
		s.scheduleEvent(deathTime, func() { edge.isDead = true })
		s.scheduleEvent(healTime, func() { edge.isDead = false })
		s.start()
		return healTime
	}
}

// runWithoutTimeline cuts every edge off from the origin for outage, during which the encoder goes on or stops. It returns when the outage ends.
func (s *simulation) runWithoutTimeline(outage time.Duration, isEncoderStopped bool) (endTime time.Duration) {
	const lastSequence, cutStart = 53, 107 * second
	for _, edge := range s.edges {
		edge.cutStart, edge.cutEnd = cutStart, cutStart+outage
	}
	if isEncoderStopped {
		s.restartSequence = lastSequence + 1
		s.getSaveTime = func(sequence uint64) time.Duration {
			if sequence > lastSequence {
				return cutStart + outage + time.Duration(sequence-s.restartSequence)*segmentDuration
			}
			return time.Duration(sequence) * segmentDuration
		}
	}
	s.start()
	s.runFor(cutStart + 2*outage - s.now)
	return cutStart + outage
}

func TestFrozenViewerJumpsOnlyOnceItKnowsOfTheSaves(t *testing.T) {
	t.Parallel()
	for _, isEncoderStopped := range []bool{false, true} {
		s := newSimulation(t, 1)
		endTime := s.runWithoutTimeline(20*second, isEncoderStopped)
		if excess := s.getLongestLagExcess(0, endTime); excess > lagTolerance {
			t.Errorf("stopped encoder %t: over the lag limit for %s, while playing or after the outage", isEncoderStopped, excess)
		}
		if hasSkipped := len(s.listEvents(EventSkip)) > 0; hasSkipped == isEncoderStopped {
			t.Errorf("stopped encoder %t: skips are%s", isEncoderStopped, formatEvents(s.listEvents(EventSkip)))
		}
		if !slices.ContainsFunc(s.listEvents(EventSegment), func(event Event) bool { return event.Time > endTime && event.Time < endTime+second }) {
			t.Errorf("stopped encoder %t: no segment within 1s after %s", isEncoderStopped, endTime)
		}
		s.finish()
	}
}

func TestJumpDoesNotPostponeLateNotice(t *testing.T) {
	t.Parallel()
	p := &playhead{handler: discardEvents{}, pauseTime: NoDeadline}
	p.reportLate(second, ErrSourceLate)
	p.emitEvent(3*second, Event{Kind: EventJump})
	if actual, expected := p.getNoticeTime(), second+noticeInterval; actual != expected {
		t.Errorf("next notice is due at %s, expected %s", actual, expected)
	}
}

func TestViewerJumpsInItsBufferAsSoonAsItHasMoved(t *testing.T) {
	t.Parallel()
	// The encoder gets three segments ahead just as the edge dies, after the viewer has received lastSequence.
	const lastSequence, deathTime = 53, 107 * second
	s := newSimulation(t, 1)
	s.getSaveTime = func(sequence uint64) time.Duration {
		if sequence <= lastSequence {
			return time.Duration(sequence) * segmentDuration
		}
		return max(time.Duration(sequence-3)*segmentDuration, deathTime)
	}
	s.scheduleEvent(deathTime, func() { s.edges[0].isDead = true })
	s.start()
	s.runFor(20 * second)
	moveTime := s.listEvents(EventAttached)[1].Time
	if jump := s.listEvents(EventJump)[0]; jump.Time != moveTime || jump.Sequence != lastSequence+1 {
		t.Errorf("events are %s, expected a jump to segment %d at %s", formatEvents(s.events), lastSequence+1, moveTime)
	}
	if !slices.ContainsFunc(s.listEvents(EventSegment), func(event Event) bool { return event.Sequence == lastSequence+1 }) {
		t.Errorf("events are %s, expected playback to resume at segment %d", formatEvents(s.events), lastSequence+1)
	}
	s.finish()
}
