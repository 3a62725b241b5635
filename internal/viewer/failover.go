package viewer

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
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

func (c *connection) hasFailed() bool { return c.probeCount >= failedProbeCount }

// hasAnsweringEdge allows for the few unanswered probes that loss or a slow link causes.
func (v *Viewer) hasAnsweringEdge() bool {
	return v.active != nil && v.active.probeCount < ticketProbeCount
}

// markHeard records a datagram from the active edge, and cancels a failover that its silence began.
func (v *Viewer) markHeard(now time.Duration) {
	active := v.active
	active.lastHeard = now
	if active.probeCount == 0 {
		return
	}
	if active.probeCount >= ticketProbeCount {
		v.holdSkips(now)
		v.endSearch()
	}
	active.probeCount = 0
}

// holdSkips lets the active edge deliver the next segment before the lag limit applies again.
// From resumeTimeout after edgeLossTime that promise is void, and only the lag limit remains.
func (v *Viewer) holdSkips(now time.Duration) {
	v.active.skipHoldTime = min(now+v.player.live.targetDuration, v.edgeLossTime+resumeTimeout)
}

// getProbeTime returns when the active edge is next probed if it stays silent.
func (v *Viewer) getProbeTime() time.Duration {
	active := v.active
	switch {
	case active.hasFailed():
		return active.lastProbe + failedProbeInterval
	case active.probeCount > 0 && v.isStreamPath:
		return active.lastProbe + streamProbeInterval
	case active.probeCount > 0:
		return active.lastProbe + probeInterval + v.roundTrip/8
	case active.hasUnfinishedTransfer():
		return active.lastHeard + silenceTimeout
	default:
		return min(max(active.nextSendTime, active.lastHeard)+silenceTimeout, active.lastHeard+maxSilence)
	}
}

// getPollTime returns when an answering edge is next asked for the live point.
func (v *Viewer) getPollTime() time.Duration {
	earliest := max(v.active.statusTime, v.active.lastProbe) + pollInterval
	return max(earliest, v.player.getPollStart(earliest))
}

// probeSilentEdge counts probes instead of time, so that a viewer whose own
// process was suspended does not blame its edge.
func (v *Viewer) probeSilentEdge(now time.Duration) {
	v.sendFeedback(now, feedbackOptions{isProbe: true})
	v.active.probeCount++
	switch v.active.probeCount {
	case 1:
		v.edgeLossTime = now
	case ticketProbeCount:
		if v.join == nil && v.pending == nil {
			v.startJoin(now)
		}
	case failedProbeCount:
		v.searchNow(now)
	}
}

// searchNow proceeds to another edge without waiting for the active one.
func (v *Viewer) searchNow(now time.Duration) {
	switch {
	case v.pending != nil:
		v.pending.isHeld = false
		v.continueAttach(now)
	case v.join != nil:
	case v.search.retryTime > now && v.search.retryTime != NoDeadline:
		v.reportRefusal(now)
		return
	default:
		v.startJoin(now)
	}
	if v.join != nil || v.pending != nil {
		v.search.unreachableTime = min(v.search.unreachableTime, now+unreachableTimeout)
	}
}

// needsNewSession reports whether the edge asks for a move, or serves a live viewer as a replay.
func (v *Viewer) needsNewSession() bool {
	return v.active.isMoveRequested || v.active.isReplay && !v.player.isReplay
}

// checkMove starts the search for a new session, if one is needed. It prefers the pause
// between two transfers, because the new edge cannot continue one.
func (v *Viewer) checkMove(now time.Duration) {
	if !v.hasAnsweringEdge() {
		return // A failover brings a new session.
	}
	if active := v.active; v.needsNewSession() && !v.isSearching() && (now >= active.moveTime || !active.hasUnfinishedTransfer()) {
		v.startJoin(now)
	}
}

// reuseTicket turns to the other candidates of the failed edge's ticket, for when
// no steering node answers. It reports whether there are any.
func (v *Viewer) reuseTicket(now time.Duration) bool {
	failed := v.active
	if failed == nil || !failed.hasFailed() {
		return false
	}
	spare := failed.ticket
	spare.candidates = slices.DeleteFunc(slices.Clone(spare.candidates), func(c wire.Candidate) bool { return c.ID == failed.edge.ID })
	if len(spare.candidates) == 0 {
		return false
	}
	failed.releaseBuffers(v.host)
	v.endJoin()
	v.active, v.pending = nil, newConnection(failed.id, spare)
	v.continueAttach(now)
	return true
}
