package viewer

import "time"

// An edge that lacks CPU time, or whose TCP stream loses packets, still sends a little, and so is never silent for long enough
// to fail. The viewer therefore polls while a segment is overdue, and adds up the delays of the answers. See journal/slow-edge.md.
const (
	// A segment is overdue one target duration and overdueDelay after the previous one. A busy edge may
	// use most of that delay. A stream has streamOverdueDelay, which leaves time for the handshakes of a move.
	overdueDelay, streamOverdueDelay = 1100 * time.Millisecond, 200 * time.Millisecond
	// From criticalDelay, the last moment for a move within resumeTimeout, one late answer is enough.
	criticalDelay = 2200 * time.Millisecond
	// minAnswerDelay is above a link's jitter, and below TCP's retransmission timeout.
	minAnswerDelay = 100 * time.Millisecond
	// maxTotalAnswerDelay is as long as the silence after which an edge has failed on UDP.
	maxTotalAnswerDelay = 850 * time.Millisecond
	// slowMoveInterval separates such moves, which do not help if the viewer's own link is at fault.
	slowMoveInterval = 10 * time.Second
)

// isSourceLate reports whether the edge has said that it lacks the next segment.
func (p *playhead) isSourceLate() bool {
	return p.isAtEnd() || p.isWaitingForSource() && p.lateSequence == p.nextSequence
}

// getOverdueTime returns from when the viewer checks whether its edge is slow, or NoDeadline. An overloaded edge sheds load by itself.
func (v *Viewer) getOverdueTime() time.Duration {
	p, delay := &v.playhead, overdueDelay
	if !p.live.isKnown() || p.isSourceLate() || p.isPaused() || v.session.isOverloaded {
		return NoDeadline
	}
	if v.isStreamPath {
		delay = streamOverdueDelay
	}
	return max(v.session.segmentTime+p.live.targetDuration+delay, v.slowMoveTime)
}

// recordAnswerDelay precedes the update of statusTime, so that statuses which waited together count once.
func (v *Viewer) recordAnswerDelay(now, queueDelay time.Duration) {
	s := v.session
	// Datagrams queue on the viewer's own link, but in a stream they also wait for the edge's retransmissions.
	delay := v.measurePendingDelay(now) - queueDelay
	if v.isStreamPath {
		delay = max(delay+queueDelay, min(queueDelay, now-s.statusTime))
	}
	switch s.unansweredProbeTime = NoDeadline; {
	case v.playhead.isSourceLate():
		s.totalAnswerDelay, s.segmentTime = 0, now
	case s.isOverloaded:
		s.totalAnswerDelay = 0
	case delay >= minAnswerDelay:
		s.totalAnswerDelay += delay
	}
}

// recordSymbolAsAnswer keeps a lost poll from passing for a late answer while the edge fills the viewer's link. A stream loses nothing.
func (v *Viewer) recordSymbolAsAnswer(now time.Duration) {
	if !v.isStreamPath && v.session.unansweredProbeTime != NoDeadline {
		v.recordAnswerDelay(now, 0)
	}
}

// measurePendingDelay returns the time by which the answer to a probe or poll is late at now.
func (v *Viewer) measurePendingDelay(now time.Duration) time.Duration {
	return max(0, now-min(now, v.session.unansweredProbeTime)-v.roundTrip)
}

// detectSlowEdge marks the session for a move if a segment is overdue, and the answers have been late for too long.
func (v *Viewer) detectSlowEdge(now time.Duration) {
	s, limit := v.session, maxTotalAnswerDelay
	// A datagram transfer that takes this long usually has a link that has slowed, and one late answer is then a burst of loss.
	mayBeOwnLink := !v.isStreamPath && v.hasUnfinishedTransfer()
	if now-s.segmentTime >= v.playhead.live.targetDuration+criticalDelay && !v.playhead.isWaitingForSource() && !mayBeOwnLink {
		limit = minAnswerDelay
	}
	if s.totalAnswerDelay+v.measurePendingDelay(now) >= limit && v.getEdgeState() == edgeAnswering && now >= v.getOverdueTime() {
		s.isSlow, s.move.startTime = true, now
		v.edgeLossTime, v.slowMoveTime = now, now+slowMoveInterval
	}
}

// recordSegmentArrival starts the measurement for the next segment, and ends a move that this one has made needless.
func (v *Viewer) recordSegmentArrival(now time.Duration) {
	v.session.segmentTime, v.session.totalAnswerDelay, v.session.unansweredProbeTime = now, 0, NoDeadline
	if v.cancelSlowMove(now) {
		v.slowMoveTime = now
	}
}

// cancelSlowMove ends such a move, and reports whether no other reason to move remains.
func (v *Viewer) cancelSlowMove(now time.Duration) bool {
	if v.getEdgeState() != edgeAnswering || !v.session.isSlow {
		return false
	}
	v.session.isSlow = false
	return v.stayUnlessMoveIsNeeded(now)
}
