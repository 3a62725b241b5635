package steering

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/firstpart"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// udpJoinHandler answers the joins of the UDP socket, with a first part where the viewer asks for one. It implements firstpart.Output.
type udpJoinHandler struct {
	joinHandler
	sender     *udp.Sender
	catalog    *startCatalog
	firstParts *firstpart.Sender
	// message is the request that is being answered.
	message *udp.Message
}

func (h *udpJoinHandler) answerMessage(now time.Time, message *udp.Message, shouldShed bool) {
	if !h.parseRequest(message.Data) {
		return
	}
	h.message = message
	elapsed, request := now.Sub(h.server.startTime), firstpart.Request{Tag: h.responder.GetTag(), From: message.From}
	exchange := h.firstParts.Find(elapsed, request)
	if exchange == nil || exchange.NeedsReply(len(message.Data)) {
		h.decideJoin(now, message.From.Addr(), shouldShed)
	}
	if exchange == nil && h.responder.Request.NeedsFirstPart && (h.status == wire.JoinAccepted || h.status == wire.JoinNoCapacity) {
		exchange = h.beginExchange(now, request)
	}
	if exchange == nil {
		h.SendReply(nil)
		return
	}
	exchange.AnswerCopy(elapsed, len(message.Data), h)
}

// beginExchange offers media only to a viewer whose request leaves room for it, and that an edge will admit.
func (h *udpJoinHandler) beginExchange(now time.Time, request firstpart.Request) *firstpart.Exchange {
	join, elapsed := &h.responder.Request, now.Sub(h.server.startTime)
	var recent []firstpart.Segment
	isProven := false
	if h.canSendMedia() {
		if proof, err := h.server.getKeys().ticketCipher.Open(join.AddressProof); err == nil {
			h.firstParts.SetWallTime(elapsed, now)
			isProven = h.firstParts.ConsumeProof(elapsed, &proof, request.From.Addr())
		}
		if isProven || len(h.message.Data) == wire.MaxDatagramSize {
			recent = h.catalog.listSegments(now, join.Channel, join.Tracks)
		}
	}
	exchange := h.firstParts.Begin(elapsed, request, join.Session, recent, isProven)
	if exchange.HasMedia() {
		h.server.counters.firstParts.Add(1)
	}
	return exchange
}

// SendReply implements firstpart.Output.
func (h *udpJoinHandler) SendReply(announcement *wire.Announcement) int {
	reply := h.buildReply(announcement)
	h.sender.AddReply(h.message, reply)
	return len(reply)
}

// BeginSymbols implements firstpart.Output.
func (h *udpJoinHandler) BeginSymbols(count, length int) []byte {
	h.server.counters.mediaBytes.Add(uint64(count * (wire.IPOverhead + length)))
	h.sender.Begin(h.message.From, length)
	h.sender.SetSource(h.message.To)
	return h.sender.Reserve(count * length)
}
