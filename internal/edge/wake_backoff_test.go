package edge

import (
	"math"
	"testing"
	"time"
)

func TestWakeBackoffFollowsTheWaitForACore(t *testing.T) {
	const capacity, interval = 900e6, 36 * time.Millisecond
	backoff := wakeBackoff{configuredInterval: interval}
	for _, step := range []struct {
		name             string
		delay            time.Duration
		observationCount int
		floor            float64
		expectedFactor   float64
	}{
		{"idle machine", 500 * time.Microsecond, 100, 0, 1},
		{"one suspension", 5 * time.Second, 1, 0, 1.35},
		{"busy machine", 6 * time.Millisecond, 100, 0, 2},
		{"saturated machine", time.Second, 5, capacity / 10, 3},
		{"floors at a quarter of the capacity", time.Second, 1, capacity / 4, 2},
		{"floors at most of the capacity", time.Second, 1, 0.9 * capacity, 1},
		{"idle machine for 10 s", 0, 50, 0, 1},
	} {
		var usableCapacity float64
		for range step.observationCount {
			backoff.recordDelay(step.delay)
			usableCapacity = backoff.limitCapacity(capacity, step.floor)
		}
		intervalFactor := backoff.getInterval().Seconds() / interval.Seconds()
		if math.Abs(intervalFactor-step.expectedFactor) > 0.01 || math.Abs(capacity/usableCapacity-step.expectedFactor) > 0.01 {
			t.Errorf("%s: interval %v and capacity %.0f, expected a factor of %v for both", step.name, backoff.getInterval(), usableCapacity, step.expectedFactor)
		}
	}
}
