package publisher

import (
	"slices"
	"time"
)

// Live sources of one channel produce the same content at the same time. So the time at which a segment
// was produced, its source time, tells whether another publisher has saved its content.

// paceTolerance is the largest relative difference between a segment's duration and the time since its predecessor at a real-time pace.
const paceTolerance = 0.05

// computeSourceTime returns the earliest time at which the source can have produced next. A late segment
// may have waited in a buffer, so it keeps the cadence of previous until segments arrive at a real-time pace again.
func computeSourceTime(previous, next *record) time.Time {
	if previous == nil {
		return next.SubmitTime
	}
	sourceTime, duration := next.SubmitTime, next.Entry.Duration
	isPaced := (next.SubmitTime.Sub(previous.SubmitTime) - duration).Abs().Seconds() <= paceTolerance*duration.Seconds()
	if !isPaced && !previous.Entry.IsEnd && !next.Entry.BeginsEncoder {
		sourceTime = selectEarliest(sourceTime, previous.SourceTime.Add(duration))
	}
	// The time also identifies the record.
	return selectLatest(sourceTime, previous.SourceTime.Add(time.Nanosecond))
}

// listLatestSourceTimes returns the latest time at which the source can have produced each record.
// It precedes the SubmitTime only in a burst after a delay: a source that is faster than real time has no old segments.
func listLatestSourceTimes(records []*record) []time.Time {
	times, bound := make([]time.Time, len(records)), time.Now()
	for index, stored := range slices.Backward(records) {
		if !stored.Entry.IsLate {
			bound = selectEarliest(bound, stored.SubmitTime)
			times[index], bound = selectLatest(bound, stored.SourceTime), bound.Add(-stored.Entry.Duration)
		}
	}
	return times
}

func selectEarliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
