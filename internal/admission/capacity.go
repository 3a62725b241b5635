package admission

import (
	"slices"
	"time"
)

const (
	// ObservationInterval is the period that one Observation covers.
	ObservationInterval = 200 * time.Millisecond
	// minObservedViewers keeps a few congested access links, or a few false reports, from passing for the uplink.
	minObservedViewers = 8
	// congestedFraction of the observed viewers must report congestion together.
	congestedFraction = 0.6
	// cutFactor puts the estimate below the delivered rate, so that the uplink's queue drains.
	cutFactor = 0.94
	// retrialFactor deepens a cut that did not end the congestion.
	retrialFactor = 0.8
	// deepestCut bounds one cut, whatever the viewers report.
	deepestCut = 0.25
	// trialLength is how many observations a cut has to take effect.
	trialLength = 7
	// maxTrialCount cuts without effect mean that the signal is not caused by this edge's traffic.
	maxTrialCount = 3
	// growthAcceleration is added to the growth per observation with each one since the
	// last cut. The estimate stays near that cut at first, and is 40% above it after 12 s.
	growthAcceleration = 0.0002
	// A cut is confirmed by another to a similar rate, within similarRatio and confirmationLength
	// observations. Until then it may be a coincidence, and growth accelerates faster.
	similarRatio, confirmationLength = 1.3, 100
	unconfirmedAcceleration          = 0.003
	// peakLength observations cover a segment interval. An uplink is not what congests viewers
	// while the edge delivers under peakFraction of its peak in that time.
	peakLength, peakFraction = 11, 0.6
)

// Observation sums the feedback of one interval. Each viewer counts once.
type Observation struct {
	ViewerCount    int
	CongestedCount int
	// DeliveredBytes passed the uplink: what viewers received, plus their random loss.
	DeliveredBytes float64
}

// Add merges other into o.
func (o *Observation) Add(other Observation) {
	o.ViewerCount += other.ViewerCount
	o.CongestedCount += other.CongestedCount
	o.DeliveredBytes += other.DeliveredBytes
}

// CapacityEstimator finds an uplink that is narrower than configured. Queueing
// delay or overflow at most viewers together starts a trial at the delivered
// rate. If that does not end the signal, the path has changed, and the cut is undone.
type CapacityEstimator struct {
	configured float64
	// fraction is the estimate relative to configured, and fractionBeforeTrial its value to restore.
	fraction, fractionBeforeTrial float64
	// deliveredFractions holds the latest delivered rates relative to configured, newest first.
	deliveredFractions [peakLength]float64
	// cutFraction is the delivered rate at the start of the latest trial.
	cutFraction          float64
	isConfirmed          bool
	congestedRun         int
	observationsSinceCut int
	trialCount           int
}

// NewCapacityEstimator starts at the configured capacity.
func NewCapacityEstimator(configured float64) *CapacityEstimator {
	return &CapacityEstimator{configured: configured, fraction: 1}
}

// SetConfigured changes the configured capacity, and scales the estimate with it.
func (e *CapacityEstimator) SetConfigured(configured float64) {
	e.configured = configured
}

// GetCapacity returns the lower of the configured and the estimated capacity.
func (e *CapacityEstimator) GetCapacity() float64 { return e.fraction * e.configured }

// IsOnTrial reports whether the latest cut may still be undone.
func (e *CapacityEstimator) IsOnTrial() bool {
	return e.trialCount > 0 && e.trialCount <= maxTrialCount
}

// Update takes the observation of the last interval.
func (e *CapacityEstimator) Update(observation Observation, interval time.Duration) {
	copy(e.deliveredFractions[1:], e.deliveredFractions[:])
	e.deliveredFractions[0] = 8 * observation.DeliveredBytes / interval.Seconds() / e.configured
	// The higher of two intervals is the one in which the uplink was busy throughout.
	deliveredFraction := max(e.deliveredFractions[0], e.deliveredFractions[1])
	e.observationsSinceCut++
	isObserved := observation.ViewerCount >= minObservedViewers
	isCongested := isObserved && float64(observation.CongestedCount) >= congestedFraction*float64(observation.ViewerCount)
	if isCongested && deliveredFraction >= peakFraction*slices.Max(e.deliveredFractions[:]) {
		e.handleCongestion(deliveredFraction)
		return
	}
	e.congestedRun = 0
	if isObserved && !isCongested || e.observationsSinceCut > confirmationLength {
		e.trialCount = 0
	}
	acceleration := unconfirmedAcceleration
	if e.isConfirmed {
		acceleration = growthAcceleration
	}
	e.fraction = min(1, e.fraction*(1+acceleration*float64(e.observationsSinceCut)))
}

func (e *CapacityEstimator) handleCongestion(deliveredFraction float64) {
	e.congestedRun++
	if e.congestedRun < 2 || e.trialCount > maxTrialCount || e.trialCount > 0 && e.observationsSinceCut < trialLength {
		return
	}
	e.trialCount++
	delivered := max(min(e.fraction, deliveredFraction), e.fraction*deepestCut)
	switch {
	case e.trialCount == 1:
		e.isConfirmed = e.observationsSinceCut <= confirmationLength && max(delivered, e.cutFraction) < similarRatio*min(delivered, e.cutFraction)
		e.fractionBeforeTrial, e.fraction, e.cutFraction = e.fraction, cutFactor*delivered, delivered
	case e.trialCount <= maxTrialCount:
		e.fraction = retrialFactor * delivered
	default:
		e.fraction = e.fractionBeforeTrial
	}
	e.observationsSinceCut = 0
}
