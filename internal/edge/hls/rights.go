package hls

import (
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// openRequestTicket returns the ticket in the path of request. The error is that of openTicket, or a wire.Denial.
func (h *Handler) openRequestTicket(request *http.Request) (auth.Ticket, error) {
	ticket, err := h.openTicket(request.PathValue("ticket"))
	if err != nil {
		return ticket, err
	}
	address := viewerhttp.GetRemoteAddress(request).Addr()
	if clients := h.options.Edge.GetClientMap(); clients != nil && !clients.MayWatchChannel(ticket.Channel, address) {
		return ticket, wire.DenialCountry
	}
	if denial := h.options.Ledger.CheckRights(time.Now(), &ticket, address); denial != 0 {
		return ticket, denial
	}
	return ticket, nil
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
