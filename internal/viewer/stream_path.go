package viewer

import "time"

// TCP delivers a little at any loss, so on a stream path a lossy edge is seldom silent for long enough to fail. The viewer
// therefore polls while a segment is overdue, and adds up the times for which the stream is blocked. See journal/lossy-edge.md.
const (
	// overdueInterval, in thousandths of the target duration, is the time since the previous segment from which it polls.
	overdueInterval = 1100
	// minRetransmissionDelay tells a retransmission timeout from jitter.
	minRetransmissionDelay = 150 * time.Millisecond
	// maxBlockedDuration is as long as the silence after which an edge has failed on UDP.
	maxBlockedDuration = 850 * time.Millisecond
	// blockedMoveInterval separates such moves, which do not help if the viewer's own link is at fault.
	blockedMoveInterval = 10 * time.Second
)

// getOverdueTime returns from when the viewer checks whether its stream is blocked, or NoDeadline.
func (v *Viewer) getOverdueTime() time.Duration {
	p := &v.playhead
	isSourceLate := p.isAtEnd() || p.isWaitingForSource() && p.lateSequence == p.nextSequence
	if !v.isStreamPath || !p.live.isKnown() || isSourceLate || v.session.isOverloaded {
		return NoDeadline
	}
	return max(p.lastEventTime+p.live.scaleTargetDuration(overdueInterval), v.blockedMoveTime)
}

// recordStatusDelay precedes the update of statusTime, so that statuses which waited together count once.
func (s *session) recordStatusDelay(now, queueDelay time.Duration) {
	if s.unansweredProbeTime = NoDeadline; queueDelay >= minRetransmissionDelay {
		s.blockedDuration += min(queueDelay, now-s.statusTime)
	}
}

// detectBlockedStream marks the session for a move if the statuses, received or awaited, have been blocked for too long.
func (v *Viewer) detectBlockedStream(now time.Duration) {
	s := v.session
	pendingDelay := max(0, now-min(now, s.unansweredProbeTime)-v.roundTrip)
	if s.blockedDuration+pendingDelay >= maxBlockedDuration && now >= v.getOverdueTime() {
		s.isBlocked, s.move.startTime = true, now
		v.edgeLossTime, v.blockedMoveTime = now, now+blockedMoveInterval
	}
}

// cancelBlockedMove ends such a move after a refusal, and reports whether no other reason to move remains.
func (v *Viewer) cancelBlockedMove(now time.Duration) bool {
	if v.getEdgeState() != edgeAnswering || !v.session.isBlocked {
		return false
	}
	v.session.isBlocked = false
	return v.stayUnlessMoveIsNeeded(now)
}
