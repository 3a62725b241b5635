package loadgen

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// handoffQueueLength is the number of viewers that can wait for one shard.
const handoffQueueLength = 4096

// Router moves viewers between the generators of a run, so that a viewer's segments stay on
// its edge's machine while steering still chooses among all edges. See journal/scale.md.
type Router interface {
	// IsLocal reports whether the edge with this node index is on this machine.
	IsLocal(edge int) bool
	// SendHandoff passes handoff to Generator.AcceptHandoff on the machine of edge. It must not block.
	SendHandoff(edge int, handoff *Handoff)
}

// Handoff is a viewer that has just received its first ticket. A join request depends only on
// the token and the session ID, so another generator can repeat the viewer's steps up to here.
type Handoff struct {
	ViewerID, LinkSeed                   uint64
	Join, Leave, LinkStart, ReplayOffset time.Duration
	Region, Link, Channel                int32

	SessionID wire.SessionID
	// JoinLag is how late the first generator started the join.
	JoinLag time.Duration
	// LinkPacketCount is the number of packets for which the link has drawn loss and jitter.
	LinkPacketCount int
	// Packets are steering's replies and symbols, including those that are still on the link. SentBytes also counts the lost ones.
	Packets   []HandoffPacket
	SentBytes int64
	// ReplyArrival is when the viewer got its ticket.
	ReplyArrival time.Duration
}

// HandoffPacket is a datagram from the node Steering that reaches the viewer at Arrival.
type HandoffPacket struct {
	Steering int
	Arrival  time.Duration
	Datagram []byte
}

// pendingHandoff is the state of a viewer that may still be handed off.
type pendingHandoff struct {
	// events holds the join and the media from steering, which only the generator that keeps the viewer observes.
	events          []history.Event
	sessionID       wire.SessionID
	linkPacketCount int
	packets         []HandoffPacket
}

// AcceptHandoff continues a viewer of another generator. It waits while the viewer's shard is behind.
func (g *Generator) AcceptHandoff(ctx context.Context, handoff *Handoff) {
	select {
	case g.shards[handoff.ViewerID%uint64(len(g.shards))].handoffs <- handoff:
	case <-ctx.Done():
	}
}

// finishHandoff keeps the viewer on this generator.
func (v *emulatedViewer) finishHandoff() {
	if pending := v.pending; pending != nil {
		v.pending = nil
		for index := range pending.events {
			v.shard.observer.observeEvent(&v.observed, &pending.events[index])
		}
	}
}

func (v *emulatedViewer) observeEvent(event *history.Event) {
	if v.pending != nil && (event.Kind == history.KindJoin || event.Kind == history.KindPart || event.Kind == history.KindSegment) {
		v.pending.events = append(v.pending.events, *event)
		return
	}
	v.finishHandoff()
	v.shard.observer.observeEvent(&v.observed, event)
}

func (v *emulatedViewer) countLinkPacket() {
	if v.pending != nil {
		v.pending.linkPacketCount++
	}
}

// routeToEdge is called before a viewer that may be handed off first sends to an edge.
func (v *emulatedViewer) routeToEdge(edge *server) {
	router, pending, visit := v.shard.config.Router, v.pending, v.visit
	if router.IsLocal(edge.node) {
		v.finishHandoff()
		return
	}
	for index := range pending.events {
		v.sentBytes += pending.events[index].SentBytes
	}
	router.SendHandoff(edge.node, &Handoff{
		ViewerID: visit.id, LinkSeed: visit.linkSeed, Join: visit.join, Leave: visit.leave, LinkStart: visit.linkStart,
		ReplayOffset: visit.replayOffset, Region: visit.region, Link: visit.link, Channel: visit.channel,
		SessionID: pending.sessionID, JoinLag: pending.events[0].Lag, LinkPacketCount: pending.linkPacketCount,
		Packets: pending.packets, SentBytes: v.sentBytes, ReplyArrival: v.clock,
	})
	v.pending, v.discardsOutput, v.leaveTime = nil, true, v.clock
}

func (s *shard) resumeHandoffs() error {
	for range len(s.handoffs) {
		if err := s.resumeViewer(<-s.handoffs); err != nil {
			return err
		}
	}
	return nil
}

// resumeViewer repeats the viewer's join with the packets that it has already caused.
func (s *shard) resumeViewer(handoff *Handoff) error {
	v, err := s.createViewer(&visit{
		id: handoff.ViewerID, linkSeed: handoff.LinkSeed, join: handoff.Join, leave: handoff.Leave, linkStart: handoff.LinkStart,
		replayOffset: handoff.ReplayOffset, region: handoff.Region, link: handoff.Link, channel: handoff.Channel,
	})
	if err != nil {
		return err
	}
	joinEvent := v.startJoinEvent()
	joinEvent.Lag = handoff.JoinLag
	v.observeEvent(joinEvent)

	v.nextSessionID, v.repeatEndTime, v.sentBytes = handoff.SessionID, handoff.ReplyArrival, handoff.SentBytes
	// Reusing the draws that delivered the reply would spare the next packets their loss.
	for range handoff.LinkPacketCount {
		v.link.SendUpstream(handoff.ReplyArrival)
	}
	for _, received := range handoff.Packets {
		message := s.copyMessage(&s.network.servers[received.Steering], received.Datagram)
		v.inbox.pushPacket(packet{arrival: received.Arrival, message: message, length: uint16(len(received.Datagram))})
	}
	v.machine.Start(v.clock)
	v.runUntil(handoff.ReplyArrival)
	return nil
}
