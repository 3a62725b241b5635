package watch

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// cueClock estimates the timestamps of video from its cues, for discontinuities at which AES-128 hides them.
// Its times include the recorder's cueDelay. Its error is up to one segment, plus the lateness of a cue.
type cueClock struct {
	// start and duration are those of the current segment. hasStart is false before the first cue.
	start, duration time.Duration
	hasStart        bool
	// firstOffset is the Offset of that cue.
	firstOffset time.Duration
	// hasUnknownStep means that no cue has followed such a discontinuity yet. A forward step of up to maxHole stays a hole.
	hasUnknownStep bool
	maxHole        time.Duration
}

// advanceSegment moves to the next recorded segment. The skipped ones before a discontinuity count only if the timestamps keep their time.
func (c *cueClock) advanceSegment(duration, skippedDuration time.Duration, isDiscontinuity bool) {
	c.start, c.duration = c.start+c.duration, duration
	if isDiscontinuity {
		c.maxHole = skippedDuration + maxTimestampHole
	} else {
		c.start += skippedDuration
	}
}

// updateDelay returns the delay that continues the earlier cues with cues, which are those of the current segment.
func (c *cueClock) updateDelay(cues []remux.Cue, delay time.Duration) time.Duration {
	if len(cues) == 0 || c.duration <= 0 {
		return delay
	}
	// The first cues can repeat those of earlier segments. The estimate is exact if their times count from the first of equal segments.
	last := cues[len(cues)-1]
	estimatedStart := last.Start + delay - (last.Start-last.Offset)%c.duration
	switch {
	case !c.hasStart:
		c.start, c.firstOffset = estimatedStart, last.Offset
	case c.hasUnknownStep && (last.End+delay < c.start-c.duration || estimatedStart > c.start+c.maxHole):
		delay += c.start - estimatedStart
	case last.Start+delay >= c.start+c.duration:
		c.start = estimatedStart
	}
	c.hasStart, c.hasUnknownStep = true, false
	return delay
}
