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
	// maxBackoffSilence leaves the rest of resumeTimeout for the probes, a ticket from another region and one segment.
	maxBackoffSilence = 2 * time.Second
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

// getRepetitionTime returns the earliest time at which a message that is sent at sendTime may be repeated.
// From maxBackoffSilence to resumeTimeout after the edge was last heard nothing is delayed, because it may have died.
func (v *Viewer) getRepetitionTime(sendTime time.Duration) time.Duration {
	repetitionTime := sendTime + time.Duration(max(v.retries.getMissCount(sendTime)-freeMissCount, 0)*float64(backoffPerMiss))
	silenceStart := v.edgeLossTime
	if v.session != nil {
		silenceStart = v.session.lastReceiveTime
	}
	if sendTime < silenceStart+resumeTimeout {
		return min(repetitionTime, max(sendTime, silenceStart+maxBackoffSilence))
	}
	return repetitionTime
}
