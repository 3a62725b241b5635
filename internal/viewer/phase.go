package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// phase is the state of the viewer's search for an edge. A session that it already has continues in every phase but phaseStopped.
type phase uint8

const (
	// phaseStopped precedes Start, and follows Stop and a failure.
	phaseStopped phase = iota
	// phaseStreaming: an edge serves the viewer, which looks for no other.
	phaseStreaming
	// phaseJoining: a request for a ticket has no answer yet.
	phaseJoining
	// phaseHolding: the viewer has a ticket, and uses it if its silent edge fails the remaining probes.
	phaseHolding
	// phaseAttaching: the edges of a ticket are being asked for a session.
	phaseAttaching
	// phaseWaiting: the next request for a ticket is due at search.retryTime.
	phaseWaiting
)

// setPhase is the only function that changes the phase. It releases what the
// new phase does not use, and takes that phase's first step.
func (v *Viewer) setPhase(now time.Duration, next phase) {
	if next == v.phase {
		return
	}
	if v.phase == phaseStopped || v.phase == phaseStreaming {
		v.search.startTime = now
	}
	v.phase = next
	if next != phaseHolding && next != phaseAttaching {
		v.releaseAttempt()
	}
	switch next {
	case phaseStopped, phaseStreaming:
		if closed := v.search.closed; closed != nil {
			v.host.ReleaseSessionID(closed.id)
		}
		v.search = search{region: max(0, v.homeRegion), unreachableTime: NoDeadline}
	case phaseJoining:
		v.startJoin(now)
	case phaseAttaching:
		v.continueAttach(now)
	case phaseHolding, phaseWaiting:
	}
}

// getPhaseDeadline returns when the phase's own timer is due.
func (v *Viewer) getPhaseDeadline() time.Duration {
	switch v.phase {
	case phaseJoining:
		return min(v.attempt.timer.dueTime, v.attempt.hedgeTime, v.attempt.padding.getDeadline(), v.attempt.denialTime)
	case phaseAttaching:
		return min(v.attempt.timer.dueTime, v.attempt.hedgeTime)
	case phaseWaiting:
		return v.search.retryTime
	default:
		return NoDeadline
	}
}

func (v *Viewer) runPhaseTimer(now time.Duration) {
	switch {
	case now < v.getPhaseDeadline():
	case v.phase == phaseJoining && now >= v.attempt.denialTime:
		v.handleDenial(now, wire.JoinInvalidToken)
	case v.phase == phaseJoining:
		v.continueJoin(now)
	case v.phase == phaseAttaching:
		v.continueAttach(now)
	default:
		v.setPhase(now, phaseJoining)
	}
}
