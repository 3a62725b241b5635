package delivery

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
)

// Everything that waiting viewers send takes time from the media that they wait for. See journal/cpu-headroom.md.
const (
	// overloadedSilence, in segment durations, is the least NextSend of an overloaded edge.
	overloadedSilence = 1.125
	// inputQueueDelay is how long feedback may wait in the socket of an overloaded edge.
	inputQueueDelay = 300 * time.Millisecond
	// While bursts wait for the CPU, answers get a quarter of its time: each answerCost bytes of media earn one.
	// A burst counts as at least minBurstCost bytes.
	answerCost, minBurstCost = 6000, answerCost / 3
	maxAnswerCredit          = 256 * answerCost
	// Probes of one viewer within minProbeInterval have waited in a queue together, and share one answer.
	minProbeInterval = 10 * time.Millisecond
	// answerRate, in bit/s, is one Status of about 100 IP bytes per overdueProbeInterval.
	answerRate = 8 * 100 * float64(time.Second/overdueProbeInterval)
	// The answers to waiting viewers may take maxAnswerFraction of the capacity, which is a part of what the grants leave free.
	maxAnswerFraction = 0.05
)

// getExpiryTime returns when s ends for silence. Neither a pause nor a socket that drops feedback is the viewer's silence.
func (e *Engine) getExpiryTime(now time.Duration, s *session) time.Duration {
	expiryTime := max(s.getExpiryTime(), e.shared.Clock.GetListeningEndTime(now))
	if e.shared.IsBehind.Load() {
		expiryTime += silenceTimeout
	}
	return expiryTime
}

// isOverloaded expects a backlog after a pause, unless one step serves every session.
func (e *Engine) isOverloaded(now time.Duration) bool {
	return e.shared.IsBehind.Load() || len(e.sessions) > maxBurstsPerAdvance && now < e.shared.Clock.GetListeningEndTime(now)
}

// waitsBehindBacklog reports whether s waits for the edge's capacity behind overdue transfers, among so many that the answers
// to their probes would keep the backlog from clearing. In any other backlog viewers keep probing, and so notice the edge's death in time.
func (e *Engine) waitsBehindBacklog(now time.Duration, s *session) bool {
	if s.readyQueue == nil || len(e.ready) <= maxBurstsPerAdvance || e.starvation.isStarved() {
		return false
	}
	first := e.ready[0].session
	if !first.isConfirmed || first.priority >= now || e.shared.Pacer.GetSendTime() <= now-wakeTolerance {
		return false
	}
	// All engines share the pacer, so the same fraction of their sessions waits.
	load := e.shared.Ledger.GetLoad()
	waitingCount := len(e.ready) * load.TransportViewerCounts[admission.TransportUDP] / len(e.sessions)
	return float64(waitingCount)*answerRate > maxAnswerFraction*load.Capacity
}

// getInputDelay keeps an engine from repeating what a viewer has confirmed in feedback that is still unread.
func (e *Engine) getInputDelay(now time.Duration) time.Duration {
	if e.isOverloaded(now) {
		return inputQueueDelay
	}
	return 0
}

// answerProbe shows the viewer that the edge is alive. An overloaded engine does
// so with the session's due work if there is any, which costs no more than a Status.
func (e *Engine) answerProbe(now time.Duration, s *session) {
	if now < s.nextProbeTime {
		return
	}
	s.nextProbeTime = now + minProbeInterval
	if e.isOverloaded(now) && s.readyQueue != nil && e.shared.Pacer.GetSendTime() <= now {
		e.serveSession(now, s)
	} else if e.takeAnswer(now) {
		e.sendStatus(now, s)
	}
}

// takeAnswer reports whether the engine has time for a request that its sender will repeat.
func (e *Engine) takeAnswer(now time.Duration) bool {
	if e.answerCredit >= answerCost || e.GetDeadline() > now || !e.isOverloaded(now) {
		e.answerCredit = max(e.answerCredit-answerCost, 0)
		return true
	}
	e.shared.Counters.IgnoredRequests.Add(1)
	return false
}

// SetUtilization records the busy fraction of the edge's scarcest processor.
func (s *Shared) SetUtilization(utilization float64) {
	s.utilization.Store(math.Float64bits(utilization))
}

// GetUtilization returns the value of the latest SetUtilization.
func (s *Shared) GetUtilization() float64 { return math.Float64frombits(s.utilization.Load()) }
