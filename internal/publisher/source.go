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

// maxPeriodLength bounds the segments after which the intervals of an uneven source repeat.
const maxPeriodLength = 16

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
	next.delays = []time.Duration{next.SubmitTime.Sub(next.SourceTime)}
	if next.delays[0] > 0 {
		next.delays = append(next.delays, previous.delays[:min(len(previous.delays), maxPeriodLength+1)]...)
		skipped := measureSkippedTime(next.delays, time.Duration(paceTolerance*float64(next.Entry.Duration)))
		next.SourceTime = next.SourceTime.Add(skipped)
		for index := range next.delays {
			next.delays[index] -= skipped
		}
	}
	// The time also identifies the record.
	next.SourceTime = selectLatest(next.SourceTime, previous.SourceTime.Add(time.Nanosecond))
}

// measureSkippedTime returns the least delay of a period if the newest two delays repeat those of a period before, or else 0.
// Such a source has a real-time pace although none of its intervals does, so it will not catch up.
func measureSkippedTime(delays []time.Duration, tolerance time.Duration) time.Duration {
	for period := 2; period+1 < len(delays); period++ {
		if (delays[0]-delays[period]).Abs() <= tolerance && (delays[1]-delays[period+1]).Abs() <= tolerance {
			return max(0, slices.Min(delays[:period]))
		}
	}
	return 0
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
