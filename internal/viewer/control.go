package viewer

import (
	"bytes"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// controlMessage is a sealed message from an edge, after it is opened. Only one of its pointers is set, except that an Announcement has a Status.
type controlMessage struct {
	nonce        wire.Nonce
	status       *wire.Status
	announcement *wire.Announcement
	challenge    *wire.Challenge
	refusal      *wire.Refusal
	ticketUpdate *wire.TicketUpdate
	tagPage      *wire.TagPage
}

func openControlMessage(sealer *wire.Sealer, messageType wire.Type, datagram []byte, memory *scratch) (message controlMessage, err error) {
	var body wire.Message
	switch messageType {
	case wire.TypeAnnouncement:
		message.announcement, message.status, body = &memory.announcement, &memory.announcement.Status, &memory.announcement
	case wire.TypeStatus:
		message.status, body = &memory.announcement.Status, &memory.announcement.Status
	case wire.TypeChallenge:
		message.challenge = new(wire.Challenge)
		body = message.challenge
	case wire.TypeRefusal:
		message.refusal = new(wire.Refusal)
		body = message.refusal
	case wire.TypeTicketUpdate:
		message.ticketUpdate = new(wire.TicketUpdate)
		body = message.ticketUpdate
	case wire.TypeTagPage:
		message.tagPage = new(wire.TagPage)
		body = message.tagPage
	default:
		return message, wire.ErrMalformed
	}
	message.nonce, err = sealer.Open(datagram, body)
	if message.challenge != nil && len(message.challenge.Cookie) > maxCookieLength {
		err = wire.ErrMalformed
	}
	return message, err
}

// handleAttachAnswer processes a sealed message that carries the attempt's session ID.
func (v *Viewer) handleAttachAnswer(now time.Duration, from PeerID, messageType wire.Type, datagram []byte) {
	candidate, memory := v.attempt.ticket.findCandidate(from), acquireScratch()
	defer memory.release()
	switch message, err := openControlMessage(&v.attempt.sealer, messageType, datagram, memory); {
	case err != nil || candidate < 0 || message.announcement != nil && message.nonce.Prefix == v.attempt.steeringNoncePrefix:
	case message.ticketUpdate != nil, message.tagPage != nil: // The edge repeats it.
	case v.attempt.closed != nil && message.nonce.Prefix == v.attempt.closed.edgeNoncePrefix:
	case message.challenge != nil:
		v.handleAttachChallenge(now, candidate, message.challenge.Cookie)
	case message.refusal != nil:
		v.handleAttachRefusal(now, candidate, message.refusal)
	default:
		v.openSession(now, candidate, message.nonce.Prefix)
		v.handleStatusMessage(now, &message, true)
	}
}

// handleSessionMessage processes a sealed message that carries the session's ID.
func (v *Viewer) handleSessionMessage(now time.Duration, from PeerID, messageType wire.Type, datagram []byte) {
	s, memory := v.session, acquireScratch()
	defer memory.release()
	switch message, err := openControlMessage(&s.sealer, messageType, datagram, memory); {
	case err != nil:
	case from != s.edge.peer:
		if message.status != nil && s.ticket.findCandidate(from) >= 0 { // A hedged candidate admitted the session too.
			memory.feedback = wire.Feedback{EdgeNoncePrefix: message.nonce.Prefix, Close: true}
			v.host.SendDatagram(from, s.sealer.Seal(memory.datagram[:0], s.id, &memory.feedback))
		}
	case message.nonce.Prefix != s.edgeNoncePrefix:
	case message.challenge != nil:
		v.sendFeedback(now, feedbackOptions{cookie: message.challenge.Cookie})
	case message.refusal != nil:
		v.handleEviction(now, message.refusal)
	case message.tagPage != nil:
		v.handleTagPage(now, message.tagPage)
	case message.ticketUpdate != nil:
		if message.nonce.Counter > s.statusCounter { // An older one may be a replay from an earlier rotation.
			s.ticket.sealed = bytes.Clone(message.ticketUpdate.Ticket)
			v.token.applyWallTime(now, time.UnixMilli(message.ticketUpdate.WallTime))
		}
	default:
		v.handleStatusMessage(now, &message, false)
	}
}

// handleStatusMessage processes a Status, alone or inside an Announcement.
func (v *Viewer) handleStatusMessage(now time.Duration, message *controlMessage, needsFeedback bool) {
	if message.announcement != nil && !v.acceptTimeline(message.announcement.TimelineTag) {
		v.failPlayback(now, ErrOutsideWindow)
		return
	}
	if s := v.session; message.nonce.Counter > s.statusCounter { // An older status was reordered or replayed.
		s.statusCounter = message.nonce.Counter
		v.handleStatus(now, message.status)
	}
	if message.announcement != nil && v.handleAnnouncement(now, message.announcement) {
		needsFeedback = true
	}
	if v.session == nil { // The announcement has failed the playback.
		return
	}
	if v.enforceLagLimit(now) || needsFeedback {
		v.sendFeedback(now, feedbackOptions{})
	}
	v.checkMove(now)
}

// acceptTimeline reports whether tag is absent, or is that of the viewer's first segment.
// An edge that has started since a wipe of the origin cannot know that the viewer's numbers are from before it.
func (v *Viewer) acceptTimeline(tag uint32) bool {
	if v.playhead.live.timelineTag == 0 {
		v.playhead.live.timelineTag = tag
	}
	return tag == 0 || tag == v.playhead.live.timelineTag
}

func (v *Viewer) handleStatus(now time.Duration, status *wire.Status) {
	s := v.session
	s.lastReceiveTime, s.statusTime, s.nextSendTime, s.isOverloaded = now, now, now+status.NextSend, status.Overloaded
	if status.Link.Rate > 0 {
		v.link = status.Link
	}
	v.playhead.observeStatus(now, v.roundTrip/2, s.queue.measureDelay(now, status.SendTime), status)
	v.checkSymbolTimeout(now, status.Throttled)
	v.recordAnswer(now, status)
	v.observeMoveRequest(now, status)
}

// getFinalError returns nil if another edge or a later attempt may accept the viewer.
func getFinalError(reason wire.RefusalReason) error {
	if denial := reason.GetDenial(); denial != 0 {
		return denial
	}
	if reason == wire.RefusalOutsideWindow {
		return ErrOutsideWindow
	}
	return nil
}

// handleEviction processes a refusal that ends the session.
func (v *Viewer) handleEviction(now time.Duration, refusal *wire.Refusal) {
	if err := getFinalError(refusal.Reason); err != nil {
		v.failPlayback(now, err)
		return
	}
	if refusal.Reason != wire.RefusalExpired { // A renewed token returns to the same edge.
		v.search.reason = wire.ReasonFailover
	}
	v.releaseSession()
	v.edgeLossTime = now
	v.handleEdgeLoss(now)
}
