package loadgen

import (
	"context"
	"slices"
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
	// Reply came from the node Steering, and reached the viewer at ReplyArrival.
	Reply        []byte
	Steering     int
	ReplyArrival time.Duration
}

// pendingHandoff is the state of a viewer that may still be handed off. Its join is
// observed by the generator that keeps it, so the event waits here.
type pendingHandoff struct {
	joinEvent       history.Event
	sessionID       wire.SessionID
	linkPacketCount int
	// delivery is the packet that the viewer is handling.
	delivery packet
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
		v.shard.observer.observeEvent(&v.observed, &pending.joinEvent)
	}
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
	router.SendHandoff(edge.node, &Handoff{
		ViewerID: visit.id, LinkSeed: visit.linkSeed, Join: visit.join, Leave: visit.leave, LinkStart: visit.linkStart,
		ReplayOffset: visit.replayOffset, Region: visit.region, Link: visit.link, Channel: visit.channel,
		SessionID: pending.sessionID, JoinLag: pending.joinEvent.Lag, LinkPacketCount: pending.linkPacketCount,
		Reply: slices.Clone(pending.delivery.getDatagram()), Steering: pending.delivery.message.server.node, ReplyArrival: v.clock,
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

// resumeViewer repeats the viewer's join without sending anything, and then gives it the reply.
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
	s.observer.observeEvent(&v.observed, joinEvent)

	v.discardsOutput, v.nextSessionID = true, handoff.SessionID
	v.machine.Start(v.clock)
	for deadline := v.machine.GetDeadline(); deadline > v.clock && deadline < handoff.ReplyArrival; deadline = v.machine.GetDeadline() {
		v.clock = deadline
		v.machine.HandleTimeout(v.clock)
	}
	v.discardsOutput, v.clock = false, handoff.ReplyArrival
	// Reusing the draws that delivered the reply would spare the next packets their loss.
	for range handoff.LinkPacketCount {
		v.link.SendUpstream(v.clock)
	}
	v.machine.HandleDatagram(v.clock, s.network.servers[handoff.Steering].getPeerID(), handoff.Reply)
	v.scheduleWakeUp(min(v.machine.GetDeadline(), v.leaveTime))
	return nil
}
