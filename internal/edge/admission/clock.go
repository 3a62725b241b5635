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
	// listeningDuration after such a pause, each viewer that has stayed has made contact.
	listeningDuration = 3 * time.Second
	// The edge is starved while the moving average of its waits for a core exceeds maxMeanCoreWait, and for starvationMemory afterwards.
	maxMeanCoreWait, starvationMemory = 35 * time.Millisecond, 10 * time.Second
)

// Clock measures the time in which the edge has run. It is the only detector of the
// edge's pauses. The zero value is ready for use, and a nil Clock has never paused.
type Clock struct {
	// Each is a time.Duration, and 0 until the first Advance, long pause and starvation respectively.
	advanceTime, resumeTime, starvationEndTime atomic.Int64
	interval, meanCoreWait                     time.Duration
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

// GetListeningEndTime returns until when a resumed edge waits to hear from its viewers, or 0 if it has never paused.
func (c *Clock) GetListeningEndTime(now time.Duration) time.Duration {
	if resumeTime := c.GetResumeTime(now); resumeTime > 0 {
		return resumeTime + listeningDuration
	}
	return 0
}

// RecordCoreWait takes the time by which the kernel has delayed a call of Advance. One pause counts too little for starvation.
func (c *Clock) RecordCoreWait(now, wait time.Duration) {
	c.meanCoreWait += (min(wait, ObservationInterval) - c.meanCoreWait) / (windowDuration / ObservationInterval)
	if c.meanCoreWait > maxMeanCoreWait {
		c.starvationEndTime.Store(int64(now + starvationMemory))
	}
}

// IsStarved reports whether other processes have recently had priority over the edge. Such an edge may be
// mostly idle, and so shed nobody, but each step of a fetch or a request waits for a core.
func (c *Clock) IsStarved(now time.Duration) bool {
	return now < time.Duration(c.starvationEndTime.Load())
}
