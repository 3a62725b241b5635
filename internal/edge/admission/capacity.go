package admission

import (
	"slices"
	"time"
)

// ObservationInterval is the period that one Observation covers.
const ObservationInterval = 200 * time.Millisecond

// What counts as a congested uplink. See journal/shared-budget.md.
const (
	// minObservedViewers keeps a few congested access links, or a few false reports, from passing
	// for the uplink. Half as many suffice to confirm an observation, and after a cut, because a backlog leaves fewer transfers under way.
	minObservedViewers = 8
	// congestedFraction of the observed viewers must report congestion together,
	// or maxUnexplainedLoss of the bytes must be lost beyond the viewers' random loss.
	congestedFraction, maxUnexplainedLoss = 0.6, 0.2
	// peakLength observations cover a segment interval. An uplink is not what congests viewers
	// while the edge sends under peakFraction of its peak in that time.
	peakLength, peakFraction = 11, 0.6
)

// How the estimate moves. Lengths are in observations.
const (
	// cutFactor puts the estimate below the delivered rate, so that the uplink's queue drains.
	// repeatedCutFactor deepens a cut that did not end the congestion within settlingLength.
	cutFactor, repeatedCutFactor, settlingLength = 0.96, 0.85, 7
	// deepestCut bounds one cut, whatever the viewers report.
	deepestCut = 0.1
	// maxCutCount cuts without effect mean that the signal is not caused by this edge's traffic.
	maxCutCount = 3
	// growthAcceleration is added to the growth per observation with each one since the
	// last cut. The estimate stays near that cut at first, and is 40% above it after 12 s.
	growthAcceleration = 0.0002
	// A cut is confirmed by another to a similar rate, within similarRatio and confirmationLength.
	// Until then it may be a coincidence, and growth has unconfirmedAcceleration.
	similarRatio, confirmationLength, unconfirmedAcceleration = 1.3, 100, 0.003
)

// Observation sums the feedback of one interval. Each viewer counts once.
type Observation struct {
	ViewerCount int
	// CongestedCount viewers saw an overflow or a recent rise in delay.
	// QueuedCount viewers saw a standing queue, which a route change also resembles.
	CongestedCount, QueuedCount int
	// SentBytes is what the feedback covers. DeliveredBytes passed the uplink: what viewers received, plus their random loss.
	SentBytes, DeliveredBytes float64
}

// CapacityEstimator finds an uplink that is narrower than configured. Queueing
// delay or overflow at most viewers together causes a provisional cut to the delivered
// rate. If that does not end the signal, the path has changed, and the cut is undone.
type CapacityEstimator struct {
	configured float64
	// Fractions are rates relative to configured. fraction is the estimate.
	fraction, fractionBeforeCuts float64
	// cutDelivered is the delivered fraction that caused the latest provisional cut, and previousDelivered that of the last observation.
	cutDelivered, previousDelivered float64
	// sentRates holds the latest rates, newest first.
	sentRates [peakLength]float64

	observationsSinceCut      int
	provisionalCutCount       int
	wasCongested, isConfirmed bool
}

// NewCapacityEstimator starts at the configured capacity.
func NewCapacityEstimator(configured float64) *CapacityEstimator {
	return &CapacityEstimator{configured: configured, fraction: 1}
}

// SetConfigured changes the configured capacity, and scales the estimate with it.
func (e *CapacityEstimator) SetConfigured(configured float64) { e.configured = configured }

// GetCapacity returns the lower of the configured and the estimated capacity.
func (e *CapacityEstimator) GetCapacity() float64 { return e.fraction * e.configured }

// IsProvisional reports whether the latest cut may still be undone.
func (e *CapacityEstimator) IsProvisional() bool {
	return e.provisionalCutCount > 0 && e.provisionalCutCount <= maxCutCount
}

// Update takes the observation of the last interval.
func (e *CapacityEstimator) Update(observation Observation, interval time.Duration) {
	copy(e.sentRates[1:], e.sentRates[:])
	e.sentRates[0] = observation.SentBytes / interval.Seconds()
	delivered := 8 * observation.DeliveredBytes / interval.Seconds() / e.configured
	e.observationsSinceCut++

	isObserved := observation.ViewerCount >= minObservedViewers ||
		(e.wasCongested || e.fraction < 1) && observation.ViewerCount >= minObservedViewers/2
	hasSignal := e.hasSignal(observation)
	isCongested := isObserved && hasSignal && max(e.sentRates[0], e.sentRates[1]) >= peakFraction*slices.Max(e.sentRates[:])
	isCutRecent := e.observationsSinceCut <= confirmationLength
	if isObserved && !hasSignal || !isCutRecent {
		e.provisionalCutCount = 0
	}
	if isCongested && e.wasCongested {
		e.lowerEstimate((delivered + e.previousDelivered) / 2)
	} else if !hasSignal || !isCutRecent {
		e.raiseEstimate()
	}
	e.wasCongested, e.previousDelivered = isCongested, delivered
}

func (e *CapacityEstimator) hasSignal(observation Observation) bool {
	count := observation.CongestedCount
	if e.fraction < 1 {
		// An uplink queue that has stayed full shows no rise any more.
		count = max(count, observation.QueuedCount)
	}
	return count > 0 && float64(count) >= congestedFraction*float64(observation.ViewerCount) ||
		observation.DeliveredBytes < (1-maxUnexplainedLoss)*observation.SentBytes
}

func (e *CapacityEstimator) raiseEstimate() {
	acceleration := unconfirmedAcceleration
	if e.isConfirmed {
		acceleration = growthAcceleration
	}
	e.fraction = min(1, e.fraction*(1+acceleration*float64(e.observationsSinceCut)))
}

// lowerEstimate starts, deepens or undoes a provisional cut, unless the last step has not had its time.
func (e *CapacityEstimator) lowerEstimate(delivered float64) {
	if e.provisionalCutCount > maxCutCount || e.provisionalCutCount > 0 && e.observationsSinceCut < settlingLength {
		return
	}
	e.provisionalCutCount++
	delivered = max(min(e.fraction, delivered), e.fraction*deepestCut)
	switch {
	case e.provisionalCutCount == 1:
		e.isConfirmed = e.observationsSinceCut <= confirmationLength && max(delivered, e.cutDelivered) < similarRatio*min(delivered, e.cutDelivered)
		e.fractionBeforeCuts, e.fraction, e.cutDelivered = e.fraction, cutFactor*delivered, delivered
	case e.provisionalCutCount <= maxCutCount:
		e.fraction = repeatedCutFactor * delivered
	default:
		e.fraction = e.fractionBeforeCuts
	}
	e.observationsSinceCut = 0
}
