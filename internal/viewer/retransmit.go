package viewer

import (
	"math/rand/v2"
	"time"
)

// retransmitIntervals separate the copies of a join or attach request. The first
// are shorter than most round trips, because a request that waited for its answer
// would double the join time of every viewer that loses one. See journal/join-retransmission.md.
var retransmitIntervals = [...]time.Duration{
	25 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 75 * time.Millisecond,
	125 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

// firstJitteredCopy is where intervals start to vary by ±25%, so that viewers
// that lost a server at the same instant do not retry in step.
const firstJitteredCopy = 4

// retransmitTimer schedules the copies of one request.
type retransmitTimer struct {
	dueTime, minInterval time.Duration
	// copyCount is the number of copies sent so far.
	copyCount int
}

// newRetransmitTimer is due at now. After a refusal or an unanswered ticket the servers may be overloaded, so each copy then waits for its answer.
func (v *Viewer) newRetransmitTimer(now time.Duration) retransmitTimer {
	if v.search.wasRefused || v.search.failureCount > 0 {
		return retransmitTimer{dueTime: now, minInterval: v.getHedgeDelay()}
	}
	return retransmitTimer{dueTime: now}
}

// raiseMinInterval doubles minInterval doublingCount times, up to the longest of retransmitIntervals.
func (t *retransmitTimer) raiseMinInterval(doublingCount int) {
	t.minInterval = max(t.minInterval, min(t.minInterval<<doublingCount, retransmitIntervals[len(retransmitIntervals)-1]))
}

// scheduleCopy follows each copy of the attempt's request.
func (v *Viewer) scheduleCopy(now time.Duration) {
	timer := &v.attempt.timer
	timer.advanceDeadline(now, &v.random)
	timer.dueTime = max(timer.dueTime, v.getRepetitionTime(now))
	v.attempt.hedgeTime = max(v.attempt.hedgeTime, v.getRepetitionTime(now))
}

// advanceDeadline schedules the copy after the one that is sent at now.
func (t *retransmitTimer) advanceDeadline(now time.Duration, random *rand.PCG) {
	interval := retransmitIntervals[min(t.copyCount, len(retransmitIntervals)-1)]
	if t.copyCount >= firstJitteredCopy {
		interval += time.Duration(random.Uint64()%uint64(interval/2)) - interval/4
	}
	t.dueTime = now + max(interval, t.minInterval)
	t.copyCount++
}
