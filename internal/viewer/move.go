package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// rebalanceInterval is the least time between two moves that a viewer makes only for its own gain.
	rebalanceInterval = 30 * time.Second
	// minRebalanceBuffer, in segment durations, covers the wait for the next segment and a cold cache at the new edge.
	minRebalanceBuffer = 1.25
)

// moveRequest is what a working edge has asked of the viewer.
type moveRequest struct {
	// startTime is when the move starts even if a transfer is unfinished, or when a rebalancing move is abandoned.
	startTime time.Duration
	// isLeaving lasts while the edge asks for it, and isRebalance for one attempt.
	isLeaving, isRebalance bool
	// bitrate is that of the Announcement that has asked for the rebalancing move.
	bitrate int64
}

func (v *Viewer) observeMoveRequest(now time.Duration, status *wire.Status) {
	move := &v.session.move
	switch {
	case status.Move != move.isLeaving:
		*move = moveRequest{startTime: now + status.TargetDuration/2, isLeaving: status.Move}
		v.edgeLossTime = now
		if _, isNeeded := v.getMoveReason(); !isNeeded && !v.needsFailover() {
			v.setPhase(now, phaseStreaming)
		}
	case status.Rebalance && v.phase == phaseStreaming && !move.isLeaving && !move.isRebalance && now >= v.rebalanceTime:
		move.startTime, move.isRebalance = now+status.TargetDuration, true
	}
}

// observeBitrate drops a rebalancing move if the edge raises the rendition before the viewer has left. It asks again if a move still gains something.
func (v *Viewer) observeBitrate(now time.Duration, announcement *wire.Announcement) {
	switch move := &v.session.move; {
	case announcement.Status.Rebalance:
		move.bitrate = announcement.Bitrate
	case !move.isRebalance || announcement.Bitrate <= max(move.bitrate, v.playhead.bitrate):
	case v.attempt == nil || !v.cancelRebalance(now):
		move.isRebalance = false
	}
}

// getMoveReason returns why the session must be replaced, and whether it must.
func (v *Viewer) getMoveReason() (wire.JoinReason, bool) {
	switch s := v.session; {
	case s.move.isLeaving:
		return wire.ReasonLeave, true
	case s.isReplay && !v.config.IsReplay():
		return wire.ReasonJoin, true
	default:
		return wire.ReasonRebalance, s.move.isRebalance
	}
}

// cancelRebalance ends an attempt to reach a better edge at its first setback, and reports whether the attempt was one.
func (v *Viewer) cancelRebalance(now time.Duration) bool {
	if v.attempt.reason != wire.ReasonRebalance || v.needsFailover() {
		return false
	}
	v.session.move.isRebalance = false
	v.setPhase(now, phaseStreaming)
	return true
}

// checkMove starts the search for a new session, if one is needed. It prefers the pause
// between two transfers, in which the two edges send nothing twice.
func (v *Viewer) checkMove(now time.Duration) {
	if v.phase != phaseStreaming {
		return
	}
	reason, isNeeded := v.getMoveReason()
	isDue, isPause := now >= v.session.move.startTime, !v.hasUnfinishedTransfer()
	switch {
	case !isNeeded || !isDue && !isPause:
	case reason != wire.ReasonRebalance, isPause && v.playhead.getBufferedDuration(now).Seconds() >= minRebalanceBuffer*v.playhead.live.targetDuration.Seconds():
		v.setPhase(now, phaseJoining)
	case isDue:
		v.session.move.isRebalance = false // The move is optional, so it may not risk a stall.
	}
}
