package overload

import (
	"context"
	"runtime"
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

// maxDebt bounds the wait for a Gate's share, because a pause of the process can pass for the cost of a handshake.
const maxDebt = 500 * time.Millisecond

// refusalsPerRound closed connections cost about one handshake. Without a bound, a flood of them takes the whole processor.
const refusalsPerRound = 8

// fullShare of its Share remains to a Gate with IsFull.
const fullShare = 0.25

var processStartTime = time.Now()

// Gate is the queue of one kind of new work, which gets the time that is idle, and otherwise a fixed share.
// The zero value is ready, and it is safe for concurrent use.
type Gate struct {
	// Share is the fraction of all processors' time for the work that is reported to Charge.
	Share float64
	// MaxWait is how long work may wait before it counts as delayed.
	MaxWait time.Duration
	// HasSpareTime, if not nil, reports whether no urgent work waits, which then counts as idle time. It must not block.
	HasSpareTime func() bool
	// IsFull limits the work to fullShare of Share, also while time is idle, for a node that would refuse it afterwards.
	IsFull       atomic.Bool
	RefusalCount atomic.Uint64

	// TakeUsage resets these four. maxDelay and maxLateness are durations.
	passedCount, maxDelay, maxLateness atomic.Int64
	wasEmpty                           atomic.Bool
	// waitingCount counts the callers in Wait, and the shards of a Dispatcher that have a backlog.
	waitingCount atomic.Int64
	// servedRank is the rank of the latest to pass, as a time since processStartTime.
	servedRank atomic.Int64

	// mutex is the queue. It passes to its waiters in order once one has waited for a millisecond.
	mutex   sync.Mutex
	monitor QueueMonitor
	yielder Yielder
	// turns replaces mutex in Wait.
	turns     PrioritySemaphore
	turnsOnce sync.Once

	debtMutex sync.Mutex
	// debtEndTime is when Share has paid for the work so far.
	debtEndTime time.Time
}

// Admit returns true for at most one caller in each round of the runnable goroutines. While
// the queue stands, it returns false for those that have waited too long since arrivalTime.
func (g *Gate) Admit(arrivalTime time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.monitor.HasStandingQueue(time.Now(), arrivalTime.Add(g.MaxWait)) {
		if g.RefusalCount.Add(1)%refusalsPerRound == 0 {
			g.yielder.YieldProcessor()
		}
		return false
	}
	g.yielder.YieldProcessor()
	if debtEndTime := g.Charge(0); g.IsFull.Load() {
		time.Sleep(time.Until(debtEndTime))
	} else {
		g.yielder.waitForSpareTime(debtEndTime, g.HasSpareTime)
	}
	g.recordPassage(arrivalTime, 0)
	return true
}

func (g *Gate) recordPassage(arrivalTime time.Time, slack time.Duration) {
	g.passedCount.Add(1)
	g.recordDelay(time.Since(arrivalTime), slack)
}

func (g *Gate) recordDelay(delay, slack time.Duration) {
	raiseMaximum(&g.maxDelay, delay)
	raiseMaximum(&g.maxLateness, delay-slack)
}

func raiseMaximum(maximum *atomic.Int64, value time.Duration) {
	for current := maximum.Load(); int64(value) > current && !maximum.CompareAndSwap(current, int64(value)); {
		current = maximum.Load()
	}
}

// Usage describes the callers that have passed a Gate in an interval.
type Usage struct {
	// PassedCount omits the turns of a Dispatcher.
	PassedCount int64
	// MaxDelay is the longest wait, and MaxLateness the longest beyond its Slack.
	MaxDelay, MaxLateness time.Duration
	// WasBusy is set if HasQueue was true throughout.
	WasBusy bool
}

// HasQueue reports whether requests wait for a processor.
func (g *Gate) HasQueue() bool { return g.waitingCount.Load() > 0 }

// TakeUsage describes the interval since its previous call.
func (g *Gate) TakeUsage() Usage {
	isEmpty := !g.HasQueue()
	return Usage{g.passedCount.Swap(0), time.Duration(g.maxDelay.Swap(0)), time.Duration(g.maxLateness.Swap(0)), !g.wasEmpty.Swap(isEmpty) && !isEmpty}
}

// Charge records work that took duration on one processor, and returns when Share has paid for it.
// Wall time stretches with a quota or other processes, so the share is one of the time that the node really gets.
func (g *Gate) Charge(duration time.Duration) (debtEndTime time.Time) {
	g.debtMutex.Lock()
	defer g.debtMutex.Unlock()
	if now := time.Now(); duration > 0 && g.Share > 0 {
		share := g.Share
		if g.IsFull.Load() {
			share *= fullShare
		}
		debt := max(g.debtEndTime.Sub(now), 0) + time.Duration(float64(duration)/share)/time.Duration(runtime.GOMAXPROCS(0))
		g.debtEndTime = now.Add(min(debt, maxDebt))
	}
	return g.debtEndTime
}

// Priority changes the order of the requests at a Gate, which is otherwise that of their arrival.
type Priority struct {
	// Slack is how long later requests may overtake this one.
	Slack time.Duration
	// MaxQueueTime, unless it is 0, lets the request overtake all that arrived more than that after the head of the queue.
	MaxQueueTime time.Duration
}

// computeRank returns the position in the order of arrival that a request takes. headRank is that of the queue's head.
func (p Priority) computeRank(arrivalTime, headRank time.Duration) time.Duration {
	if p.MaxQueueTime > 0 {
		return min(arrivalTime+p.Slack, headRank+p.MaxQueueTime)
	}
	return arrivalTime + p.Slack
}

// Wait is Admit for a request, which is never refused. Without it, thousands of requests would be runnable at once, and delay
// each step of the node's own work by seconds. A Gate serves either Admit or Wait.
func (g *Gate) Wait(priority Priority) {
	arrivalTime := time.Now()
	if g.waitingCount.Add(1) == 1 {
		g.servedRank.Store(int64(arrivalTime.Sub(processStartTime)))
	}
	rank := priority.computeRank(arrivalTime.Sub(processStartTime), time.Duration(g.servedRank.Load()))
	g.turnsOnce.Do(func() { g.turns.Capacity = 1 })
	release, _ := g.turns.Acquire(context.Background(), 1, int64(rank)) // The context never ends.
	defer release()
	g.servedRank.Store(int64(min(rank, time.Since(processStartTime))))
	g.yielder.YieldProcessor()
	g.recordPassage(arrivalTime, priority.Slack)
	g.endWait()
}

func (g *Gate) endWait() {
	if g.waitingCount.Add(-1) == 0 {
		g.wasEmpty.Store(true)
	}
}
