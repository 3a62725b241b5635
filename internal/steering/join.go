package steering

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// socketBufferSize queues about 20,000 requests, 200 ms of work for one core.
	socketBufferSize = 16 << 20
	// receiveBatchSize amortizes system calls and delays a reply by under 0.3 ms.
	receiveBatchSize = 64
)

// serveJoins answers the datagrams of socket until ctx is cancelled.
func (s *server) serveJoins(ctx context.Context, socket *udp.Socket) error {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	receiver, sender := socket.NewReceiver(receiveBatchSize, wire.MaxDatagramSize), socket.NewSender()
	handler := joinHandler{server: s}
	var queue placement.QueueMonitor
	for {
		messages, err := receiver.Receive(time.Time{})
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		now := time.Now()
		for i := range messages {
			message := &messages[i]
			shouldShed := queue.ShouldShedJoin(now.Sub(s.startTime), now.Sub(message.ReceivedAt))
			if reply := handler.handleDatagram(now, message.From.Addr(), message.Data, shouldShed); reply != nil {
				sender.AddReply(message, reply)
			}
		}
		sender.Flush()
	}
}

// joinHandler answers joins with buffers that it reuses. It is not safe for
// concurrent use, but a server may have several. Only server must be set.
type joinHandler struct {
	server     *server
	responder  auth.JoinResponder
	ticket     auth.Ticket
	candidates []wire.Candidate
	reply      []byte
	// knownNetwork, if not 0, is the client network from an earlier ticket, and replaces the one of the request.
	knownNetwork uint32
}

// handleDatagram returns the reply to a join request from address, or nil for
// any other datagram. The reply is valid until the next call.
func (h *joinHandler) handleDatagram(now time.Time, address netip.Addr, datagram []byte, shouldShed bool) []byte {
	if h.responder.Parse(datagram) != nil {
		h.server.counters.malformed.Add(1)
		return nil
	}
	if shouldShed {
		var retryAfter time.Duration
		h.server.updatePlacer(func(now time.Duration) { retryAfter = h.server.placer.ScheduleRetry(now) })
		h.server.counters.shed.Add(1)
		h.server.recordRefusal(now, qoe.OtherChannels, wire.PlayerNative, 0, retryAfter)
		return h.refuseJoin(wire.JoinOverloaded, retryAfter)
	}
	keys := h.server.getKeys()
	if status := h.responder.Verify(keys.verifier, now); status != wire.JoinAccepted {
		h.server.counters.denied.Add(1)
		return h.refuseJoin(status, 0)
	}
	tag := h.responder.GetTag()
	if retryAfter := h.placeViewer(now, binary.BigEndian.Uint64(tag[:]), &h.responder.Request, address); len(h.candidates) == 0 && !h.placeOnYieldingEdge(now, h.responder.Grant.Subject) {
		h.server.recordRefusal(now, h.responder.Request.Channel, wire.PlayerNative, 0, retryAfter)
		return h.refuseJoin(wire.JoinNoCapacity, retryAfter)
	}
	h.ticket.Subject, h.ticket.ExpiresAt = h.responder.Grant.Subject, h.responder.Grant.AcceptedUntil
	h.reply = h.responder.AppendAcceptance(h.reply[:0], keys.ticketCipher, &h.ticket, h.candidates, nil)
	return h.reply
}

func (h *joinHandler) refuseJoin(status wire.JoinStatus, retryAfter time.Duration) []byte {
	h.reply = h.responder.AppendRefusal(h.reply[:0], status, retryAfter)
	return h.reply
}
