package admission

import (
	"slices"
	"time"
)

// How the estimate moves. Lengths are in observations. See journal/uplink-states.md.
const (
	// The uplink's rate is the median of up to medianLength saturated observations.
	// The timing of feedback moves a single one by about 15%, and a pause by any amount.
	medianLength = 15
	// cutFactor puts the estimate below the uplink's rate, so that its queue drains.
	// repeatedCutFactor deepens a cut that did not end the congestion within settlingLength.
	cutFactor, repeatedCutFactor, settlingLength = 0.96, 0.85, 7
	// deepestCut of the rate sent bounds one cut, whatever the viewers report. The bursts and repair of a nearly
	// idle edge can exceed a narrowed uplink 25 times.
	deepestCut = 0.02
	// A queue drains while the viewers receive drainRatio times the estimate, which exceeds the error of that rate.
	drainRatio = 1.1
	// maxCutCount cuts without effect mean that the congestion is not caused by this edge's traffic.
	maxCutCount = 3
	// growthAcceleration is added to the growth per observation with each one since the
	// last cut. The estimate stays near that cut at first, and is 40% above it after 12 s.
	growthAcceleration = 0.0002
	// A rate is confirmed by a later cut to a similar one, within similarRatio.
	// Until then it may be a coincidence, and growth has unconfirmedAcceleration.
	similarRatio, unconfirmedAcceleration = 1.3, 0.003
	// The estimate grows to at most probeGain times the highest delivered rate of the last segment interval, since the cut.
	probeGain = 1.5
	// A measured rate expires after rateMemoryLength without a cut, and the estimate after as long without congestion.
	rateMemoryLength = 100
)

// capacityState is the state of a CapacityEstimator.
type capacityState uint8

const (
	// stateProbing raises the estimate as far as delivered bytes support it, up to the configured capacity.
	stateProbing capacityState = iota
	// stateVerifying follows a cut, until the congestion shows whether this edge has caused it.
	stateVerifying
	// stateDraining follows a cut that has had an effect, until the uplink's queue is empty.
	stateDraining
	// stateRefuted follows the undoing of cuts without an effect, until the congestion ends.
	stateRefuted
)

// CapacityEstimator finds the capacity of a link that viewers share, such as the uplink, from the rate that it delivers while it is saturated.
type CapacityEstimator struct {
	configured, floor float64
	state             capacityState
	filter            saturationFilter
	// All other rates are relative to configured. fraction is the estimate.
	fraction, fractionBeforeCuts float64
	// uplinkRates holds the delivered rates of the recent periods of saturation.
	uplinkRates  []float64
	acceleration float64
	latestCut    capacityCut
	// uncongestedCount is the number of observations since the last one with congestion.
	uncongestedCount int
}

// capacityCut describes a lowering of the estimate to just under rate.
type capacityCut struct {
	rate float64
	// age is in observations. number counts the cuts since stateProbing.
	age, number int
	hadLoss     bool
}

// NewCapacityEstimator starts at the configured capacity.
func NewCapacityEstimator(configured float64) *CapacityEstimator {
	return &CapacityEstimator{configured: configured, fraction: 1}
}

// SetConfigured changes the configured capacity, and scales the estimate with it.
func (e *CapacityEstimator) SetConfigured(configured float64) { e.configured = configured }

// SetFloor sets the sum of the viewers' floors.
func (e *CapacityEstimator) SetFloor(floor float64) { e.floor = floor }

// GetCapacity returns the lower of the configured and the estimated capacity.
func (e *CapacityEstimator) GetCapacity() float64 { return e.fraction * e.configured }

// IsProvisional reports whether the latest cut has not yet shown an effect, and so may be undone.
func (e *CapacityEstimator) IsProvisional() bool { return e.state == stateVerifying }

// GetUncutCapacity returns the configured capacity during a cut, and otherwise 0.
func (e *CapacityEstimator) GetUncutCapacity() float64 {
	if e.fraction < 1 {
		return e.configured
	}
	return 0
}

// Update takes the observation of the last interval. That of a pause must be empty, because the uplink was idle.
func (e *CapacityEstimator) Update(observation Observation, interval time.Duration) {
	if e.fraction < 1 && observation.scope == scopeElsewhere {
		*e = *NewCapacityEstimator(e.configured)
	}
	ratePerByte := 8 / interval.Seconds() / e.configured
	sent := ratePerByte * observation.SentBytes
	condition := e.filter.addObservation(&observation, sent, ratePerByte*observation.DeliveredBytes, e.fraction)
	isSaturated := condition >= conditionSteady && e.recordUplinkRate(condition)
	e.latestCut.age++
	if e.uncongestedCount++; condition >= conditionSteady {
		e.uncongestedCount = 0
	}
	if e.latestCut.age > rateMemoryLength && !isSaturated {
		e.uplinkRates, e.latestCut.rate = nil, 0
	}
	e.state = e.findNextState(condition)
	switch {
	case e.state == stateRefuted:
	case isSaturated && e.state == stateProbing:
		e.startCut()
	case isSaturated && e.latestCut.age >= settlingLength && !e.isQueueDraining():
		e.repeatCut()
	case isSaturated && sent > steadyRatio*e.fraction:
		// The uplink is still saturated by what preceded the cut, which rested on fewer observations.
		e.fraction = min(e.fraction, max(computeMedian(e.filter.period.steadyRates), deepestCut*e.fraction))
	case e.state == stateProbing && condition < conditionCongested:
		e.raiseEstimate()
	}
}

// recordUplinkRate reports whether the filter's steady rates are those of a saturated uplink, and if so updates uplinkRates.
func (e *CapacityEstimator) recordUplinkRate(condition uplinkCondition) bool {
	rates := e.filter.period.steadyRates
	rate, knownRate := computeMedian(rates), computeMedian(e.uplinkRates)
	switch {
	case areSimilar(rate, knownRate) && (condition == conditionSaturated || e.fraction > max(rate, knownRate)):
		if e.state != stateProbing { // The earlier ones have been recorded.
			rates = getLatest(rates, 1)
		}
		e.uplinkRates = getLatest(append(e.uplinkRates, rates...), medianLength)
	case condition == conditionSaturated:
		e.uplinkRates = slices.Clone(rates)
	default:
		return false
	}
	return true
}

// findNextState applies the transitions that leave the estimate unchanged.
func (e *CapacityEstimator) findNextState(condition uplinkCondition) capacityState {
	cut := &e.latestCut
	switch {
	case condition == conditionUncongested, cut.age > rateMemoryLength, e.state != stateRefuted && cut.age >= 2*settlingLength && !e.isQueueDraining():
		return stateProbing
	case e.state == stateVerifying && cut.age >= briefLength && cut.hadLoss && e.filter.lossyCount == 0,
		e.state == stateVerifying && cut.age >= settlingLength && e.isQueueDraining():
		return stateDraining
	}
	return e.state
}

// isQueueDraining reports whether the viewers receive more than the edge sends, which only a queue that it has filled can cause.
func (e *CapacityEstimator) isQueueDraining() bool {
	return computeMedian(getLatest(e.filter.deliveredRates, sustainedLength)) > drainRatio*e.fraction
}

func (e *CapacityEstimator) raiseEstimate() {
	supported := probeGain * slices.Max(getLatest(e.filter.deliveredRates, e.latestCut.age))
	e.fraction = max(e.fraction, min(1, supported, e.fraction*(1+e.acceleration*float64(e.latestCut.age))))
	if e.latestCut.age > rateMemoryLength || supported > probeGain*similarRatio*e.latestCut.rate && e.fraction > similarRatio*e.latestCut.rate { // The link has widened.
		e.acceleration = unconfirmedAcceleration
	}
	if e.uncongestedCount > rateMemoryLength && supported <= e.fraction { // The demand is too low to test the estimate.
		e.fraction = 1
	}
}

func (e *CapacityEstimator) startCut() {
	e.state, e.fractionBeforeCuts, e.acceleration = stateVerifying, e.fraction, unconfirmedAcceleration
	previousRate := e.latestCut.rate
	if e.lowerEstimate(1, e.fraction); areSimilar(e.latestCut.rate, previousRate) {
		e.acceleration = growthAcceleration
	}
}

// repeatCut follows a cut that has not ended the saturation.
func (e *CapacityEstimator) repeatCut() {
	if e.latestCut.number == maxCutCount {
		e.state, e.fraction, e.latestCut.age = stateRefuted, e.fractionBeforeCuts, 0
		return
	}
	e.state = stateVerifying
	e.lowerEstimate(e.latestCut.number+1, repeatedCutFactor*e.fraction)
}

// lowerEstimate makes the cut with number to just under the uplink's rate, and to at most maxFraction.
func (e *CapacityEstimator) lowerEstimate(number int, maxFraction float64) {
	rate := max(min(e.fraction, computeMedian(e.uplinkRates)), min(e.fraction, slices.Max(e.filter.sentRates))*deepestCut)
	e.latestCut = capacityCut{rate: rate, number: number, hadLoss: e.filter.lossyCount > 0}
	minFraction := 0.0
	if floor := e.floor / e.configured; !e.latestCut.hadLoss && rate >= (1-floorTolerance)*floor {
		// The path carries the floors. Its queue may be another sender's, to which a deeper cut would yield until the viewers stall.
		minFraction = min(e.fraction, floor/floorFraction)
	}
	e.fraction = max(min(cutFactor*rate, maxFraction), minFraction)
}

func areSimilar(rate, otherRate float64) bool {
	return max(rate, otherRate) < similarRatio*min(rate, otherRate)
}
