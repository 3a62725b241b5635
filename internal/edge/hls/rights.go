package hls

import (
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// authorizeTicket returns the ticket with text if its holder may play from address. The error is that of getTicket, or a wire.Denial.
func (h *Handler) authorizeTicket(text string, address netip.Addr, now time.Time) (*openedTicket, error) {
	opened, err := h.getTicket(text, now)
	if err != nil {
		return nil, err
	}
	if clients := h.options.Edge.GetClientMap(); clients != nil && !clients.MayWatchChannel(opened.Channel, address) {
		return opened, wire.DenialCountry
	}
	if denial := h.options.Ledger.CheckRights(now, &opened.Ticket, address); denial != 0 {
		return opened, denial
	}
	return opened, nil
}

// inquireVerdict reports whether opened has exceeded its limit without this edge's knowledge.
// A verdict reaches only the edges that the ticket lists, and only their running processes.
func (h *Handler) inquireVerdict(opened *openedTicket, now time.Time) bool {
	wouldKnow := slices.Contains(opened.Candidates, h.options.ID) && opened.IssuedAt.After(h.startTime)
	if opened.MaxSessions == 0 || wouldKnow || now.Sub(opened.IssuedAt) <= sessioncount.MinOverlap || h.options.InquireVerdict == nil ||
		opened.wasInquired.Load() || h.sessions.getSession(newSessionKey(&opened.Ticket)) != nil {
		return false
	}
	h.options.InquireVerdict(&opened.Ticket)
	opened.wasInquired.Store(true)
	return h.options.Ledger.HasVerdict(opened.Subject, opened.Session)
}

// serveOutsider redirects a stock script player that has moved out of this edge's network, and refuses any other request.
// Its held steering manifest went to the previous address, and video.js changes its pathway only when it gets one.
// The browser player, which bypasses the browser's cache, would not notice a redirect, and joins again after the refusal.
func (h *Handler) serveOutsider(writer http.ResponseWriter, request *http.Request) {
	file, _, isValid := parseRequestFile(request)
	address, isStockScript := viewerhttp.GetRemoteAddress(request).Addr(), viewerhttp.IsFromScript(request) && request.Header.Get("Cache-Control") != "no-cache"
	if opened, err := h.authorizeTicket(request.PathValue("ticket"), address, time.Now()); isValid && err == nil && isStockScript {
		_, isRedirected := h.redirects.findRedirect(opened.Session)
		s := h.sessions.getSession(newSessionKey(&opened.Ticket))
		r := &mediaRequest{Request: request, writer: writer, ticket: opened, file: file, player: hlsformat.GetPlayer(&opened.Ticket, request.Header)}
		if (isRedirected || s != nil && s.getAddress() != address) && h.redirectRequest(r) {
			return
		}
	}
	h.writeError(writer, request, errOutsider)
}

// getAddress returns the address of the latest request that s has admitted.
func (s *session) getAddress() netip.Addr {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addressRecord.address
}

// openRequestTicket is authorizeTicket for a request that the mux has routed. The caller may modify the result.
func (h *Handler) openRequestTicket(request *http.Request) (auth.Ticket, error) {
	opened, err := h.authorizeTicket(request.PathValue("ticket"), viewerhttp.GetRemoteAddress(request).Addr(), time.Now())
	return opened.copyTicket(), err
}

// recordActivity counts a request for a segment of video or audio toward the subject's session limit.
func (s *session) recordActivity(targetDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.options.Ledger.RecordActivity(s.options.Edge.GetTime(), s.admission, targetDuration)
}

// getDenial returns the denial with which the ledger has ended the session of r, or 0.
func (r *mediaRequest) getDenial() wire.Denial {
	if r.session == nil {
		return 0
	}
	r.session.mutex.Lock()
	defer r.session.mutex.Unlock()
	return r.session.admission.GetEviction().GetDenial()
}
