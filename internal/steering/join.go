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
	"github.com/bolero-sports/spillway/internal/steering/firstpart"
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// socketBufferSize queues about 20,000 requests, 200 ms of work for one core.
	socketBufferSize = 16 << 20
	// After staleRequestAge, a viewer has sent a later copy of its request.
	staleRequestAge = 3 * overload.MaxQueueDelay
	// receiveBatchSize amortizes system calls and delays a reply by under 0.3 ms.
	receiveBatchSize = 64
)

// serveJoins answers the datagrams of socket until ctx is cancelled.
func (s *server) serveJoins(ctx context.Context, socket *udp.Socket) error {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	receiver, sender := socket.NewReceiver(receiveBatchSize, wire.MaxDatagramSize), socket.NewSender()
	handler := udpJoinHandler{
		joinHandler: joinHandler{server: s, isUDP: true}, sender: sender,
		catalog: s.startCatalog, firstParts: firstpart.NewSender(s.mediaBudget, s.startTime),
	}
	var queue overload.QueueMonitor
	var yielder overload.Yielder
	limiter := overload.BufferLimiter{MaxSize: socketBufferSize}
	for shouldShed := false; ; {
		messages, err := receiver.Receive(time.Time{})
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		s.prefetchClients(messages)
		now, answerCount := time.Now(), 0
		for i := range messages {
			message := &messages[i]
			// Behind a standing queue the node first gives up first parts, then refuses, and then ignores what is stale.
			handler.isBehind = queue.HasStandingQueue(now, message.ReceivedAt)
			queueDelay := now.Sub(message.ReceivedAt)
			if handler.isBehind && queueDelay > staleRequestAge {
				continue
			}
			// A refusal costs over half as much as a placement. Refusing all might not drain the queue, and would place nobody.
			shouldShed = handler.isBehind && queueDelay > staleRequestAge/2 && !shouldShed
			handler.answerMessage(now, message, shouldShed)
			answerCount++
		}
		sender.Flush()
		isDrained := len(messages) < receiveBatchSize
		if size := limiter.RecordBatch(now, answerCount, handler.isBehind, isDrained); size != 0 {
			socket.SetReceiveBufferSize(size)
		}
		if !isDrained {
			yielder.YieldProcessor()
		}
	}
}

// joinHandler answers joins with buffers that it reuses. It is not safe for
// concurrent use, but a server may have several. Only server must be set.
type joinHandler struct {
	server     *server
	responder  auth.JoinResponder
	ticket     auth.Ticket
	candidates []wire.Candidate
	status     wire.JoinStatus
	retryAfter time.Duration
	// mayBeRefused says that the candidates are nearly full.
	mayBeRefused bool
	// isOutsider says that this node's region is restricted to other viewers.
	isOutsider bool
	// isRepeat says that the request is a copy of one that was already decided.
	isRepeat bool
	// isBehind says that requests queue for the CPU.
	isBehind bool
	reply    []byte
	// knownNetwork, if not 0, is the client network from an earlier ticket, and replaces the one of the request.
	knownNetwork uint32
	// isHLSMove says that an edge asks for a player, and may send it to any of the candidates.
	isHLSMove bool
	// isReplay is known only for a stock player. A native viewer tries its other candidates after a refusal.
	isReplay bool
	// isUDP says that the viewer uses the native protocol without TLS.
	isUDP bool
}

// handleDatagram returns the reply to a join request from address, without media, or nil for
// any other datagram. The reply is valid until the next call.
func (h *joinHandler) handleDatagram(now time.Time, address netip.Addr, datagram []byte, shouldShed bool) []byte {
	if !h.parseRequest(datagram) {
		return nil
	}
	h.decideJoin(now, address, shouldShed)
	return h.buildReply(nil)
}

func (h *joinHandler) parseRequest(datagram []byte) bool {
	err := h.responder.Parse(datagram)
	if err != nil {
		h.server.counters.malformed.Add(1)
	}
	return err == nil
}

// decideJoin sets h.status and h.retryAfter for the parsed request, and the ticket if it is accepted.
func (h *joinHandler) decideJoin(now time.Time, address netip.Addr, shouldShed bool) {
	s, request := h.server, &h.responder.Request
	h.retryAfter, h.candidates = 0, h.candidates[:0]
	if shouldShed {
		h.status = wire.JoinOverloaded
		s.updatePlacer(func(now time.Duration) { h.retryAfter = s.placer.ScheduleRetry(now, request.CurrentBitrate > 0) })
		s.env.ViewerGate.RefusalCount.Add(1)
		s.recordRefusal(now, qoe.OtherChannels, wire.PlayerNative, 0, h.retryAfter)
		return
	}
	if h.status = h.responder.Verify(s.getKeys().verifier, now); h.status == wire.JoinAccepted && !s.env.GetClientMap().MayWatchChannel(request.Channel, address) {
		h.status = wire.DenialCountry.GetJoinStatus()
	}
	if h.status != wire.JoinAccepted {
		s.counters.denied.Add(1)
		return
	}
	if denial := s.checkRights(now, h.responder.Grant.Subject, &h.responder.Grant.Limits, address); denial != 0 {
		h.status = denial.GetJoinStatus()
		s.counters.denied.Add(1)
		return
	}
	if request.Reason == wire.ReasonPrepare {
		// A ticket without candidates opens no session, and proves the address.
		h.ticket = auth.Ticket{Session: request.Session, Channel: request.Channel, Address: address.Unmap(), IssuedAt: now}
	} else {
		tag := h.responder.GetTag()
		h.retryAfter = h.placeViewer(now, binary.BigEndian.Uint64(tag[:]), request, h.responder.Grant.Subject, address)
	}
	if h.ticket.SetGrant(h.responder.Grant); h.ticket.MaxSessions > 0 && request.Reason != wire.ReasonJoin {
		if previous, err := s.getKeys().ticketCipher.Open(request.AddressProof); err == nil {
			h.ticket.ContinueTicket(&previous)
		}
	}
	if len(h.candidates) == 0 && h.retryAfter > 0 && !h.placeOnYieldingEdge(now, h.ticket.Subject) {
		h.status = wire.JoinNoCapacity
		if !h.isRepeat {
			s.recordRefusal(now, request.Channel, wire.PlayerNative, request.WaitTime, h.retryAfter)
			s.recordDetachedViewer(now, request, h.retryAfter)
		}
	}
}

// canSendMedia reports whether the viewer of the last decideJoin may get media with its ticket.
func (h *joinHandler) canSendMedia() bool {
	return len(h.candidates) > 0 && !h.mayBeRefused && !h.isOutsider && !h.isBehind && h.server.env.GetConfig().Steering.MediaBudget > 0
}

// buildReply encodes the outcome of decideJoin, with firstPart unless that is nil.
func (h *joinHandler) buildReply(firstPart *wire.Announcement) []byte {
	if h.status == wire.JoinAccepted {
		h.reply = h.responder.AppendAcceptance(h.reply[:0], h.server.getKeys().ticketCipher, &h.ticket, h.candidates, firstPart)
	} else {
		h.reply = h.responder.AppendRefusal(h.reply[:0], h.status, h.retryAfter)
	}
	return h.reply
}
