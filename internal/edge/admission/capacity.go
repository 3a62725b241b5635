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
	// Before a cut, loss alone must exceed maxViewerLinkLoss, which is above the random loss that repair covers.
	maxViewerLinkLoss = 0.35
	// peakLength observations cover a segment interval. An uplink is not what congests viewers
	// while the edge sends under peakFraction of its peak in that time.
	peakLength, peakFraction = 11, 0.6
	// A pause of the edge or of the viewers' hosts also delays every viewer. So delay must last for sustainedLength
	// observations to show a new capacity. briefLength suffices with heavy loss, or at the capacity that is already known.
	briefLength, sustainedLength = 2, 5
	// A pause that drops packets causes no queue, and its losses are reported in fewer than unqueuedLossLength observations.
	unqueuedLossLength = 4
	// A saturated uplink delivers rates within steadyRatio of each other. A pause delivers little, and then a burst.
	steadyRatio = 1.4
)

// How the estimate moves. Lengths are in observations.
const (
	// The uplink's rate is the median of up to medianLength congested observations.
	// The timing of feedback moves a single one by about 15%, and a pause by any amount.
	medianLength = 15
	// cutFactor puts the estimate below the uplink's rate, so that its queue drains.
	// repeatedCutFactor deepens a cut that did not end the congestion within settlingLength.
	cutFactor, repeatedCutFactor, settlingLength = 0.96, 0.85, 7
	// deepestCut of the rate sent bounds one cut, whatever the viewers report. The bursts and repair of a nearly
	// idle edge can exceed a narrowed uplink 25 times.
	deepestCut = 0.02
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

	// isDisputed is set if the viewers' address prefixes do not agree on congestion.
	// hasFewPrefixes is set if one more prefix could dispute it alone.
	isDisputed, hasFewPrefixes bool
	// undoneCutCount grows with each viewer from a new prefix that has undone a cut in the Ledger.
	undoneCutCount int
}

// CapacityEstimator finds an uplink that is narrower than configured. Queueing
// delay or overflow at most viewers together causes a provisional cut to the delivered
// rate. If that does not end the signal, the path has changed, and the cut is undone.
type CapacityEstimator struct {
	configured, floor float64
	// All other rates are relative to configured. fraction is the estimate.
	fraction, fractionBeforeCuts float64
	// cutRate is the uplink's rate at the latest cut.
	cutRate float64
	// sentRates and deliveredRates cover the latest observations, and congestedRates what was delivered in those that were congested
	// without interruption. uplinkRates holds the delivered rates of all recent periods of saturation.
	sentRates, deliveredRates, congestedRates, uplinkRates []float64

	observationsSinceCut int
	provisionalCutCount  int
	// lossyCount is the number of consecutive observations with heavy loss.
	lossyCount int
	// hasEnoughViewers is set if minObservedViewers were in one observation since congestedRates was last empty.
	hasEnoughViewers          bool
	wasSaturated, isConfirmed bool
	wasCutForLoss             bool
	// hasDisputedRise is set while a queue stands that rose during a dispute, which can outlast the viewers' reports of the rise.
	hasDisputedRise bool
	// hadFewPrefixes and undoneCutCount are those of the observation that caused the latest cut.
	hadFewPrefixes bool
	undoneCutCount int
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

// IsProvisional reports whether the latest cut may still be undone. One that has ended heavy loss is right, although the queue drains slowly.
// One that no further cut has followed stands too.
func (e *CapacityEstimator) IsProvisional() bool {
	hasEndedLoss := e.wasCutForLoss && e.lossyCount == 0 && e.observationsSinceCut >= briefLength
	return e.provisionalCutCount > 0 && e.provisionalCutCount <= maxCutCount && !hasEndedLoss && e.observationsSinceCut < 2*settlingLength
}

// GetUncutCapacity returns the configured capacity while a cut rests on so few address prefixes that they may share an access link,
// and otherwise 0. A viewer from a new prefix undoes such a cut.
func (e *CapacityEstimator) GetUncutCapacity() float64 {
	if e.fraction < 1 && e.hadFewPrefixes {
		return e.configured
	}
	return 0
}

// Update takes the observation of the last interval. That of a pause must be empty, because the uplink was idle.
func (e *CapacityEstimator) Update(observation Observation, interval time.Duration) {
	if e.GetUncutCapacity() > 0 && observation.undoneCutCount > e.undoneCutCount {
		*e = *NewCapacityEstimator(e.configured)
	}
	ratePerByte := 8 / interval.Seconds() / e.configured
	// The edge sends no more than its estimate. Anything beyond that is late feedback, or TCP resending earlier losses.
	sent, delivered := min(ratePerByte*observation.SentBytes, e.fraction), ratePerByte*observation.DeliveredBytes
	e.sentRates = getLatest(append(e.sentRates, sent), peakLength)
	e.deliveredRates = getLatest(append(e.deliveredRates, delivered), peakLength)
	e.observationsSinceCut++

	isObserved := observation.ViewerCount >= minObservedViewers ||
		(e.hasEnoughViewers || e.fraction < 1) && observation.ViewerCount >= minObservedViewers/2
	hasMajority := e.hasCongestedMajority(observation)
	isLossy := e.recordLoss(sent, delivered)
	e.updateDisputedRise(hasMajority, observation.isDisputed)
	hasSignal := (isLossy || hasMajority) && !observation.isDisputed
	// Flows that back off from heavy loss send less, but still fill the uplink.
	isSending := e.isNearPeak(e.sentRates) || isLossy && e.isNearPeak(e.deliveredRates)
	// A viewer notices a lost burst only when the next one arrives, which a cut delays.
	// Feedback on far more than the edge now sends is thus about the losses that the cut has ended.
	precedesCut := e.fraction < 1 && ratePerByte*observation.SentBytes > steadyRatio*e.fraction
	// The first transfers that a narrowed uplink delays are few. They count once enough others have joined them.
	e.recordCongestion((isObserved && !precedesCut || hasMajority) && hasSignal && isSending, isObserved, delivered)
	isCutRecent := e.observationsSinceCut <= confirmationLength
	// After a deep cut, a few transfers at a time take the whole capacity.
	isFull := observation.ViewerCount > 0 && delivered >= peakFraction*e.fraction
	if (isObserved || isFull) && !hasSignal || !isCutRecent {
		e.provisionalCutCount = 0
	}
	if !isCutRecent {
		e.uplinkRates, e.cutRate = nil, 0
	}
	if e.wasSaturated = isObserved && e.recordSaturation(e.isLossConclusive(observation.hasFewPrefixes && !hasMajority)); e.wasSaturated {
		e.hadFewPrefixes, e.undoneCutCount = observation.hasFewPrefixes, observation.undoneCutCount
		e.lowerEstimate(isLossy)
	} else if !hasSignal || !isCutRecent {
		e.raiseEstimate()
	}
}

// recordLoss reports whether an observation has heavy loss, and updates lossyCount.
func (e *CapacityEstimator) recordLoss(sent, delivered float64) bool {
	isLossy := delivered < (1-maxViewerLinkLoss)*sent || e.fraction < 1 && delivered < (1-maxUnexplainedLoss)*sent
	if e.lossyCount++; !isLossy {
		e.lossyCount = 0
	}
	return isLossy
}

// recordCongestion extends or clears congestedRates.
func (e *CapacityEstimator) recordCongestion(isCongested, isObserved bool, delivered float64) {
	if !isCongested {
		e.congestedRates, e.hasEnoughViewers = nil, false
		return
	}
	e.hasEnoughViewers = e.hasEnoughViewers || isObserved
	e.congestedRates = getSteadySuffix(getLatest(append(e.congestedRates, delivered), sustainedLength))
}

// isLossConclusive reports whether heavy loss has lasted long enough for a cut. mayBePause is set if one host's pause can explain it.
func (e *CapacityEstimator) isLossConclusive(mayBePause bool) bool {
	if mayBePause && e.fraction == 1 {
		return e.lossyCount >= unqueuedLossLength
	}
	return e.lossyCount >= briefLength
}

func (e *CapacityEstimator) updateDisputedRise(hasMajority, isDisputed bool) {
	e.hasDisputedRise = hasMajority && (e.hasDisputedRise || isDisputed)
}

func (e *CapacityEstimator) isNearPeak(rates []float64) bool {
	return slices.Max(getLatest(rates, briefLength)) >= peakFraction*min(slices.Max(rates), e.fraction)
}

func (e *CapacityEstimator) hasCongestedMajority(observation Observation) bool {
	count := observation.CongestedCount
	if e.fraction < 1 || e.hasDisputedRise {
		// An uplink queue that has stayed full shows no rise any more.
		count = max(count, observation.QueuedCount)
	}
	return count > 0 && float64(count) >= congestedFraction*float64(observation.ViewerCount)
}

// recordSaturation reports whether congestedRates show a saturated uplink, and if so updates uplinkRates.
func (e *CapacityEstimator) recordSaturation(hasHeavyLoss bool) bool {
	if len(e.congestedRates) < briefLength {
		return false
	}
	rate, knownRate := computeMedian(e.congestedRates), computeMedian(e.uplinkRates)
	isKnown, isConclusive := areSimilar(rate, knownRate), hasHeavyLoss || len(e.congestedRates) == sustainedLength
	switch {
	case isKnown && (isConclusive || e.fraction > max(rate, knownRate)):
		newRates := e.congestedRates
		if e.wasSaturated {
			newRates = getLatest(newRates, 1)
		}
		e.uplinkRates = getLatest(append(e.uplinkRates, newRates...), medianLength)
	case isConclusive:
		e.uplinkRates = slices.Clone(e.congestedRates)
	default:
		return false
	}
	return true
}

func (e *CapacityEstimator) raiseEstimate() {
	acceleration := unconfirmedAcceleration
	if e.isConfirmed {
		acceleration = growthAcceleration
	}
	e.fraction = min(1, e.fraction*(1+acceleration*float64(e.observationsSinceCut)))
}

// lowerEstimate starts, deepens or undoes a provisional cut, unless the last step has not had its time.
func (e *CapacityEstimator) lowerEstimate(isLossy bool) {
	if e.provisionalCutCount > maxCutCount || e.provisionalCutCount > 0 && e.observationsSinceCut < settlingLength {
		return
	}
	e.provisionalCutCount++
	rate := max(min(e.fraction, computeMedian(e.uplinkRates)), min(e.fraction, slices.Max(e.sentRates))*deepestCut)
	minFraction := 0.0
	if floor := e.floor / e.configured; !isLossy && rate >= (1-floorTolerance)*floor {
		// The path carries the floors. Its queue may be another sender's, to which a deeper cut would yield until the viewers stall.
		minFraction = min(e.fraction, floor/floorFraction)
	}
	switch {
	case e.provisionalCutCount == 1:
		e.fractionBeforeCuts, e.fraction, e.isConfirmed = e.fraction, cutFactor*rate, areSimilar(rate, e.cutRate)
	case e.provisionalCutCount <= maxCutCount:
		e.fraction = min(cutFactor*rate, repeatedCutFactor*e.fraction)
	default:
		e.fraction = e.fractionBeforeCuts
	}
	e.fraction = max(e.fraction, minFraction)
	e.cutRate, e.observationsSinceCut, e.wasCutForLoss, e.hasDisputedRise = rate, 0, isLossy, false
}

func areSimilar(rate, otherRate float64) bool {
	return max(rate, otherRate) < similarRatio*min(rate, otherRate)
}

// getLatest returns the last count elements of rates, or all if there are fewer.
func getLatest(rates []float64, count int) []float64 { return rates[max(len(rates)-count, 0):] }

// getSteadySuffix returns the longest suffix of rates whose elements are within steadyRatio of each other.
func getSteadySuffix(rates []float64) []float64 {
	for len(rates) > 1 && slices.Max(rates) > steadyRatio*slices.Min(rates) {
		rates = rates[1:]
	}
	return rates
}

// computeMedian returns 0 if rates is empty.
func computeMedian(rates []float64) float64 {
	if len(rates) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(rates))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
