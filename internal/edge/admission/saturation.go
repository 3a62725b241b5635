package admission

import "slices"

// What counts as a saturated uplink. Lengths are in observations. See journal/shared-budget.md.
const (
	// minObservedViewers keeps a few congested access links, or a few false reports, from passing for the uplink.
	// Half as many suffice after a cut, because the pacer then leaves fewer transfers under way.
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
	// risingRatio exceeds the error of one observation.
	risingRatio = 1.25
)

// uplinkCondition is what the latest observations show of the uplink.
type uplinkCondition uint8

const (
	// conditionUnknown means no congestion, but too little traffic to rule it out.
	conditionUnknown uplinkCondition = iota
	conditionUncongested
	// conditionCongested means loss or a queue that need not be the uplink's.
	conditionCongested
	// conditionSteady means a steady delivered rate under congestion, for a time that a pause can explain too.
	conditionSteady
	conditionSaturated
)

// congestionPeriod is a run of length observations with congestion.
type congestionPeriod struct {
	length int
	// deepLength counts the latest ones in which most viewers saw a deep queue. The delay from a pause ends at once.
	deepLength int
	// steadyRates is the steady end of the delivered rates.
	steadyRates []float64
	// Both are lower bounds of the number of distinct viewers that it has affected.
	peakViewerCount, newlyCongestedCount int
}

func (p *congestionPeriod) addObservation(observation *Observation, delivered float64) {
	p.steadyRates = getSteadySuffix(getLatest(append(p.steadyRates, delivered), sustainedLength))
	p.peakViewerCount = max(p.peakViewerCount, observation.ViewerCount)
	if p.deepLength++; 2*observation.deepCount <= observation.ViewerCount {
		p.deepLength = 0
	}
	if p.length++; p.length <= peakLength { // Later, one viewer could count twice.
		p.newlyCongestedCount += observation.newlyCongestedCount
	}
}

// saturationFilter finds the periods in which the delivered rate is that of the uplink. Rates are relative to the configured capacity.
type saturationFilter struct {
	// sentRates and deliveredRates cover the latest peakLength observations.
	sentRates, deliveredRates []float64
	period                    congestionPeriod
	// lossyCount is the number of consecutive observations with heavy loss.
	lossyCount int
	// hasDisputedRise is set while a queue stands that rose during a dispute, which can outlast the viewers' reports of the rise.
	hasDisputedRise bool
}

// addObservation takes an observation with its sent and delivered rates, which the edge has paced by limit.
func (f *saturationFilter) addObservation(observation *Observation, sent, delivered, limit float64) uplinkCondition {
	// Anything beyond limit is late feedback, or TCP resending earlier losses.
	f.sentRates = getLatest(append(f.sentRates, min(sent, limit)), peakLength)
	f.deliveredRates = getLatest(append(f.deliveredRates, delivered), peakLength)
	minViewerCount, maxLoss, congestedCount := minObservedViewers, maxViewerLinkLoss, observation.CongestedCount
	if limit < 1 {
		minViewerCount, maxLoss = minObservedViewers/2, maxUnexplainedLoss
	}
	if limit < 1 || f.hasDisputedRise {
		// An uplink queue that has stayed full shows no rise any more.
		congestedCount = max(congestedCount, observation.QueuedCount)
	}
	hasQueue := congestedCount > 0 && float64(congestedCount) >= congestedFraction*float64(observation.ViewerCount)
	hasLoss := delivered < (1-maxLoss)*min(sent, limit)
	f.hasDisputedRise = hasQueue && limit == 1 && (f.hasDisputedRise || observation.scope != scopeShared)
	if f.lossyCount++; !hasLoss {
		f.lossyCount = 0
	}
	hasSignal := (hasLoss || hasQueue) && observation.scope == scopeShared
	// A viewer notices a lost burst only when the next one arrives, which a cut delays.
	// Without a queue, feedback on far more than limit is thus about the losses that the cut has ended.
	isOutdated := !hasQueue && limit < 1 && sent > steadyRatio*limit
	// Reports cover little of what the edge sends while most viewers get nothing, and they cover it late behind a deep queue.
	isNearPeak := f.isNearPeak(limit) || hasQueue && (observation.timeoutCount >= observation.ViewerCount || f.period.deepLength > 0)
	if hasSignal && !isOutdated && isNearPeak && (hasQueue || observation.ViewerCount >= minObservedViewers/2) {
		f.period.addObservation(observation, delivered)
		return f.classifyCongestion(observation, minViewerCount, hasQueue || limit < 1)
	}
	f.period = congestionPeriod{}
	switch {
	case hasSignal:
		return conditionCongested
	case observation.ViewerCount >= minViewerCount, observation.ViewerCount > 0 && delivered >= peakFraction*limit:
		// After a deep cut, a few transfers at a time take the whole capacity.
		return conditionUncongested
	}
	return conditionUnknown
}

// classifyCongestion judges the current period. isLossExpected says that more than loss points at the uplink.
func (f *saturationFilter) classifyCongestion(observation *Observation, minViewerCount int, isLossExpected bool) uplinkCondition {
	minLossyCount := briefLength
	if observation.hasFewPrefixes && !isLossExpected { // The pause of one host can cause it.
		minLossyCount = unqueuedLossLength
	}
	switch {
	case max(f.period.peakViewerCount, f.period.newlyCongestedCount) < minViewerCount || observation.ViewerCount+observation.timeoutCount < minObservedViewers/2 || len(f.period.steadyRates) < briefLength:
		return conditionCongested
	case isRising(f.period.steadyRates):
		return conditionSteady
	case f.lossyCount >= minLossyCount || f.period.deepLength >= briefLength || len(f.period.steadyRates) == sustainedLength:
		return conditionSaturated
	}
	return conditionSteady
}

// isNearPeak also accepts heavy loss that continues a period or is at the peak of the delivered rate,
// because flows that back off from it send less, but still fill the uplink.
func (f *saturationFilter) isNearPeak(limit float64) bool {
	isNear := func(rates []float64) bool {
		return slices.Max(getLatest(rates, briefLength)) >= peakFraction*min(slices.Max(rates), limit)
	}
	return isNear(f.sentRates) || f.lossyCount > 0 && (f.period.length > 0 || isNear(f.deliveredRates))
}

// isRising reports whether more traffic still raises the delivered rate, as on separate links that have slowed together.
func isRising(rates []float64) bool {
	return rates[len(rates)-1] > risingRatio*slices.Max(rates[:len(rates)-1])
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
