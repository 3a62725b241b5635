package admission

import (
	"sync/atomic"
	"time"
)

const (
	// maxIntervalGrowth tells a pause, which is one long interval, from a lack of CPU time, which lengthens them all.
	maxIntervalGrowth = 1.5
	// A pause of minLongPause makes viewers leave.
	minLongPause = time.Second
)

// Clock measures the time in which the edge has run. It is the only detector of the
// edge's pauses. The zero value is ready for use, and a nil Clock has never paused.
type Clock struct {
	// Both are a time.Duration, and 0 until the first Advance and the first long pause respectively.
	advanceTime, resumeTime atomic.Int64
	interval                time.Duration
}

// Advance must be called by one goroutine, every ObservationInterval. It returns
// the time since the previous call without any pause, and whether there was one.
func (c *Clock) Advance(now time.Duration) (interval time.Duration, wasPaused bool) {
	c.resumeTime.Store(int64(c.GetResumeTime(now)))
	elapsed := now - time.Duration(c.advanceTime.Swap(int64(now)))
	c.interval = min(elapsed, time.Duration(maxIntervalGrowth*float64(max(c.interval, ObservationInterval))))
	return c.interval, c.interval < elapsed
}

// GetResumeTime returns the end of the latest long pause, or 0. Any goroutine may call it, also before Advance has seen the pause.
func (c *Clock) GetResumeTime(now time.Duration) time.Duration {
	if c == nil {
		return 0
	}
	if advanceTime := time.Duration(c.advanceTime.Load()); advanceTime > 0 && now-advanceTime > minLongPause {
		return now
	}
	return time.Duration(c.resumeTime.Load())
}
