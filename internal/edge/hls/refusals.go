package hls

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// refusalLifetime outlasts the Retry-After of a refusal, so that a player which keeps asking stays listed.
	refusalLifetime = 2*minRetryAfter + overdueMargin
	// refusalHoldDuration lets a refusal reach the edge of the player's manifest, and the next manifest reach the player.
	refusalHoldDuration = sweepInterval + moveRequestLifetime
)

// refusalPeriod is when a session was first and last refused.
type refusalPeriod struct{ firstTime, lastTime time.Time }

// redirectOrRefuse answers a viewer for which the edge has no room. One that a takeover has brought here, or an evicted one that is pinned, has no other way to another edge.
func (h *Handler) redirectOrRefuse(r *mediaRequest, ticket *auth.Ticket, mayRedirect bool) error {
	if mayRedirect && (h.isPlayingAndPinned(r, ticket) || h.dependsOnTakeover(r.Request, ticket)) && h.redirectRequest(r) {
		return nil
	}
	h.options.Edge.GetAudience().CountRefusal(h.options.Edge.GetTime(), ticket.Channel, wire.PlayerHLS)
	if time.Since(ticket.IssuedAt) > maxFirstCandidateTicketAge {
		h.options.Edge.GetAudience().CountDetachedPlayer(h.options.Edge.GetTime(), ticket)
	}
	if !h.isAdopted(r.Request) { // That request is on the pathway of the failed edge, and has waited for the takeover.
		h.holdRefusal(r.Context(), ticket)
	}
	return errFull
}

// isPlayingAndPinned reports whether r is from a pinned player that is past its join. The edge's previous process may have had the session.
func (h *Handler) isPlayingAndPinned(r *mediaRequest, ticket *auth.Ticket) bool {
	return r.player.IsPinned() && (h.sessions.getSession(newSessionKey(ticket)) != nil || time.Since(ticket.IssuedAt) > maxJoinTicketAge)
}

// recordRefusal remembers that the edge had no slot for the session with id. The caller holds t.mutex.
func (t *sessionTable) recordRefusal(id wire.SessionID, now time.Time) {
	if period, isKnown := t.refusalTimes[id]; isKnown || len(t.refusalTimes) < maxMoveCount {
		t.refusalTimes[id] = refusalPeriod{cmp.Or(period.firstTime, now), now}
	}
}

// getFirstRefusalTime returns the zero time if the session with id is not listed as refused.
func (t *sessionTable) getFirstRefusalTime(id wire.SessionID) time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.refusalTimes[id].firstTime
}

// holdRefusal delays the refusal of a playing viewer on the last pathway of its playlist. Such a player tries all variants within
// milliseconds and then stops for good, before its manifest can add an edge with room. A change of pathway cancels ctx.
func (h *Handler) holdRefusal(ctx context.Context, ticket *auth.Ticket) {
	listed := ticket.Candidates
	if len(listed) > 1 && listed[len(listed)-1] == h.options.ID && len(h.listWorkingCDNs().RankCDNs(ticket.Session)) == 0 && time.Since(ticket.IssuedAt) > maxJoinTicketAge {
		_ = wait.SleepUntil(ctx, h.sessions.getFirstRefusalTime(ticket.Session).Add(refusalHoldDuration)) // The refusal follows in either case.
	}
}

// listRefusals returns the sessions that were refused within refusalLifetime and have not been admitted since.
func (t *sessionTable) listRefusals(now time.Time) []wire.SessionID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusalTimes, func(_ wire.SessionID, period refusalPeriod) bool { return now.Sub(period.lastTime) > refusalLifetime })
	return slices.Collect(maps.Keys(t.refusalTimes))
}
