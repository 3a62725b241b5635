package congestion

import (
	"math"
	"slices"
	"time"
)

const (
	// slotCount is the number of sessions from which a network's prior is computed. An index into them has slotBits bits.
	slotCount, slotBits = 1 << slotBits, 6
	// minSessionCount is the fewest sessions that replace the default prior.
	minSessionCount = 8
	// The lowest and the highest 1/outlierDivisor of the sessions are outliers, which count as the nearest other value.
	outlierDivisor = 8
)

// pathSample is the latest estimate of one session.
type pathSample struct {
	// session is 0 in an empty slot.
	session                        uint32
	logRate, loss, burstLimit, rtt float32
	// period is when the session last counted in the network's quality.
	period uint16
}

// pathSamples holds a sample of a network's sessions. A session has at most one slot, however often it reports,
// and outliers do not count. So one viewer cannot change the prior of the others.
type pathSamples struct {
	slots [slotCount]pathSample
	// prior is computed again once changeCount exceeds the number of outliers.
	prior       Prior
	usedCount   int
	changeCount int
}

// findSlot returns the slot of session, which it takes from any other session.
func (s *pathSamples) findSlot(session uint64) (slot *pathSample, isNew bool) {
	// The multiplier is 2^64 divided by the golden ratio, which spreads consecutive IDs.
	hash := session * 0x9e3779b97f4a7c15
	slot, tag := &s.slots[hash>>(64-slotBits)], uint32(hash>>16)|1
	if slot.session == 0 {
		s.usedCount++
	}
	isNew, slot.session = slot.session != tag, tag
	s.changeCount++
	return slot, isNew
}

// getPrior returns the median rate of the links, and a loss and an RTT that few exceed.
func (s *pathSamples) getPrior() Prior {
	if s.usedCount < minSessionCount {
		return defaultPrior
	}
	if s.changeCount*outlierDivisor < s.usedCount {
		return s.prior
	}
	logRate := s.fitDistribution(func(sample *pathSample) float32 { return sample.logRate })
	s.changeCount, s.prior = 0, Prior{
		Rate: Rate(max(math.Exp(logRate.mean), MinRate)), SlowRate: Rate(max(math.Exp(logRate.getQuantile(-2)), MinRate)),
		Loss: min(s.fitDistribution(func(sample *pathSample) float32 { return sample.loss }).getQuantile(1), MaxLoss/2),
		// Erring high lets the prior recover: viewers report a lower limit only where they need it.
		BurstLimit: min(1.25*s.fitDistribution(func(sample *pathSample) float32 { return sample.burstLimit }).getQuantile(1), MaxBurstCount),
		RTT:        time.Duration(s.fitDistribution(func(sample *pathSample) float32 { return sample.rtt }).getQuantile(1)),
	}
	return s.prior
}

type distribution struct{ mean, deviation float64 }

func (d distribution) getQuantile(deviationCount float64) float64 {
	return d.mean + deviationCount*d.deviation
}

// fitDistribution returns the winsorized mean and standard deviation of one field.
func (s *pathSamples) fitDistribution(getValue func(*pathSample) float32) distribution {
	values := make([]float64, 0, slotCount)
	for index := range s.slots {
		if slot := &s.slots[index]; slot.session != 0 {
			values = append(values, float64(getValue(slot)))
		}
	}
	slices.Sort(values)
	outlierCount := len(values) / outlierDivisor
	low, high := values[outlierCount], values[len(values)-1-outlierCount]
	var sum, squareSum float64
	for _, value := range values {
		excess := min(max(value, low), high) - low
		sum, squareSum = sum+excess, squareSum+excess*excess
	}
	count := float64(len(values))
	return distribution{mean: low + sum/count, deviation: math.Sqrt(max(squareSum/count-sum*sum/(count*count), 0))}
}
