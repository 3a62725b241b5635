package congestion

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MinRate keeps feedback flowing on the worst link.
	MinRate = 64e3

	// assumedJitter is the standard deviation of arrival times that a change of link rate must exceed.
	assumedJitter = 4 * time.Millisecond
	// spacingDecay is the weight that earlier fits keep at each report.
	spacingDecay = 0.88
	// priorSpacingWeight makes the initial rate worth a burst of five symbols.
	priorSpacingWeight = 15
	// baseDelayWindow is how long the smallest delay is remembered, at least. A route change looks like a queue for up to twice that.
	baseDelayWindow = 15 * time.Second
	// recentDelayWindow is the same for the signal that an edge sums over its viewers, which must forget a route change soon.
	recentDelayWindow = 1500 * time.Millisecond
)

// linkRateFilter averages the bottleneck's time per byte, and restarts when a fit contradicts it.
type linkRateFilter struct {
	spacing float64 // nanoseconds per linkmeter.SpacingUnit
	weight  float64
}

// convertSpacing turns a rate in bit/s into nanoseconds per linkmeter.SpacingUnit, and back.
func convertSpacing(value float64) float64 {
	return 8 * linkmeter.SpacingUnit * float64(time.Second) / value
}

func (f *linkRateFilter) getRate() float64 {
	return max(convertSpacing(max(f.spacing, convertSpacing(linkmeter.MaxRate))), MinRate)
}

// updateRate returns true if measurement shows that the bottleneck has become slower.
func (f *linkRateFilter) updateRate(measurement *linkmeter.Measurement) (hasSlowed bool) {
	if measurement.SpacingWeight == 0 {
		return false
	}
	spacing, weight := float64(measurement.Spacing), float64(measurement.SpacingWeight)
	if noise := 3 * float64(assumedJitter) / math.Sqrt(weight); math.Abs(spacing-f.spacing) > noise+0.1*f.spacing {
		f.weight, hasSlowed = min(f.weight, weight/4), spacing > f.spacing
	}
	f.weight = f.weight*spacingDecay + weight
	f.spacing += (spacing - f.spacing) * weight / f.weight
	return hasSlowed
}

// baseDelayFilter tracks the one-way delay of an empty queue, including the clock offset.
type baseDelayFilter struct {
	current, previous wire.Timestamp
	isSet             bool
	rotationTime      time.Duration
}

// updateDelay records delay and returns its excess over the smallest one of the last one to two windows.
func (f *baseDelayFilter) updateDelay(now, window time.Duration, delay wire.Timestamp) time.Duration {
	switch {
	case !f.isSet:
		*f = baseDelayFilter{current: delay, previous: delay, isSet: true, rotationTime: now + window}
	case now >= f.rotationTime:
		f.previous, f.current, f.rotationTime = f.current, delay, now+window
	case delay.Sub(f.current) < 0:
		f.current = delay
	}
	return max(delay.Sub(f.current), delay.Sub(f.previous))
}
