package publisher

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// Live sources of one channel produce the same content at the same time. So the time at which a segment
// was produced, its source time, tells the origin whether the channel has its content.

// These bound a segment's interval: the time since its predecessor was submitted, divided by its duration.
const (
	// paceTolerance is the largest difference from 1 at a real-time pace.
	paceTolerance    = 0.05
	maxBurstInterval = 0.8
)

// maxPeriodLength bounds the segments after which the intervals of an uneven source repeat.
const maxPeriodLength = 16

// minSignificantLag is the least lag that lowers the upper bound of a source time. A smaller one may be jitter.
const minSignificantLag = time.Second

// maxTakeoverDelay is the time that a takeover needs beyond 1.5 target durations.
const maxTakeoverDelay = 1500 * time.Millisecond

// assignSourceTime sets the earliest time at which the source can have produced next, and the lag of its encoder.
func assignSourceTime(previous, next *record) {
	if previous == nil {
		next.SourceTime = next.SubmitTime
		return
	}
	delay := max(0, next.SubmitTime.Sub(previous.SourceTime)-next.Entry.Duration)
	next.Shortfall = max(0, previous.Entry.Duration-next.Entry.Duration)
	// No lease outlasts such a silence, or no overloaded encoder is that slow.
	target := max(next.Entry.Duration, next.Entry.TargetDuration)
	isAfterPause := next.SubmitTime.Sub(previous.SubmitTime) > target*3/2+min(maxTakeoverDelay, target*3/2)
	switch {
	case previous.Entry.IsEnd || next.resetsCadence:
		next.SourceTime = next.SubmitTime
	// The time of a gap is only inferred, so the source may have skipped time within it.
	case isAfterPause || next.Entry.Discontinuity || len(previous.delays) > 0 || previous.Entry.Duration > 0 && previous.Entry.DeriveKind() == upload.KindGap:
		if next.Lag = min(previous.Lag, delay); isAfterPause {
			next.Lag = discardJitter(next.Lag, next)
		}
		assignSourceTimeAfterPause(previous, next, delay-next.Lag)
	default:
		next.drift = previous.drift
		next.Lag = next.drift.subtractDrift(delay, getTolerance(next))
		next.SourceTime = next.SubmitTime.Add(-next.Lag)
	}
	next.SourceTime = selectLatest(next.SourceTime, previous.SourceTime.Add(time.Nanosecond))
}

// discardJitter returns lag, or 0 if it is under half a target duration. Jitter would otherwise add up over pauses and restarts.
func discardJitter(lag time.Duration, stored *record) time.Duration {
	if lag < stored.Entry.TargetDuration/2 {
		return 0
	}
	return lag
}

func getTolerance(stored *record) time.Duration {
	return time.Duration(paceTolerance * float64(stored.Entry.Duration))
}

// assignSourceTimeAfterPause takes the delay of next beyond its lag. Such a segment may have waited in a buffer,
// so it keeps the cadence of previous until segments arrive at a real-time pace again.
func assignSourceTimeAfterPause(previous, next *record, delay time.Duration) {
	interval := next.SubmitTime.Sub(previous.SubmitTime).Seconds() / next.Entry.Duration.Seconds()
	if math.Abs(interval-1) <= paceTolerance {
		delay = 0
	}
	delays := append([]time.Duration{delay}, previous.delays[:min(len(previous.delays), maxPeriodLength+1)]...)
	if skipped := measureSkippedTime(delays, getTolerance(next)); skipped > 0 {
		next.Lag, delay = next.Lag+delay-skipped, 0
	}
	if delay > 0 {
		next.delays = delays
	}
	next.SourceTime, next.IsInBurst = next.SubmitTime.Add(-next.Lag-delay), interval < maxBurstInterval
}

// driftFilter keeps a source whose clock has another rate than the publisher's from accumulating lag.
type driftFilter struct {
	sampleCount int
	// minLag and previousMinLag are the minima of this window of maxPeriodLength segments, and of the one before.
	minLag, previousMinLag time.Duration
}

// subtractDrift returns lag. At the end of a window it subtracts the change of the minimum, if that is within tolerance.
func (f *driftFilter) subtractDrift(lag, tolerance time.Duration) time.Duration {
	if f.sampleCount == 0 || lag < f.minLag {
		f.minLag = lag
	}
	if f.sampleCount = (f.sampleCount + 1) % maxPeriodLength; f.sampleCount > 0 {
		return lag
	}
	if drift := f.minLag - f.previousMinLag; drift.Abs() <= tolerance {
		return lag - drift
	}
	f.previousMinLag = f.minLag
	return lag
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
	sourceTime := stored.SubmitTime.Add(-stored.Lag)
	if stored.IsInBurst || next != nil && next.IsInBurst {
		sourceTime = stored.SourceTime
	}
	return sourceTime.Add(stored.Lag - getSignificantLag(stored))
}

// getSignificantLag returns the lag of stored, or 0 if that may be jitter.
func getSignificantLag(stored *record) time.Duration {
	if stored.Lag < minSignificantLag {
		return 0
	}
	return stored.Lag
}

func selectEarliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
