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
	sequence, offset, _ := p.findInBuffer(duration - time.Second/10)
	if expected := p.nextSequence - 1; sequence != expected || offset != time.Second/10 {
		t.Errorf("target is %v within segment %d, expected 100ms within segment %d", offset, sequence, expected)
	}
}
