package delivery

import (
	"math"
	"time"
)

// An engine is behind while it has due work left after each step, which the budget would let it send.
// Everything that waiting viewers send then takes time from the media that they wait for. See journal/cpu-headroom.md.
const (
	// minBacklogStepCount steps, some thousands of bursts, tell a backlog from a moment without a processor.
	minBacklogStepCount = 100
	// From overloadAge an engine limits its answers, and for overloadHold afterwards it asks for fewer probes.
	overloadAge, overloadHold = 150 * time.Millisecond, 2 * time.Second
	// overloadedSilence, in segment durations, is the least NextSend meanwhile.
	overloadedSilence = 1.125
	// From refusalAge it admits nobody, without waiting for the next measurement of the processor.
	refusalAge = 500 * time.Millisecond
	// An answer costs about as much as a burst. Each step earns answersPerStep of them, up to maxAnswerCount.
	answersPerStep, maxAnswerCount = maxBurstsPerAdvance / 3, 1024
	// A timer that is suspensionDelay late means that the process did not run, and so did not hear its viewers.
	suspensionDelay = 500 * time.Millisecond
)

// backlog follows how long an engine has been behind. The zero value is an engine that keeps up.
type backlog struct {
	startTime, overloadEndTime time.Duration
	// expiryHoldTime is the earliest time at which a silent session ends.
	expiryHoldTime time.Duration
	stepCount      int
	// answerCount is the number of answers that an overloaded engine may still send.
	answerCount int
}

// recordStep notes a step that left due work.
func (b *backlog) recordStep(now time.Duration) {
	if b.stepCount++; b.stepCount == 1 {
		b.startTime = now
	}
	b.answerCount = min(b.answerCount+answersPerStep, maxAnswerCount)
	if b.getAge(now) > overloadAge {
		b.overloadEndTime = now + overloadHold
	}
}

// recordEnd notes a step that left none.
func (b *backlog) recordEnd() { b.stepCount = 0 }

// observeDelay takes the time by which the earliest timer is overdue at now.
func (b *backlog) observeDelay(now, delay time.Duration) {
	if delay > suspensionDelay {
		b.expiryHoldTime, b.overloadEndTime = now+silenceTimeout, now+overloadHold
	}
}

func (b *backlog) getAge(now time.Duration) time.Duration {
	if b.stepCount < minBacklogStepCount {
		return 0
	}
	return now - b.startTime
}

func (b *backlog) isOverloaded(now time.Duration) bool { return now < b.overloadEndTime }

// takeAnswer reports whether a probe or an attach request may be answered.
func (b *backlog) takeAnswer(now time.Duration) bool {
	if b.getAge(now) <= overloadAge {
		return true
	}
	isAllowed := b.answerCount > 0
	b.answerCount = max(b.answerCount-1, 0)
	return isAllowed
}

func (e *Engine) answerProbe(now time.Duration, s *session) {
	if e.backlog.takeAnswer(now) {
		e.sendStatus(now, s)
	} else {
		e.shared.Counters.IgnoredRequests.Add(1)
	}
}

// SetUtilization records the busy fraction of the edge's scarcest processor.
func (s *Shared) SetUtilization(utilization float64) {
	s.utilization.Store(math.Float64bits(utilization))
}

// GetUtilization returns the value of the latest SetUtilization.
func (s *Shared) GetUtilization() float64 { return math.Float64frombits(s.utilization.Load()) }
