package delivery

import (
	"bytes"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// No feedback confirms a wire.TicketUpdate, so it is repeated over most of the minute before a key may be retired.
const ticketUpdateCount, ticketUpdateInterval = 12, 4 * time.Second

// viewerTicket is the ticket with which a viewer fails over while no steering node answers.
type viewerTicket struct {
	sealed []byte
	// expiresAt, sessionEndTime and limits include renewals.
	expiresAt, sessionEndTime time.Time
	limits                    auth.Limits
	// keyID names the key of sealed, and is 0 if that is unknown.
	keyID uint32
	// updateTime is when the next of pendingUpdateCount copies is due.
	pendingUpdateCount uint8
	updateTime         time.Duration
}

// setLifetime follows ticket. If that seems old at wallTime, steering's clock may be behind and have overstated the token's lifetime, so the viewer is sent the edge's time.
func (t *viewerTicket) setLifetime(wallTime time.Time, ticket *auth.Ticket) {
	if !ticket.ExpiresAt.Equal(t.expiresAt) && wallTime.Sub(ticket.IssuedAt) > freshTicketAge {
		t.pendingUpdateCount, t.updateTime = ticketUpdateCount, minTime
	}
	t.expiresAt, t.sessionEndTime, t.limits = ticket.ExpiresAt, ticket.GetSessionEndTime(), ticket.Limits
}

// storeTicket keeps sealed, the encoding of ticket, if that has opened a session.
func (e *Engine) storeTicket(ticket *auth.Ticket, sealed []byte) {
	if s := e.sessions[ticket.Session]; s != nil {
		s.ticket.sealed = bytes.Clone(sealed)
		s.ticket.setLifetime(e.shared.getWallTime(s.attachTime), ticket)
		if keyIDs := e.shared.Tickets.Load().ListKeyIDs(); len(keyIDs) == 1 {
			s.ticket.keyID = keyIDs[0]
		}
	}
}

// updateTicket sends the viewer its ticket again after the sealing key has changed.
func (e *Engine) updateTicket(now time.Duration, s *session) {
	t := &s.ticket
	if cipher := e.shared.Tickets.Load(); t.keyID != cipher.ListKeyIDs()[0] {
		t.replaceKey(cipher, e.shared.getWallTime(s.attachTime))
	}
	if t.pendingUpdateCount > 0 && now >= t.updateTime {
		t.pendingUpdateCount, t.updateTime = t.pendingUpdateCount-1, now+ticketUpdateInterval
		e.sendControl(now, s, s.sealer.Seal(e.buffer[:0], s.id, &wire.TicketUpdate{Ticket: t.sealed, WallTime: e.shared.getWallTime(now).UnixMilli()}))
	}
}

func (t *viewerTicket) replaceKey(cipher *auth.TicketCipher, attachTime time.Time) {
	t.keyID = cipher.ListKeyIDs()[0]
	ticket, err := cipher.Open(t.sealed)
	if err != nil {
		return // The ticket's key has been revoked.
	}
	// The previous key may have leaked, so a forged ticket must not carry an unlimited lifetime over to the new one.
	getEarliest := func(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }
	ticket.IssuedAt, ticket.Limits = getEarliest(ticket.IssuedAt, attachTime), t.limits
	ticket.ExpiresAt, ticket.SessionExpiresAt = getEarliest(t.expiresAt, ticket.IssuedAt.Add(MaxTicketAge)), time.Time{}
	ticket.SessionExpiresAt = getEarliest(t.sessionEndTime, ticket.GetSessionEndTime())
	t.sealed, t.pendingUpdateCount = cipher.Seal(nil, &ticket), ticketUpdateCount
}
