package placement

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// minRetryAfter keeps a refused viewer from asking again before any report can change the answer much.
	minRetryAfter = 500 * time.Millisecond
	// minRetrySpread and maxRetrySpread bound the interval over which retries
	// are spread. With the minimum, a backlog finds new room within one report interval.
	minRetrySpread = 1500 * time.Millisecond
	maxRetrySpread = 30 * time.Second

	// A node sheds load once every request for sheddingDelay has waited over
	// maxQueueDelay. A single burst or scheduling pause drains without refusals.
	maxQueueDelay = 100 * time.Millisecond
	sheddingDelay = 500 * time.Millisecond
)

// retryScheduler spreads refused viewers so that they return at no more than a given rate.
type retryScheduler struct {
	// backlog estimates the viewers that are waiting to retry.
	backlog    float64
	updateTime time.Duration
}

// scheduleRetry returns the retry-after time for one more refused viewer. retryRate is in joins/s.
func (r *retryScheduler) scheduleRetry(now time.Duration, retryRate float64, random *rand.Rand) time.Duration {
	// By Little's law, backlog = retryRate * mean wait, and the mean wait is about half the spread.
	spreadSeconds := min(max(2*r.backlog/retryRate, minRetrySpread.Seconds()), maxRetrySpread.Seconds())
	meanWaitSeconds := minRetryAfter.Seconds() + spreadSeconds/2
	r.backlog = r.backlog*math.Exp((r.updateTime-now).Seconds()/meanWaitSeconds) + 1
	r.updateTime = now
	return minRetryAfter + time.Duration(random.Float64()*spreadSeconds*float64(time.Second))
}

// QueueMonitor detects a standing queue of requests. The zero value is ready for use.
type QueueMonitor struct {
	isDelayed bool
	// delayStartTime is the start of the current run of delayed requests.
	delayStartTime time.Duration
	didShed        bool
}

// HasStandingQueue records a request that waited queueDelay, and reports whether the node is overloaded.
func (m *QueueMonitor) HasStandingQueue(now, queueDelay time.Duration) bool {
	wasDelayed := m.isDelayed
	if m.isDelayed = queueDelay > maxQueueDelay; !wasDelayed {
		m.delayStartTime = now
	}
	return m.isDelayed && now-m.delayStartTime >= sheddingDelay
}

// ShouldShedJoin is HasStandingQueue for join datagrams. It never refuses two in
// a row: a refusal costs over half as much as a placement, so refusing all may
// not drain the queue, and would place nobody.
func (m *QueueMonitor) ShouldShedJoin(now, queueDelay time.Duration) bool {
	m.didShed = m.HasStandingQueue(now, queueDelay) && !m.didShed
	return m.didShed
}
