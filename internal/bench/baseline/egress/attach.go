package egress

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// answerTimeout follows the last request. A request is sent once, and counts as unfinished without an answer.
	answerTimeout = 2 * time.Second

	attachBufferSize = 32 << 20
	attachBatchSize  = 64
)

// attachAnswers describes the edge's first answer to each request.
type attachAnswers struct {
	// delays run from each request's scheduled time.
	delays       report.Sketch
	refusalCount int
	// unansweredCount includes answers among the dropCount messages that the requests' own socket dropped.
	unansweredCount, dropCount int
}

// attachFlood is an open loop of attach requests, one every floodInterval from start.
type attachFlood struct {
	start    time.Time
	requests [][]byte
	// dueTimes holds the scheduled time of each request that has no answer.
	dueTimes map[wire.SessionID]time.Time
	answers  attachAnswers
}

func (b *benchmark) sendAttachRequests(ctx context.Context, run *edgeRun, start time.Time, requestCount int) (*attachAnswers, error) {
	flood := &attachFlood{start: start, dueTimes: make(map[wire.SessionID]time.Time)}
	if err := flood.sealRequests(run, b.pair.Client.Address, requestCount); err != nil {
		return nil, err
	}
	var socket *udp.Socket
	if err := b.pair.Client.Enter(func() (err error) {
		socket, err = udp.Listen(netip.AddrPortFrom(b.pair.Client.Address, 0), udp.Options{ReceiveBufferSize: attachBufferSize, GRO: true, Timestamps: true})
		return err
	}); err != nil {
		return nil, err
	}
	defer socket.Close()
	return &flood.answers, flood.sendRequests(ctx, socket, run.nodes.ViewerAddresses[edgeIndex])
}

// sealRequests gives each request the ticket that steering would issue at its scheduled time.
func (f *attachFlood) sealRequests(run *edgeRun, address netip.Addr, requestCount int) error {
	keys, err := run.nodes.GetSecrets().ReadTicketKeys()
	if err != nil {
		return err
	}
	cipher, err := auth.NewTicketCipher(keys)
	if err != nil {
		return err
	}
	ticket := auth.Ticket{
		Channel: run.plan.Channels[0].Name, Address: address,
		Candidates: []wire.EdgeID{wire.ComputeEdgeID(run.plan.Nodes[edgeIndex].Name)},
	}
	for index := range requestCount {
		ticket.Session, ticket.IssuedAt = wire.SessionID(rand.Uint64()), f.getDueTime(index)
		ticket.ExpiresAt = ticket.IssuedAt.Add(time.Hour)
		sealer := wire.NewSealer(ticket.Secret, rand.Uint64())
		f.requests = append(f.requests, sealer.Seal(nil, ticket.Session, &wire.Attach{Ticket: cipher.Seal(nil, &ticket), Cookie: wire.EncodeInitialCookie(ticket.Candidates[0])}))
		f.dueTimes[ticket.Session] = ticket.IssuedAt
	}
	return nil
}

func (f *attachFlood) getDueTime(index int) time.Time {
	return f.start.Add(time.Duration(index) * floodInterval)
}

func (f *attachFlood) sendRequests(ctx context.Context, socket *udp.Socket, edge netip.AddrPort) error {
	receiver, sender := socket.NewReceiver(attachBatchSize, udp.MaxMessageLength), socket.NewSender()
	end := f.getDueTime(len(f.requests)).Add(answerTimeout)
	for sentCount := 0; time.Now().Before(end) && ctx.Err() == nil; {
		for now := time.Now(); sentCount < len(f.requests) && f.getDueTime(sentCount).Before(now); sentCount++ {
			sender.Add(edge, f.requests[sentCount])
		}
		sender.Flush()
		messages, err := receiver.Poll()
		if err != nil {
			return err
		}
		for index := range messages {
			f.recordAnswers(&messages[index])
		}
		if len(messages) < attachBatchSize {
			time.Sleep(floodInterval)
		}
	}
	f.answers.unansweredCount, f.answers.dropCount = len(f.dueTimes), int(socket.GetStats().ReceiveDrops)
	for range f.dueTimes {
		f.answers.delays.AddDuration(report.UnfinishedMilliseconds * time.Millisecond)
	}
	return ctx.Err()
}

func (f *attachFlood) recordAnswers(message *udp.Message) {
	for datagram := range message.SplitDatagrams() {
		header, err := wire.ParseHeader(datagram)
		if dueTime, isFirst := f.dueTimes[header.Session]; err == nil && isFirst {
			delete(f.dueTimes, header.Session)
			f.answers.delays.AddDuration(message.ReceivedAt.Sub(dueTime))
			if header.Type == wire.TypeRefusal {
				f.answers.refusalCount++
			}
		}
	}
}
