package viewer

import (
	"testing"
	"time"
)

type discardEvents struct{}

func (discardEvents) HandleEvent(Event) {}

// After a skip, the next segment can arrive early, so a jump can end among the skipped ones.
func TestJumpTargetCountsSkippedSegments(t *testing.T) {
	const duration = 2 * time.Second
	p := &playhead{
		handler: discardEvents{}, nextSequence: 42, bufferEnd: 41 * duration,
		live: livePoint{newestSequence: 52, newestEnd: 52 * duration, targetDuration: duration},
	}
	p.skipSegments(0)
	sequence, offset := p.findInBuffer(duration - time.Second/10)
	if expected := p.nextSequence - 1; sequence != expected || offset != time.Second/10 {
		t.Errorf("target is %v within segment %d, expected 100ms within segment %d", offset, sequence, expected)
	}
}

func TestJumpBeforeTheFirstFrameKeepsTheMargin(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.now = segmentDuration + 700*millisecond
	firstSaveTime := s.now
	s.getSaveTime = func(sequence uint64) time.Duration {
		return max(firstSaveTime, time.Duration(sequence)*segmentDuration)
	}
	s.start()
	s.runFor(20 * second)
	if jump := s.getLastEvent(EventJump); jump.Duration > 700*millisecond || jump.SeekDuration != 0 {
		t.Errorf("the jump is %+v, expected at most 700ms and no seek", jump)
	}
	s.expectLastDelayInRange()
	s.finish()
}

func TestJoinInTheFirstSecondsOfAChannelHasTheFullMargin(t *testing.T) {
	t.Parallel()
	for age := time.Duration(0); age < 2*segmentDuration; age += 100 * millisecond {
		s := newSimulation(t, 1)
		s.now = segmentDuration + age
		s.start()
		s.runFor(20 * second)
		s.expectLastDelayInRange()
		s.finish()
	}
}
