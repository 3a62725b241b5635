package viewer

import (
	"time"
)

// See journal/failover-detection.md for these values.
const (
	// silenceTimeout is how long an edge may be overdue before it is probed.
	silenceTimeout = 250 * time.Millisecond
	// maxSilence bounds the wait for an edge that announced a long pause, so that
	// its death is noticed in time to resume within 5 s.
	maxSilence = 2750 * time.Millisecond
	// probeInterval is stretched by an eighth of the round trip.
	probeInterval = 60 * time.Millisecond
	// streamProbeInterval lets TCP time out three times in a row before the edge has failed.
	streamProbeInterval = 175 * time.Millisecond
	// An edge that has said that it is overloaded gets these instead of silenceTimeout and probeInterval, and is polled after maxSilence.
	overloadedSilenceTimeout = time.Second
	overloadedProbeInterval  = 200 * time.Millisecond
	// A ticket is requested with probe number ticketProbeCount, and used when the
	// edge has left the probes before number failedProbeCount unanswered.
	ticketProbeCount = 5
	failedProbeCount = 10
	// failedProbeInterval separates the probes of a failed edge, until another one admits the viewer.
	failedProbeInterval = 500 * time.Millisecond
	// pollInterval separates requests for the live point while the lag limit may be near.
	pollInterval = 250 * time.Millisecond
	// resumeTimeout is the time in which a viewer that loses its edge is promised its next segment.
	resumeTimeout = 5 * time.Second
	// unreachableTimeout is how long a search may go without an edge or a refusal before it is reported.
	unreachableTimeout = time.Second
)

// getEdgeState allows for the few unanswered probes that loss or a slow link causes.
func (v *Viewer) getEdgeState() edgeState {
	switch {
	case v.session == nil:
		return edgeNone
	case v.session.probeCount < ticketProbeCount:
		return edgeAnswering
	case v.session.probeCount < failedProbeCount:
		return edgeSilent
	default:
		return edgeFailed
	}
}

// recordEdgeActivity notes a datagram from the edge, and cancels a failover that its silence began.
func (v *Viewer) recordEdgeActivity(now time.Duration) {
	wasAnswering := v.session.probeCount < ticketProbeCount
	if v.getEdgeState() == edgeFailed {
		v.session.unansweredProbeTime = NoDeadline // An edge that has recovered is not slow.
	}
	v.session.lastReceiveTime, v.session.probeCount = now, 0
	if !wasAnswering {
		v.applyTrigger(now, triggerStay)
	}
}

// getProbeTime returns when the edge is next probed if it stays silent.
func (v *Viewer) getProbeTime() time.Duration {
	switch s := v.session; {
	case s.probeCount >= failedProbeCount:
		return s.lastProbeTime + failedProbeInterval
	case s.isOverloaded && s.probeCount > 0:
		return s.lastProbeTime + overloadedProbeInterval
	case s.isOverloaded:
		return min(max(s.nextSendTime, s.lastReceiveTime+overloadedSilenceTimeout), s.lastReceiveTime+maxSilence)
	case s.probeCount > 0 && v.isStreamPath:
		return s.lastProbeTime + streamProbeInterval
	case s.probeCount > 0:
		return s.lastProbeTime + probeInterval + v.roundTrip/8
	case v.hasUnfinishedTransfer():
		return s.lastReceiveTime + silenceTimeout
	default:
		return min(max(s.nextSendTime, s.lastReceiveTime)+silenceTimeout, s.lastReceiveTime+maxSilence)
	}
}

// getPollTime returns when an answering edge is next asked for the live point.
func (v *Viewer) getPollTime() time.Duration {
	earliest := max(v.session.statusTime, v.session.lastProbeTime) + pollInterval
	if v.session.isOverloaded {
		earliest += maxSilence - pollInterval
	}
	return max(earliest, min(v.playhead.getPollStart(earliest), v.getOverdueTime()))
}

// probeSilentEdge counts probes instead of time, so that a viewer whose own
// process was suspended does not take its edge for failed.
func (v *Viewer) probeSilentEdge(now time.Duration) {
	v.sendFeedback(now, feedbackOptions{isProbe: true})
	v.session.probeCount++
	switch v.session.probeCount {
	case 1:
		v.edgeLossTime = now
	case ticketProbeCount:
		v.applyTrigger(now, triggerEdgeSilent)
	case failedProbeCount:
		v.handleEdgeLoss(now)
	}
}

// handleEdgeLoss proceeds to another edge without waiting for the session's.
func (v *Viewer) handleEdgeLoss(now time.Duration) {
	v.applyTrigger(now, triggerEdgeLost)
	if v.phase == phaseWaiting {
		v.reportRefusal(now)
	} else {
		v.search.unreachableTime = min(v.search.unreachableTime, now+unreachableTimeout)
	}
}
