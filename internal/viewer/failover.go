package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A viewer leaves an edge that misses failedMissCount probes without progress between them, the last ones after steering has answered
// through the same link. That covers an edge that is dead, lacks CPU time or has a lossy TCP stream. See journal/who-moves.md.
const (
	// silenceTimeout is how long an edge may be overdue before it is probed. It also separates the polls of an edge that answers.
	silenceTimeout = 250 * time.Millisecond
	// maxSilence bounds the wait for an edge that announced a long pause, so that its death is noticed in time.
	maxSilence = 2750 * time.Millisecond
	// A probe is missed, and repeated, for each probeInterval by which its answer is late.
	probeInterval = 60 * time.Millisecond
	// overloadFactor stretches silenceTimeout and probeInterval for an edge that may answer late.
	overloadFactor = 3
	// A ticket is requested at ticketMissCount, so that it is ready at failedMissCount. At least confirmingMissCount misses follow it.
	ticketMissCount, failedMissCount, confirmingMissCount = 4, 9, 3
	// overdueTimeout is how long after session.dueTime an edge that has missed a probe may say that it is late.
	overdueTimeout = time.Second
	// failedProbeInterval separates the probes of a failed edge, until another one admits the viewer.
	failedProbeInterval = 500 * time.Millisecond
	// lateAnswerHold follows a move for late answers. If the new edge's are late too, the viewer's own link is at fault.
	lateAnswerHold = 10 * time.Second
	// minReliablePathSilence covers the backoff of TCP after an outage that has ended too early to delay steering's answer.
	minReliablePathSilence = 1400 * time.Millisecond
	// maxRetransmissionWait covers the backoff of TCP after an outage of up to about 4 s.
	maxRetransmissionWait = 2 * time.Second
	// resumeTimeout is the time in which a viewer that loses its edge is promised its next segment.
	resumeTimeout = 5 * time.Second
	// minUnreachableTimeout is how long a search may go without an edge or a refusal before it is reported.
	minUnreachableTimeout = time.Second
)

// isEdgeAnswering reports whether the viewer hears from its edge, however late.
func (v *Viewer) isEdgeAnswering() bool {
	return v.session != nil && v.session.silentMissCount < ticketMissCount
}

// needsFailover reports whether the viewer has no edge, or one that is failing.
func (v *Viewer) needsFailover() bool {
	return v.session == nil || v.session.missCount >= ticketMissCount
}

// hasEdgeFailed reports whether the viewer still has a session, but no longer waits for its edge.
func (v *Viewer) hasEdgeFailed() bool {
	return v.session != nil && v.session.missCount >= failedMissCount
}

func (s *session) mayAnswerLate() bool {
	return s.isOverloaded || s.lastReceiveTime < s.lateAnswerHoldTime
}

// recordAnswer notes a status, which answers every probe so far. A prompt one is progress, unless the edge says that it is late with a saved segment.
func (v *Viewer) recordAnswer(now time.Duration, status *wire.Status) {
	s, isSourceLate := v.session, v.playhead.nextSequence > status.NewestSequence
	isEdgeLate := status.Late && !isSourceLate
	isPrompt := s.missCount == 0 || s.unansweredProbeTime == s.lastProbeTime
	// An overloaded edge sheds load by itself.
	isExcused := v.playhead.isPaused() || s.mayAnswerLate()
	if isExcused || isSourceLate || isPrompt && now <= s.dueTime {
		s.dueTime = max(s.dueTime, s.nextSendTime)
	}
	switch s.silentMissCount = 0; {
	case isExcused, isPrompt && !isEdgeLate, v.isTicketReused(), now < s.linkRecoveryTime: // If steering was silent too, the link was at fault.
		v.recordProgress(now)
	case isEdgeLate && s.missCount > 0 && now >= s.dueTime+overdueTimeout: // The probes stay unanswered.
	default:
		s.unansweredProbeTime = NoDeadline
	}
}

// recordProgress clears the edge's misses, and cancels a failover that they began.
func (v *Viewer) recordProgress(now time.Duration) {
	v.endSilence(now)
	if v.needsFailover() {
		v.setPhase(now, phaseStreaming)
	}
	v.session.missCount, v.session.silentMissCount, v.session.unansweredProbeTime = 0, 0, NoDeadline
}

// endSilence precedes the end of the session's misses. TCP has its own backoff.
func (v *Viewer) endSilence(now time.Duration) {
	if !v.isReliablePath {
		v.retries.recordSilence(now, v.session.missCount)
	}
}

// detectLinkOutage follows an answer of steering, on a stream only the home region's, and reports whether it is late. The viewer's own link has then been down.
// TCP has doubled its timeout meanwhile, so a stream to the edge can stay silent for as long again, in which it misses no probe.
// With datagrams, the probes so far say nothing about a silent edge, so any answer to the confirming ones is progress.
func (v *Viewer) detectLinkOutage(now time.Duration) bool {
	s := v.session
	if s == nil || !v.needsFailover() || v.search.wasRefused || now-v.attempt.startTime < v.roundTrip+silenceTimeout {
		return false
	}
	switch {
	case v.isReliablePath && s.retransmissionTime < v.edgeLossTime:
		s.retransmissionTime = now + min(now-v.edgeLossTime+2*silenceTimeout, maxRetransmissionWait)
	case !v.isReliablePath && !v.isEdgeAnswering():
		s.linkRecoveryTime = now + confirmingMissCount*probeInterval + v.roundTrip
	}
	return true
}

// getProbeTime returns when the edge is next probed.
func (v *Viewer) getProbeTime() time.Duration {
	s, timeout, interval := v.session, silenceTimeout, probeInterval
	if s.mayAnswerLate() {
		timeout, interval = overloadFactor*timeout, overloadFactor*interval
	} else if v.isReliablePath && !v.isEdgeAnswering() {
		interval *= 2 // TCP doubles its retransmission timeout.
	}
	interval = max(interval, v.getRepetitionTime(s.lastProbeTime)-s.lastProbeTime)
	switch {
	case v.hasEdgeFailed():
		return s.lastProbeTime + max(interval, failedProbeInterval)
	case v.isReliablePath && s.silentMissCount >= ticketMissCount && s.missCount == failedMissCount-1 && s.unansweredProbeTime != NoDeadline:
		return max(s.unansweredProbeTime+minReliablePathSilence, max(s.lastProbeTime, s.retransmissionTime)+interval)
	case s.unansweredProbeTime != NoDeadline:
		return max(s.unansweredProbeTime+v.roundTrip, s.lastProbeTime, s.retransmissionTime) + interval
	}
	probeTime := s.lastReceiveTime + timeout
	if s.isOverloaded || !v.hasUnfinishedTransfer() {
		probeTime = min(max(probeTime, s.nextSendTime+silenceTimeout), s.lastReceiveTime+maxSilence)
	}
	if s.isOverloaded {
		return probeTime
	}
	earliest := max(s.statusTime, s.lastProbeTime) + silenceTimeout
	if s.missCount > 0 {
		return earliest
	}
	return min(probeTime, max(earliest, min(v.playhead.getPollStart(earliest), s.dueTime+silenceTimeout)))
}

// probeEdge counts probes instead of time, so that a viewer whose own process was suspended does not take its edge for failed.
func (v *Viewer) probeEdge(now time.Duration) {
	s := v.session
	isMissed := s.unansweredProbeTime != NoDeadline
	if v.sendFeedback(now, feedbackOptions{isProbe: true}); isMissed {
		s.silentMissCount++
		v.countMiss(now)
	}
}

func (v *Viewer) countMiss(now time.Duration) {
	switch v.session.missCount++; v.session.missCount {
	case 1:
		v.edgeLossTime = now
	case ticketMissCount:
		if v.phase == phaseStreaming || v.phase == phaseWaiting {
			v.setPhase(now, phaseJoining)
		}
	case failedMissCount:
		v.handleEdgeLoss(now)
	}
}

// probeFailedEdge precedes each request until steering has answered. If the viewer's own link was at fault, its edge therefore answers first.
func (v *Viewer) probeFailedEdge(now time.Duration) {
	if v.hasEdgeFailed() && now > v.session.lastProbeTime {
		v.sendFeedback(now, feedbackOptions{isProbe: true})
	}
}

// handleEdgeLoss proceeds to another edge without waiting for the session's.
func (v *Viewer) handleEdgeLoss(now time.Duration) {
	switch v.phase {
	case phaseWaiting:
		v.reportRefusal(now)
		return
	case phaseStreaming:
		v.setPhase(now, phaseJoining)
	case phaseHolding:
		v.setPhase(now, phaseAttaching)
	default:
	}
	v.search.unreachableTime = min(v.search.unreachableTime, now+v.getUnreachableTimeout())
}

// getUnreachableTimeout leaves time on a long path for the answer of a second steering node.
func (v *Viewer) getUnreachableTimeout() time.Duration {
	return max(minUnreachableTimeout, v.getJoinHedgeDelay()+2*v.roundTrip)
}
