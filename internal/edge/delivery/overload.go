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
	inputQueueDelay = time.Second
	// Probes of one viewer within minProbeInterval have waited in a queue together, and share one answer.
	minProbeInterval = 10 * time.Millisecond
	// answerRate, in bit/s, is one Status of about 100 IP bytes per overdueProbeInterval.
	answerRate = 8 * 100 * float64(time.Second/overdueProbeInterval)
	// The answers to waiting viewers may take maxAnswerFraction of the capacity, which is a part of what the grants leave free.
	maxAnswerFraction = 0.05
	// Attach requests wait in a queue of their own. Beside maxBurstsPerAdvance bursts, busyAttachQuota of them take about a tenth of the time.
	busyAttachQuota = maxBurstsPerAdvance / 8
	// AttachQueueDivisor makes that queue shorter than the one for feedback. The answer to an outdated request only causes more requests.
	AttachQueueDivisor = 4
	// MaxAttachQuota is the highest result of GetAttachQuota.
	MaxAttachQuota = 64
)

// GetAttachQuota returns how many attach requests the caller may pass before the next Advance. hasInput says that datagrams of sessions are waiting.
func (e *Engine) GetAttachQuota(now time.Duration, hasInput bool) int {
	if hasInput || e.GetDeadline() <= now {
		return busyAttachQuota
	}
	return MaxAttachQuota
}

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

// answerProbe shows the viewer that the edge is alive. An overloaded engine does so with the session's due work if there is any,
// which costs no more than a Status, and ignores a probe that may have waited in the socket since before its last message.
func (e *Engine) answerProbe(now time.Duration, s *session) {
	isOverloaded := e.isOverloaded(now)
	if isOverloaded && now < max(s.probeAnswerTime, s.lastBurstTime)+inputQueueDelay {
		e.shared.Counters.IgnoredRequests.Add(1)
		return
	}
	if now < s.probeAnswerTime+minProbeInterval {
		return
	}
	s.probeAnswerTime = now
	if isOverloaded && s.readyQueue != nil && e.shared.Pacer.GetSendTime() <= now {
		e.serveSession(now, s)
	} else {
		e.sendStatus(now, s)
	}
}

// SetUtilization records the busy fraction of the edge's scarcest processor.
func (s *Shared) SetUtilization(utilization float64) {
	s.utilization.Store(math.Float64bits(utilization))
}

// GetUtilization returns the value of the latest SetUtilization.
func (s *Shared) GetUtilization() float64 { return math.Float64frombits(s.utilization.Load()) }
