package hls

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// A ticketCache is replaced after ticketCacheLifetime, or when it holds maxTicketCacheSize bytes. A ticket takes about openedTicketSize.
const ticketCacheLifetime, maxTicketCacheSize, openedTicketSize = time.Minute, 64 << 20, 1 << 10

// openedTicket is an authentic ticket. Only its atomic fields change.
type openedTicket struct {
	text string
	// The ticket has not expired at checkedTime. That has no monotonic reading, because tickets expire by the wall clock.
	checkedTime time.Time
	// session has last been admitted for the ticket, and may have ended since.
	session  atomic.Pointer[session]
	manifest atomic.Pointer[cachedManifest]
	// wasInquired is set once inquireVerdict has asked other edges.
	wasInquired atomic.Bool
	auth.Ticket
}

// ticketCache holds tickets that cipher opens. A change of keys replaces it.
type ticketCache struct {
	cipher  *auth.TicketCipher
	endTime time.Time
	size    atomic.Int64
	// tickets maps a text to its *openedTicket.
	tickets sync.Map
}

func (h *Handler) getTicketCache(now time.Time) *ticketCache {
	cache, cipher := h.tickets.Load(), h.options.Edge.GetTicketCipher()
	if cache == nil || cache.cipher != cipher || now.After(cache.endTime) || cache.size.Load() >= maxTicketCacheSize {
		cache = &ticketCache{cipher: cipher, endTime: now.Add(ticketCacheLifetime)}
		h.tickets.Store(cache)
	}
	return cache
}

// getTicket returns the errors of hlsformat.OpenTicket. Only that has the rules of expiry, so it is asked for the ticket's state at later times.
func (c *ticketCache) getTicket(text string, now time.Time) (*openedTicket, error) {
	known, isKnown := c.tickets.Load(text)
	if isKnown && !now.After(known.(*openedTicket).checkedTime) {
		return known.(*openedTicket), nil
	}
	for _, lead := range [...]time.Duration{ticketCacheLifetime, ticketCacheLifetime / 8, 0} {
		checkedTime := now.Round(0).Add(lead)
		switch ticket, err := hlsformat.OpenTicket(c.cipher, text, checkedTime); {
		case err == nil:
			opened := &openedTicket{text: strings.Clone(text), checkedTime: checkedTime, Ticket: ticket}
			if c.tickets.Store(opened.text, opened); !isKnown {
				c.size.Add(openedTicketSize)
			}
			return opened, nil
		case !errors.Is(err, auth.ErrExpiredToken):
			return nil, err
		}
	}
	return nil, auth.ErrExpiredToken
}

// getTicket accepts a ticket that names other edges, because a player cannot replace the ticket in its URLs when it moves.
func (h *Handler) getTicket(text string, now time.Time) (*openedTicket, error) {
	opened, err := h.getTicketCache(now).getTicket(text, now)
	if errors.Is(err, auth.ErrExpiredToken) {
		return nil, errExpired
	}
	resetTime := h.resetTime.Load()
	if err != nil || len(opened.Candidates) == 0 || resetTime != nil && opened.IssuedAt.Before(*resetTime) {
		return nil, errForbidden
	}
	return opened, nil
}

// openTicket is getTicket for a caller that may modify the result.
func (h *Handler) openTicket(text string) (auth.Ticket, error) {
	opened, err := h.getTicket(text, time.Now())
	return opened.copyTicket(), err
}

// copyTicket returns the zero value if t is nil.
func (t *openedTicket) copyTicket() (ticket auth.Ticket) {
	if t != nil {
		ticket = t.Ticket
		ticket.Candidates = slices.Clone(ticket.Candidates)
	}
	return ticket
}
