package hls

import (
	"net/http"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// adoptionLoadFraction of its limits leaves an edge room for the requests that it cannot redirect.
const adoptionLoadFraction = 0.95

// lacksRoomForAdopted reports whether a viewer that a takeover has brought here should be redirected. The takeover divides
// viewers by a hash of their IP address, so one edge can get more than its share, and no steering manifest moves them on.
func (h *Handler) lacksRoomForAdopted(request *http.Request, ticket *auth.Ticket) bool {
	if !h.isAdopted(request) {
		return false
	}
	if h.redirects.hasRedirectFor(ticket.Session, request) {
		return true
	}
	s, load := h.sessions.getSession(newSessionKey(ticket)), h.options.Ledger.GetLoad()
	return (s == nil || !s.hasSlot()) && max(float64(load.ViewerCount)/float64(load.MaxViewers), load.Floor/load.FloorCapacity) >= adoptionLoadFraction
}

// dependsOnTakeover reports whether a takeover, or the return after one, may have brought a playing viewer here. Its URL stays the same in both.
func (h *Handler) dependsOnTakeover(request *http.Request, ticket *auth.Ticket) bool {
	return h.isAdopted(request) || h.redirects.hasRedirectFor(ticket.Session, request) ||
		h.options.IsReturning != nil && h.options.IsReturning() && time.Since(ticket.IssuedAt) > maxJoinTicketAge
}

// redirectsToSameHost reports whether host is the adopted address at which r has arrived. The last poll of its edge can still show room.
func (h *Handler) redirectsToSameHost(r *manifestRequest, host string) bool {
	return r.isRedirect && h.isAdopted(r.Request) && strings.EqualFold(strings.TrimSuffix(host, ":443"), strings.TrimSuffix(r.Host, ":443"))
}

func (h *Handler) isAdopted(request *http.Request) bool {
	return h.options.IsAdopted != nil && h.options.IsAdopted(request)
}

func (h *Handler) isHandingOver() bool {
	return h.options.IsHandingOver != nil && h.options.IsHandingOver()
}

// CompleteHandover ends the sessions, whose viewers now reach other edges.
func (h *Handler) CompleteHandover() { h.sessions.closeAllSessions() }
