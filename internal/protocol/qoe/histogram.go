package qoe

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// The bucket bounds grow by 9% from 6.25 ms to 340 s, so the middle of a bucket is within 5% of any duration in it.
	firstBucketBound = 6250 * time.Microsecond
	bucketsPerOctave = 8
	bucketCount      = 128
)

// Histogram counts durations in logarithmic buckets. The last bucket has no upper bound.
type Histogram [bucketCount]uint32

// getUpperBound returns the inclusive upper bound of the bucket at index.
func getUpperBound(index int) time.Duration {
	return time.Duration(float64(firstBucketBound) * math.Exp2(float64(index)/bucketsPerOctave))
}

// Observe counts one duration.
func (h *Histogram) Observe(duration time.Duration) {
	index := math.Ceil(bucketsPerOctave * math.Log2(float64(max(duration, firstBucketBound))/float64(firstBucketBound)))
	h[min(int(index), bucketCount-1)]++
}

// Add adds the counts of other.
func (h *Histogram) Add(other *Histogram) {
	// Most are empty, and the comparison is much faster than the loop.
	if *other == (Histogram{}) {
		return
	}
	for index, count := range other {
		h[index] += count
	}
}

// GetCount returns the number of observations.
func (h *Histogram) GetCount() (total int64) {
	for _, count := range h {
		total += int64(count)
	}
	return total
}

// EstimateQuantile returns the middle of the quantile's bucket. isKnown is false without observations.
func (h *Histogram) EstimateQuantile(quantile float64) (estimate time.Duration, isKnown bool) {
	remaining := quantile * float64(h.GetCount())
	for index, count := range h {
		if remaining -= float64(count); count > 0 && remaining <= 0 {
			return (getUpperBound(index-1) + getUpperBound(index)) / 2, true
		}
	}
	return 0, false
}

// MarshalJSON writes the index of the first bucket in use, and the counts up to the last one in use.
func (h Histogram) MarshalJSON() ([]byte, error) {
	first := max(slices.IndexFunc(h[:], func(count uint32) bool { return count > 0 }), 0)
	end := bucketCount
	for end > first && h[end-1] == 0 {
		end--
	}
	return json.Marshal(append([]uint32{uint32(first)}, h[first:end]...))
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var values []uint32
	if err := json.Unmarshal(data, &values); err != nil {
		return err
	}
	if len(values) == 0 || int64(values[0])+int64(len(values)-1) > bucketCount {
		return fmt.Errorf("a histogram must be a bucket index and counts within %d buckets, got %d values", bucketCount, len(values))
	}
	*h = Histogram{}
	copy(h[values[0]:], values[1:])
	return nil
}

// ListOctaves returns the cumulative count at every power of two times 25 ms, keyed by seconds.
func (h *Histogram) ListOctaves() map[float64]uint64 {
	counts := map[float64]uint64{}
	var total uint64
	for index, count := range h {
		total += uint64(count)
		if index%bucketsPerOctave == 0 && index >= 2*bucketsPerOctave {
			counts[getUpperBound(index).Seconds()] = total
		}
	}
	return counts
}
