package congestion

import "time"

// See journal/queue-management.md for these values.
const (
	// aqmBurstDuration keeps a flow's own queue below the delay at which PIE starts to drop.
	aqmBurstDuration = 8 * time.Millisecond
	// aqmQueueThreshold is the standing delay that makes a drop a sign of congestion. It is below CoDel's target.
	aqmQueueThreshold = 3 * time.Millisecond
	// aqmLifetime is the time without a sign of congestion after which bursts are long again. It is aqmTrialTime before the first.
	aqmTrialTime, aqmLifetime = 2 * time.Second, 20 * time.Second
	// The time between trials that find no queue doubles from aqmTrialTime, at most maxTrialShift times.
	maxTrialShift = 4
)

// aqmDetector recognizes active queue management, which drops or marks packets while the queue is short. Loss before the
// bottleneck may also be random, so it only shortens the bursts. A queue that still stands at a drop is then not the flow's own.
type aqmDetector struct {
	// deadline is when isActive ends, or else the earliest time at which it begins.
	deadline time.Duration
	isActive bool
	// wasQueued says that the previous report showed a standing queue.
	wasQueued bool
	// trialCount counts the activations since the last sign of congestion.
	trialCount uint8
}

// addReport returns true if the report shows a drop or a mark by active queue management.
func (d *aqmDetector) addReport(observed *report, isLossBeforeBottleneck bool) bool {
	hasDrop, isQueued := observed.lostCount > 0 && isLossBeforeBottleneck, observed.queueDelay > aqmQueueThreshold
	isCongested := observed.markedCount > 0 || d.isActive && hasDrop && (isQueued || d.wasQueued)
	d.wasQueued = isQueued
	switch {
	case isCongested:
		d.isActive, d.deadline, d.trialCount = true, observed.now+aqmLifetime, 0
	case observed.now < d.deadline:
	case d.isActive:
		d.isActive, d.deadline = false, observed.now+(aqmTrialTime<<d.trialCount-aqmTrialTime)
	case hasDrop:
		d.isActive, d.deadline, d.trialCount = true, observed.now+aqmTrialTime, min(d.trialCount+1, maxTrialShift)
	}
	return isCongested
}

// isConfirmed reports whether the queue has signaled congestion within aqmLifetime.
func (d *aqmDetector) isConfirmed() bool { return d.isActive && d.trialCount == 0 }

func (d *aqmDetector) getBurstDuration() time.Duration {
	if d.isActive {
		return aqmBurstDuration
	}
	return burstDuration
}
