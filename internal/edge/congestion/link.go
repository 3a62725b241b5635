package congestion

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

const (
	// linkFraction of the measured link rate leaves the queue empty between bursts.
	linkFraction = 0.97
	// assumedJitter is the standard deviation of arrival times that a change of link rate must exceed.
	assumedJitter = 4 * time.Millisecond
	// spacingDecay is the weight that earlier fits keep at each report.
	spacingDecay = 0.88
	// priorSpacingWeight makes the initial rate worth a burst of five symbols.
	priorSpacingWeight = 15
)

// linkRateFilter estimates the bottleneck's rate. It averages the time per byte, and restarts when a fit contradicts it.
type linkRateFilter struct {
	spacing float64 // nanoseconds per linkmeter.SpacingUnit
	weight  float64
	// slowdownEndTime is until when a fall of the rate explains delay and loss.
	slowdownEndTime time.Duration
}

// convertSpacing turns a rate in bit/s into nanoseconds per linkmeter.SpacingUnit, and back.
func convertSpacing(value float64) float64 {
	return bitsPerByte * linkmeter.SpacingUnit * float64(time.Second) / value
}

func newLinkRateFilter(pacingRate Rate) linkRateFilter {
	return linkRateFilter{spacing: convertSpacing(float64(pacingRate / linkFraction)), weight: priorSpacingWeight}
}

func (f *linkRateFilter) getRate() Rate {
	return Rate(max(convertSpacing(max(f.spacing, convertSpacing(linkmeter.MaxRate))), MinRate))
}

func (f *linkRateFilter) hasSlowed(now time.Duration) bool { return now < f.slowdownEndTime }

// addMeasurement takes the fraction of a burst that used the link, because the fit counts all packets that were sent.
func (f *linkRateFilter) addMeasurement(now time.Duration, measurement *linkmeter.Measurement, passedFraction float64) {
	if measurement.SpacingWeight == 0 {
		return
	}
	spacing, weight := float64(measurement.Spacing)/passedFraction, float64(measurement.SpacingWeight)
	if noise := 3 * float64(assumedJitter) / math.Sqrt(weight); math.Abs(spacing-f.spacing) > noise+0.1*f.spacing {
		f.weight = min(f.weight, weight/4)
		if spacing > f.spacing {
			f.slowdownEndTime = now + recentDelayWindow
		}
	}
	f.weight = f.weight*spacingDecay + weight
	f.spacing += (spacing - f.spacing) * weight / f.weight
}
