package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// minOutageDuration without an answer from any steering node or edge is a fault of the viewer's own link. The search begins
// about 500 ms after the edge's last message, and with segments of 1 s the edge ends the session after 4 s.
const minOutageDuration = 3 * time.Second

// returnAfterOutage follows each answer to a search. If that is the first after an outage, the viewer's edge has probably just
// ended the session. The viewer then asks that edge for a new one before it reports it as failed, and the result is true.
func (v *Viewer) returnAfterOutage(now time.Duration) bool {
	s, isFirst := v.session, !v.search.hasAnswer
	if v.search.hasAnswer = true; !isFirst || s == nil || v.isEdgeAnswering() || now-v.search.startTime < minOutageDuration {
		return false
	}
	v.sendClose(now)
	v.releaseAttempt()
	v.session, v.search.closed, v.search.reason = nil, s, wire.ReasonFailover
	// The unanswered attempts say nothing of their edges.
	v.search.excluded, v.search.failureCount, v.search.unansweredCount = nil, 0, 0
	return v.reopenSession(now)
}

// restoreFailedSession undoes returnAfterOutage if the edge has not answered, because the session's ticket is the only way to the
// other edges while steering is down.
func (v *Viewer) restoreFailedSession() {
	if closed := v.attempt.closed; closed != nil && v.search.reason == wire.ReasonFailover {
		v.session, closed.missCount = closed, failedMissCount
	}
}
