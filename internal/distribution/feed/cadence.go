package feed

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// See journal/due-time.md.
const (
	// cadenceSampleCount saves must share a delay before the due times follow it.
	cadenceSampleCount = 8
	// unplayableSampleCount saves suffice for the part of a delay that exceeds playableDelayPercent
	// of the target duration, because viewers then have less than one segment of buffer.
	unplayableSampleCount = 3
	playableDelayPercent  = 90
	// Two such saves whose delays differ by at most steadyPercent of it come from a source on a new cadence.
	steadyPercent = 12
	// A save that follows the previous one within burstPercent of its duration is part of a backlog, and is no sample.
	burstPercent = 25
)

// Cadence computes when each entry of one channel was due. A save's offset is its time minus the
// entry's end on the timeline, and is constant for an encoder that runs in real time. The due time uses the
// minimum offset of the recent saves, so it is never after the save and follows only a delay that persists.
// The zero value is ready to use.
type Cadence struct {
	// offsets holds the samples, oldest first.
	offsets       []time.Duration
	savedTime     time.Duration
	discontinuity uint32
}

// AddSave returns the due time of entry, which follows the earlier calls' entries. Both times are on one monotonic clock.
func (c *Cadence) AddSave(entry *media.Entry, savedTime time.Duration) (dueTime time.Duration) {
	end := entry.Start + entry.Duration
	if len(c.offsets) == 0 || savedTime-c.savedTime >= entry.Duration*burstPercent/100 {
		if entry.Discontinuity != c.discontinuity {
			// An encoder that has restarted has no backlog to catch up with.
			c.offsets = nil
		}
		c.offsets = append(c.getNewest(cadenceSampleCount-1), savedTime-end)
	}
	if last := c.getNewest(2); len(last) == 2 && (last[0]-last[1]).Abs() <= entry.TargetDuration*steadyPercent/100 &&
		slices.Min(last)-slices.Min(c.offsets) > entry.TargetDuration*playableDelayPercent/100 {
		c.offsets = last
	}
	c.savedTime, c.discontinuity = savedTime, entry.Discontinuity
	unplayableOffset := slices.Min(c.getNewest(unplayableSampleCount)) - entry.TargetDuration*playableDelayPercent/100
	return min(savedTime, end+max(slices.Min(c.offsets), unplayableOffset))
}

func (c *Cadence) getNewest(count int) []time.Duration {
	return c.offsets[max(0, len(c.offsets)-count):]
}
