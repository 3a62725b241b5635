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
	// session has last been admitted for the ticket, and may have ended since.
	session  atomic.Pointer[session]
	manifest atomic.Pointer[cachedManifest]
	auth.Ticket
}

// ticketCache holds tickets that cipher opens and that do not expire before endTime. So a change of keys and an expiry
// both replace the cache, and only hlsformat.OpenTicket has their rules.
type ticketCache struct {
	cipher *auth.TicketCipher
	// endTime has no monotonic reading, because tickets expire by the wall clock.
	endTime time.Time
	size    atomic.Int64
	// tickets maps a text to its *openedTicket.
	tickets sync.Map
}

func (h *Handler) getTicketCache(now time.Time) *ticketCache {
	cache, cipher := h.tickets.Load(), h.options.Edge.GetTicketCipher()
	if cache == nil || cache.cipher != cipher || now.After(cache.endTime) || cache.size.Load() >= maxTicketCacheSize {
		cache = &ticketCache{cipher: cipher, endTime: now.Round(0).Add(ticketCacheLifetime)}
		h.tickets.Store(cache)
	}
	return cache
}

// getTicket returns the errors of hlsformat.OpenTicket.
func (c *ticketCache) getTicket(text string, now time.Time) (*openedTicket, error) {
	if opened, isKnown := c.tickets.Load(text); isKnown {
		return opened.(*openedTicket), nil
	}
	ticket, err := hlsformat.OpenTicket(c.cipher, text, c.endTime)
	expiresSoon := errors.Is(err, auth.ErrExpiredToken)
	if expiresSoon {
		ticket, err = hlsformat.OpenTicket(c.cipher, text, now)
	}
	if err != nil {
		return nil, err
	}
	opened := &openedTicket{text: strings.Clone(text), Ticket: ticket}
	if !expiresSoon {
		c.tickets.Store(opened.text, opened)
		c.size.Add(openedTicketSize)
	}
	return opened, nil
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
