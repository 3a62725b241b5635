package viewer

import "time"

// Repeated probes and requests would keep a full link or an overloaded edge saturated after the cause has ended. See journal/overload-shares.md.
const (
	// Up to freeMissCount remembered misses, which cover a failover, nothing is delayed.
	freeMissCount = 12
	// Each further one adds backoffPerMiss to the least interval between repetitions.
	backoffPerMiss = 200 * time.Millisecond
	// maxMissCount limits that interval to 1.6 s.
	maxMissCount = 20
	// One miss is forgotten in each missMemory.
	missMemory = 2 * time.Second
)

// retryBudget remembers the missed probes of silences that have ended. A first silence may be a
// death or an outage, and keeps its schedule. Only a link that is full causes one after the other.
type retryBudget struct {
	missCount  float64
	updateTime time.Duration
}

// recordSilence ignores the first of missCount, which random loss explains.
func (b *retryBudget) recordSilence(now time.Duration, missCount int) {
	if missCount > 1 {
		b.missCount, b.updateTime = min(b.getMissCount(now)+float64(min(missCount, failedMissCount)-1), maxMissCount), now
	}
}

func (b *retryBudget) getMissCount(now time.Duration) float64 {
	return max(b.missCount-float64(max(now-b.updateTime, 0))/float64(missMemory), 0)
}

// getMinInterval returns how long a message that is sent at sendTime waits for its answer at least.
func (b *retryBudget) getMinInterval(sendTime time.Duration) time.Duration {
	return time.Duration(max(b.getMissCount(sendTime)-freeMissCount, 0) * float64(backoffPerMiss))
}
