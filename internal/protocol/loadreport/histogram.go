package loadreport

import (
	"slices"
	"time"
)

// JoinTimeBounds are the inclusive upper bounds of all but the last bucket of a JoinTimeHistogram.
var JoinTimeBounds = [...]time.Duration{
	50 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond,
	300 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond,
	time.Second, 2 * time.Second, 5 * time.Second,
}

// JoinTimeHistogram counts joins by duration. Each join is in exactly one bucket.
type JoinTimeHistogram [len(JoinTimeBounds) + 1]uint64

// Observe counts one join.
func (h *JoinTimeHistogram) Observe(joinTime time.Duration) {
	index, _ := slices.BinarySearch(JoinTimeBounds[:], joinTime)
	h[index]++
}
