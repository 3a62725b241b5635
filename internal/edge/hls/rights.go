package hls

import (
	"net/http"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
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
