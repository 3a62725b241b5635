package admission

import "math"

const (
	bucketsPerOctave = 4
	// bucketCount covers demands up to 2^32 bit/s.
	bucketCount = 32 * bucketsPerOctave
)

// demandHistogram groups demands by magnitude, so that the max-min fair share
// costs the same for any number of viewers.
type demandHistogram struct {
	counts     [bucketCount]int
	sums       [bucketCount]float64
	totalCount int
}

// addDemand counts demand sign times.
func (h *demandHistogram) addDemand(demand float64, sign int) {
	bucket := getBucket(demand)
	h.counts[bucket] += sign
	h.sums[bucket] += float64(sign) * demand
	h.totalCount += sign
}

func getBucket(demand float64) int {
	return min(int(math.Log2(max(demand, 1))*bucketsPerOctave), bucketCount-1)
}

// computeFairShare returns the level at which the demands, with ownDemand
// added and each limited to that level, sum to budget.
func (h *demandHistogram) computeFairShare(budget, ownDemand float64) float64 {
	h.addDemand(ownDemand, 1)
	defer h.addDemand(ownDemand, -1)
	unsatisfiedCount := h.totalCount
	for bucket, count := range h.counts {
		if count == 0 {
			continue
		}
		share := budget / float64(unsatisfiedCount)
		if h.sums[bucket] > share*float64(count) {
			return max(share, 0)
		}
		budget -= h.sums[bucket]
		unsatisfiedCount -= count
	}
	return math.Inf(1)
}
