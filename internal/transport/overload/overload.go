// Package overload lets a node serve what it has admitted first, and refuse new work before it pays for it.
// It needs no estimate of the CPU's speed, so it works alike under a quota, beside other processes, and for
// work of any cost. See journal/overload.md.
package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxQueueDelay is the wait for a processor from which work counts as delayed.
	MaxQueueDelay = 100 * time.Millisecond
	// A queue stands once every request for standingDuration has waited over MaxQueueDelay.
	// A single burst, or what has collected during a pause, drains without refusals.
	standingDuration = 500 * time.Millisecond
)

// QueueMonitor detects a standing queue. The zero value is ready for use.
type QueueMonitor struct {
	// delayStartTime is the start of the current run of delayed requests, or zero.
	delayStartTime time.Time
}

// HasStandingQueue records the next request of a first-in, first-out queue, and reports whether to refuse it.
func (m *QueueMonitor) HasStandingQueue(now, arrivalTime time.Time) bool {
	if now.Sub(arrivalTime) <= MaxQueueDelay {
		m.delayStartTime = time.Time{}
		return false
	}
	if m.delayStartTime.IsZero() {
		m.delayStartTime = now
	}
	return now.Sub(m.delayStartTime) >= standingDuration
}

// Gate gives new work a lower priority than all other goroutines. The zero value is ready, and it is safe for concurrent use.
type Gate struct {
	// IsClosed makes Admit refuse everything.
	IsClosed     atomic.Bool
	RefusalCount atomic.Uint64

	// mutex is the queue. It passes to its waiters in order once one has waited for a millisecond.
	mutex   sync.Mutex
	monitor QueueMonitor
	yielder Yielder
}

// Admit returns true for one caller in each round of the runnable goroutines. While
// the queue stands, it returns false for those that have waited too long since arrivalTime.
func (g *Gate) Admit(arrivalTime time.Time) bool {
	if !g.IsClosed.Load() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if !g.monitor.HasStandingQueue(time.Now(), arrivalTime) {
			g.yielder.YieldProcessor()
			return true
		}
	}
	g.RefusalCount.Add(1)
	return false
}

// Wait is Admit for the request of an admitted viewer, which is never refused. Without it, thousands
// of such requests would be runnable at once, and delay each step of the node's own work by seconds.
func (g *Gate) Wait() (isDelayed bool) {
	arrivalTime := time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.yielder.YieldProcessor()
	return time.Since(arrivalTime) > MaxQueueDelay
}
