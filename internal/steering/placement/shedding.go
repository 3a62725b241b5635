package placement

import "time"

const (
	// A node sheds load once every request for sheddingDelay has waited over
	// maxQueueDelay. A single burst or scheduling pause drains without refusals.
	maxQueueDelay = 100 * time.Millisecond
	sheddingDelay = 500 * time.Millisecond
)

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
