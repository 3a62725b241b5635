package edge

import (
	"sync/atomic"
	"time"
)

const (
	// intervalPerDelay relates the wake interval to the mean time that a wake-up waits for a core.
	intervalPerDelay = 12
	// maxIntervalFactor keeps two wake intervals below the silence after which a viewer probes its edge.
	maxIntervalFactor = 3
	// The usable capacity stays at floorMargin times the viewers' floors, so that a backoff refuses and sheds nobody.
	floorMargin = 2
	// The mean delay rises over delayRiseCount observations, about one segment interval, because the load within one is uneven.
	delayRiseCount, delayFallCount = 10, 20
)

// wakeBackoff lengthens edge.wake_interval while wake-ups wait for a core. Each wake-up still sends only what the uplink
// carries in the configured interval, because its queue holds no more, so renditions fall. See journal/idle-cost.md.
type wakeBackoff struct {
	configuredInterval, meanDelay time.Duration
	// Workers add to delaySum and delayCount, and read addedInterval. Times are in nanoseconds.
	delaySum, delayCount, addedInterval atomic.Int64
}

// recordDelay takes the time from the end of a sleep until the worker ran.
func (b *wakeBackoff) recordDelay(delay time.Duration) {
	// The bound limits the effect of one suspension of the process.
	b.delaySum.Add(int64(min(delay, b.configuredInterval)))
	b.delayCount.Add(1)
}

func (b *wakeBackoff) getInterval() time.Duration {
	return b.configuredInterval + time.Duration(b.addedInterval.Load())
}

// limitCapacity sets the interval from the delays since the previous call, and returns the part of capacity that it leaves usable.
func (b *wakeBackoff) limitCapacity(capacity, floor float64) float64 {
	if b.configuredInterval == 0 {
		return capacity
	}
	if change := time.Duration(b.delaySum.Swap(0)/max(b.delayCount.Swap(0), 1)) - b.meanDelay; change > 0 {
		b.meanDelay += change / delayRiseCount
	} else {
		b.meanDelay += change / delayFallCount
	}
	factor := max(min(intervalPerDelay*b.meanDelay.Seconds()/b.configuredInterval.Seconds(), maxIntervalFactor, capacity/max(floorMargin*floor, 1)), 1)
	b.addedInterval.Store(int64((factor - 1) * float64(b.configuredInterval)))
	return capacity / factor
}
