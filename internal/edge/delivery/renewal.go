package delivery

import (
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// openRenewal returns the ticket in sealed, and whether it renews the session with id, channel and subject.
func (e *Engine) openRenewal(sealed []byte, id wire.SessionID, channel, subject string) (ticket auth.Ticket, isValid bool) {
	if len(sealed) == 0 {
		return ticket, false
	}
	ticket, err := e.shared.Tickets.Load().Open(sealed)
	// Each token without a subject has an anonymous one of its own.
	isSameViewer := ticket.Subject == subject || auth.IsAnonymousSubject(ticket.Subject) && auth.IsAnonymousSubject(subject)
	return ticket, err == nil && ticket.Session == id && ticket.Channel == channel && isSameViewer
}
