package viewer

import (
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// handleControl opens a sealed message from one of the connection's candidates.
func (v *Viewer) handleControl(now time.Duration, c *connection, from netip.AddrPort, messageType wire.Type, datagram []byte) {
	candidate := c.ticket.findCandidate(from)
	if candidate < 0 {
		return
	}
	switch messageType { //nolint:exhaustive // An edge sends no other control message.
	case wire.TypeAnnouncement, wire.TypeStatus:
		v.handleStatusMessage(now, c, candidate, messageType == wire.TypeAnnouncement, datagram)
	case wire.TypeChallenge:
		var challenge wire.Challenge
		nonce, err := c.sealer.Open(datagram, &challenge)
		switch {
		case err != nil || !c.acceptsAddress(from):
		case c == v.pending:
			v.handleAttachChallenge(now, candidate, challenge.Cookie)
		case nonce.Prefix == c.edgeNoncePrefix && len(challenge.Cookie) <= maxCookieLength:
			v.sendFeedback(now, feedbackOptions{cookie: challenge.Cookie})
		}
	case wire.TypeRefusal:
		var refusal wire.Refusal
		nonce, err := c.sealer.Open(datagram, &refusal)
		switch {
		case err != nil || !c.acceptsAddress(from):
		case c == v.pending:
			v.handleAttachRefusal(now, candidate, &refusal)
		case nonce.Prefix == c.edgeNoncePrefix:
			v.handleEviction(now, &refusal)
		}
	}
}

// handleStatusMessage processes a Status, alone or inside an Announcement.
func (v *Viewer) handleStatusMessage(now time.Duration, c *connection, candidate int, isAnnouncement bool, datagram []byte) {
	memory := acquireScratch()
	defer memory.release()
	announcement := &memory.announcement
	var message wire.Message = &announcement.Status
	if isAnnouncement {
		message = announcement
	}
	nonce, err := c.sealer.Open(datagram, message)
	if err != nil {
		return
	}
	if from := c.ticket.candidates[candidate].Address; !c.acceptsAddress(from) {
		// A hedged candidate admitted the session too.
		memory.feedback = wire.Feedback{EdgeNoncePrefix: nonce.Prefix, Close: true}
		v.host.SendDatagram(from, c.sealer.Seal(memory.datagram[:0], c.id, &memory.feedback))
		return
	}
	needsFeedback := c == v.pending
	if c == v.pending {
		v.establishConnection(now, candidate, nonce.Prefix)
	} else if nonce.Prefix != c.edgeNoncePrefix {
		return
	}
	if nonce.Counter > c.statusCounter { // An older status was reordered or replayed.
		c.statusCounter = nonce.Counter
		v.handleStatus(now, &announcement.Status)
	}
	if isAnnouncement && v.handleAnnouncement(now, announcement) {
		needsFeedback = true
	}
	if v.enforceLagLimit(now) || needsFeedback {
		v.sendFeedback(now, feedbackOptions{})
	}
	v.checkMove(now)
}

func (v *Viewer) handleStatus(now time.Duration, status *wire.Status) {
	active := v.active
	v.markHeard(now)
	active.statusTime, active.nextSendTime = now, now+status.NextSend
	v.player.observeStatus(now, v.roundTrip/2, active.queue.takeDelay(now), status)
	if status.Move != active.isMoveRequested {
		active.isMoveRequested, active.moveTime = status.Move, now+status.TargetDuration/2
		v.edgeLossTime = now
		if !v.needsNewSession() {
			v.endSearch()
		}
	}
	if now >= active.symbolWaitEnd && active.hasUnfinishedTransfer() {
		active.symbolWaitEnd = now + noticeInterval
		v.emitEvent(now, Event{Kind: EventUnreachable, Err: ErrSymbolsDropped})
	}
}

// handleEviction processes a refusal that ends the active session.
func (v *Viewer) handleEviction(now time.Duration, refusal *wire.Refusal) {
	if refusal.Reason == wire.RefusalOutsideWindow {
		v.failPlayback(now, ErrOutsideWindow)
		return
	}
	v.releaseConnection(&v.active)
	v.edgeLossTime = now
	v.searchNow(now)
}
