package publisher

import (
	"math"
	"slices"
	"time"
)

// Live sources of one channel produce the same content at the same time. So the time at which a segment
// was produced, its source time, tells whether another publisher has saved its content.

// These bound a segment's interval: the time since its predecessor was submitted, divided by its duration.
const (
	// paceTolerance is the largest difference from 1 at a real-time pace.
	paceTolerance    = 0.05
	maxBurstInterval = 0.8
)

// assignSourceTime sets the earliest time at which the source can have produced next. A late segment
// may have waited in a buffer, so it keeps the cadence of previous until segments arrive at a real-time pace again.
func assignSourceTime(previous, next *record) {
	if next.SourceTime = next.SubmitTime; previous == nil {
		return
	}
	interval := next.SubmitTime.Sub(previous.SubmitTime).Seconds() / next.Entry.Duration.Seconds()
	if math.Abs(interval-1) > paceTolerance && !previous.Entry.IsEnd && !next.Entry.BeginsEncoder {
		next.SourceTime, next.IsInBurst = selectEarliest(next.SubmitTime, previous.SourceTime.Add(next.Entry.Duration)), interval < maxBurstInterval
	}
	// The time also identifies the record.
	next.SourceTime = selectLatest(next.SourceTime, previous.SourceTime.Add(time.Nanosecond))
}

// getLatestSourceTime returns the latest time at which the source can have produced stored, whose successor is next or nil.
// Only a burst shows that a late segment is old: the source may also have skipped that time.
func getLatestSourceTime(stored, next *record) time.Time {
	if stored.IsInBurst || next != nil && next.IsInBurst {
		return stored.SourceTime
	}
	return stored.SubmitTime
}

func selectEarliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
