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
	// EarlyTolerance is how much sooner than expected an entry may be saved. A viewer
	// that does not hear of it is then over the lag limit for less than the allowed 500 ms.
	EarlyTolerance = 400 * time.Millisecond
)

// Cadence computes when each entry of one channel was due. A save's offset is its time minus the
// entry's end on the timeline, and is constant for an encoder that runs in real time. The due time uses the
// minimum offset of the recent saves, so it is never after the save and follows only a delay that persists.
// The zero value is ready to use.
type Cadence struct {
	// offsets holds the samples, oldest first.
	offsets     []time.Duration
	arrivalTime time.Duration
	// expectations holds the due times by which a viewer without news may still be playing, oldest first.
	expectations []expectation
	// isLive says that the source has kept a cadence. A history or a file has none.
	isLive, hasEnded bool
}

// expectation is the cadence that viewers learned from one save.
type expectation struct {
	savedTime, dueTime, end, targetDuration time.Duration
}

// getEarliestSaveTime returns from when the timeline may reach end. By then a viewer expects that, or has played all that it holds.
func (e expectation) getEarliestSaveTime(end time.Duration) time.Duration {
	return e.dueTime + min(end-e.end, media.MaxLiveLagSegments*e.targetDuration) - EarlyTolerance
}

// GetHoldDuration returns how long to delay a save that extends the timeline to end, so that no viewer needs the news of it
// to stay within the lag limit. It returns 0 for a save that is early by more than that limit, because one jump is better than many.
func (c *Cadence) GetHoldDuration(now, end time.Duration) (holdDuration time.Duration) {
	for _, expected := range c.expectations {
		delay, advance := expected.getEarliestSaveTime(end)-now, expected.dueTime+end-expected.end-now
		if !c.isLive || delay > 0 && advance > media.MaxLiveLagSegments*expected.targetDuration {
			return 0
		}
		holdDuration = max(holdDuration, delay)
	}
	return holdDuration
}

// AddSave returns the due time of entry, which follows the earlier calls' entries. Both times are on one monotonic clock.
// An entry that was held counts from its arrival, so its due time announces the new cadence before the saves follow it.
func (c *Cadence) AddSave(entry *media.Entry, savedTime time.Duration) (dueTime time.Duration) {
	if c.hasEnded {
		*c = Cadence{}
	}
	end := entry.GetEnd()
	dueTime = c.addArrival(entry, savedTime-entry.HoldDuration)
	// Viewers learn only of the last entry of one save, and an expectation that a save has broken protects nobody.
	c.expectations = slices.DeleteFunc(c.expectations[max(0, len(c.expectations)+1-WindowLength):], func(e expectation) bool {
		return e.savedTime == savedTime || savedTime+EarlyTolerance < e.getEarliestSaveTime(end)
	})
	c.expectations, c.hasEnded = append(c.expectations, expectation{savedTime, dueTime, end, entry.TargetDuration}), entry.IsEnd
	return dueTime
}

func (c *Cadence) addArrival(entry *media.Entry, arrivalTime time.Duration) (dueTime time.Duration) {
	end := entry.GetEnd()
	if len(c.offsets) == 0 || arrivalTime-c.arrivalTime >= entry.Duration*burstPercent/100 {
		if entry.BeginsEncoder {
			// It has no backlog to catch up with. After any other discontinuity, a publisher may have one.
			c.offsets = nil
		}
		c.offsets = append(c.getNewest(cadenceSampleCount-1), arrivalTime-end)
	}
	if last := c.getNewest(2); len(last) == 2 && (last[0]-last[1]).Abs() <= entry.TargetDuration*steadyPercent/100 {
		c.isLive = true
		if slices.Min(last)-slices.Min(c.offsets) > entry.TargetDuration*playableDelayPercent/100 {
			c.offsets = last
		}
	}
	c.arrivalTime = arrivalTime
	unplayableOffset := slices.Min(c.getNewest(unplayableSampleCount)) - entry.TargetDuration*playableDelayPercent/100
	return min(arrivalTime, end+max(slices.Min(c.offsets), unplayableOffset))
}

func (c *Cadence) getNewest(count int) []time.Duration {
	return c.offsets[max(0, len(c.offsets)-count):]
}
