package viewer

import "time"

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

// trigger is an input of the phase machine.
type trigger uint8

const (
	triggerStart      trigger = iota // the application asks for playback
	triggerStop                      // it stops playback, or an error is final
	triggerMove                      // a working session must be replaced
	triggerStay                      // the reason to replace the session has gone
	triggerEdgeSilent                // the edge has missed ticketMissCount probes
	triggerEdgeLost                  // it has missed failedMissCount, or has ended the session
	triggerTicket                    // the viewer has a ticket
	triggerRefusal                   // the attempt has failed, and the next must wait
	triggerRetry                     // the next attempt is due
	triggerAdmission                 // an edge has admitted the viewer
)

// getNextPhase is the transition function. A trigger that does not apply to the phase leaves it unchanged.
// isEdgeInDoubt says that the edge has missed some probes, but has not failed yet.
func getNextPhase(current phase, input trigger, isEdgeInDoubt bool) phase {
	switch {
	case input == triggerStart:
		return phaseJoining
	case input == triggerStop, current == phaseStopped:
		return phaseStopped
	case input == triggerStay, input == triggerAdmission:
		return phaseStreaming
	case input == triggerRefusal:
		return phaseWaiting
	case input == triggerTicket && isEdgeInDoubt:
		return phaseHolding
	case input == triggerTicket, input == triggerEdgeLost && current == phaseHolding:
		return phaseAttaching
	case input == triggerRetry, current == phaseStreaming, input == triggerEdgeSilent && current == phaseWaiting:
		return phaseJoining
	default:
		return current
	}
}

// applyTrigger is the only function that changes the phase. It releases what the
// new phase does not use, and takes that phase's first step.
func (v *Viewer) applyTrigger(now time.Duration, input trigger) {
	next := getNextPhase(v.phase, input, v.session != nil && v.needsFailover() && !v.hasEdgeFailed())
	if next == v.phase {
		return
	}
	v.phase = next
	if next != phaseHolding && next != phaseAttaching {
		v.releaseAttempt()
	}
	switch next {
	case phaseStopped, phaseStreaming:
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
		return min(v.attempt.timer.dueTime, v.attempt.hedgeTime, v.attempt.padding.getDeadline())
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
	case v.phase == phaseJoining:
		v.continueJoin(now)
	case v.phase == phaseAttaching:
		v.continueAttach(now)
	default:
		v.applyTrigger(now, triggerRetry)
	}
}
