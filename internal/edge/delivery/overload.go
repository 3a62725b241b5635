package delivery

import (
	"math"
	"time"
)

// An engine is behind while it has due work left after each step, which the budget would let it send.
// Everything that waiting viewers send then takes time from the media that they wait for. See journal/cpu-headroom.md.
const (
	// maxStepAge is the most that one step adds to a backlog's age, so that a moment without a processor is not one.
	maxStepAge = 20 * time.Millisecond
	// From overloadAge an engine limits its answers, and for overloadHold afterwards it asks for fewer probes.
	overloadAge, overloadHold = 150 * time.Millisecond, 2 * time.Second
	// overloadedSilence, in segment durations, is the least NextSend meanwhile.
	overloadedSilence = 1.125
	// From refusalAge it admits nobody, without waiting for the next measurement of the processor.
	refusalAge = time.Second
	// An answer costs about as much as a burst. Each step earns answersPerStep of them, up to maxAnswerCount.
	answersPerStep, maxAnswerCount = maxBurstsPerAdvance / 3, 1024
	// A long burst costs more. Each bytesPerFirstAnswer beyond its first shortBurstSize bytes earn an answer for a new ticket.
	shortBurstSize, bytesPerFirstAnswer = 4000, 6000
	// Probes of one viewer within minProbeInterval have waited in a queue together, and share one answer.
	minProbeInterval = 10 * time.Millisecond
	// A timer that is suspensionDelay late means that the process did not run, and so did not hear its viewers.
	suspensionDelay = 500 * time.Millisecond
)

// backlog follows how long an engine has been behind. The zero value is an engine that keeps up.
type backlog struct {
	// age is how long the engine had been behind at stepTime, the time of its latest step.
	age, stepTime   time.Duration
	overloadEndTime time.Duration
	// expiryHoldTime is the earliest time at which a silent session ends.
	expiryHoldTime time.Duration
	// answerCount is the number of answers that an overloaded engine may still send.
	answerCount int
	// mediaByteCount is what long bursts have earned and new tickets have not used.
	mediaByteCount int
}

// recordStep notes a step that left due work.
func (b *backlog) recordStep(now time.Duration) {
	b.age, b.stepTime = b.age+min(now-b.stepTime, maxStepAge), now
	b.answerCount = min(b.answerCount+answersPerStep, maxAnswerCount)
	if b.age > overloadAge {
		b.overloadEndTime = now + overloadHold
	}
}

// recordBurst notes byteCount bytes of media.
func (b *backlog) recordBurst(byteCount int) {
	b.mediaByteCount = min(b.mediaByteCount+max(byteCount-shortBurstSize, 0), maxAnswerCount*bytesPerFirstAnswer)
}

// recordEnd notes a step that left none.
func (b *backlog) recordEnd(now time.Duration) { b.age, b.stepTime = 0, now }

// observeDelay takes the time by which the earliest timer is overdue at now.
func (b *backlog) observeDelay(now, delay time.Duration) {
	if delay > suspensionDelay {
		b.expiryHoldTime, b.overloadEndTime = now+silenceTimeout, now+overloadHold
	}
}

func (b *backlog) isOverloaded(now time.Duration) bool { return now < b.overloadEndTime }

// takeAnswer reports whether a request may be answered. isFirst marks an attach request with a ticket that has had no answer.
func (b *backlog) takeAnswer(isFirst bool) bool {
	if b.age <= overloadAge {
		return true
	}
	if isFirst && b.mediaByteCount >= bytesPerFirstAnswer {
		b.mediaByteCount -= bytesPerFirstAnswer
		return true
	}
	isAllowed := b.answerCount > 0
	b.answerCount = max(b.answerCount-1, 0)
	return isAllowed
}

// answerProbe shows the viewer that the edge is alive. An overloaded engine does
// so with the session's due work if there is any, which costs no more than a Status.
func (e *Engine) answerProbe(now time.Duration, s *session) {
	if now < s.nextProbeTime {
		return
	}
	s.nextProbeTime = now + minProbeInterval
	switch {
	case e.backlog.isOverloaded(now) && s.readyQueue != nil && e.shared.Pacer.GetSendTime() <= now:
		e.serveSession(now, s)
	case e.backlog.takeAnswer(false):
		e.sendStatus(now, s)
	default:
		e.shared.Counters.IgnoredRequests.Add(1)
	}
}

// SetUtilization records the busy fraction of the edge's scarcest processor.
func (s *Shared) SetUtilization(utilization float64) {
	s.utilization.Store(math.Float64bits(utilization))
}

// GetUtilization returns the value of the latest SetUtilization.
func (s *Shared) GetUtilization() float64 { return math.Float64frombits(s.utilization.Load()) }
