package loadgen

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// The wakeSlot of a viewer that has no entry in the timer wheel.
const (
	notScheduled = math.MaxInt64
	// inBacklog precedes every slot, because the viewer is already due.
	inBacklog = math.MinInt64
)

// tokenLifetimeMargin keeps tokens valid beyond the end of the run, whatever the clock skew.
const tokenLifetimeMargin = time.Hour

// emulatedViewer is one viewer.Viewer with its emulated link. It is the state machine's viewer.Host.
type emulatedViewer struct {
	shard *shard
	port  *port
	// address is not set if the viewer shares that of its port.
	address netip.Addr
	machine *viewer.Viewer
	inbox   inbox
	// clock is the emulated time of the latest call to playout.
	clock     time.Duration
	leaveTime time.Duration
	wakeSlot  int64
	// nextInBacklog and dueSince belong to the shard's backlog.
	nextInBacklog *emulatedViewer
	dueSince      time.Duration
	// delayTolerance is how late the viewer may run without any visible effect, because
	// what it sends is not due at the socket until it has crossed the link.
	// Running late handles more packets at once. It is 0 until the first segment.
	delayTolerance time.Duration
	// sendLag is how late a shard that is behind sends the viewer's unanswered
	// datagram. Its timeouts wait that much longer: retransmitting because of the
	// generator's own delay would add to that delay without limit.
	sendLag   time.Duration
	sentBytes int64
	region    int
	link      netem.Link

	// edge is the server of the latest event, or nil. edgeDropCount is how many
	// packets to or from it the link has dropped since one last arrived.
	edge            *server
	edgeDropCount   int
	followsLinkLoss bool
	// dropCountSinceSegment is how many packets the link has dropped since the latest segment.
	dropCountSinceSegment int

	// pending is nil once the viewer is certain to stay on this generator.
	pending *pendingHandoff
	// discardsOutput discards the viewer's datagrams and events after a handoff.
	discardsOutput bool
	// Another generator has already sent the viewer's requests to steering until repeatEndTime.
	repeatEndTime time.Duration
	// nextSessionID, if not 0, is the ID that a resumed join had.
	nextSessionID wire.SessionID

	prefix bundlePrefix

	// browserConnections is nil unless the viewer is a browser.
	browserConnections map[*server]*browserConnection

	visit    *visit
	observed observedViewer
}

func (s *shard) startViewer(visit *visit) error {
	v, err := s.createViewer(visit)
	if err != nil {
		return err
	}
	if s.config.Router != nil {
		v.pending = new(pendingHandoff)
	}
	v.observeEvent(v.startJoinEvent())
	v.machine.Start(v.clock)
	v.scheduleWakeUp(min(v.machine.GetDeadline(), v.leaveTime))
	return nil
}

func (s *shard) createViewer(visit *visit) (*emulatedViewer, error) {
	v := &emulatedViewer{
		shard: s, port: s.ports[s.createdViewerCount%len(s.ports)], visit: visit, clock: visit.join, leaveTime: min(visit.leave, s.plan.Duration), wakeSlot: notScheduled,
		repeatEndTime: math.MinInt64,
		region:        int(visit.region), link: s.network.newLink(visit),
	}
	channel := s.plan.Channels[visit.channel].Name
	token, err := auth.MintToken(s.config.TokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Subject: strconv.FormatUint(visit.id, 36), Channels: []string{channel},
		ExpiresAt: s.config.Start.Add(s.plan.Duration + tokenLifetimeMargin), Limits: s.config.getTokenLimits(),
	})
	if err = errors.Join(err, s.assignAddress(v)); err == nil {
		config := viewer.Config{
			Selection: viewer.Selection{Channel: channel, ReplayOffset: visit.replayOffset, Tracks: visit.formatTrackSelection(s.plan)},
			Token:     token, Steering: s.network.steering[visit.region], PlaysParts: !s.config.WholeSegments, AdjustsSpeed: !s.config.FixedSpeed,
			RegionHint: s.plan.Regions[visit.region].Name, NetworkHint: visit.formatNetworkHint(s.plan),
			ComputeDigest: s.digests.computeDigest, SharesAddress: !v.address.IsValid(),
		}
		if visit.isBrowser(s.plan) {
			if config.SharesAddress {
				return nil, errBrowserAddress
			}
			v.browserConnections = map[*server]*browserConnection{}
			config.Player, config.ProvesAddress, config.PlaysParts = wire.PlayerBrowser, true, false
		}
		v.machine, err = viewer.NewViewer(config, v)
	}
	if err != nil {
		return nil, fmt.Errorf("create viewer %d: %w", visit.id, err)
	}
	s.viewers[v] = struct{}{}
	s.createdViewerCount++
	return v, nil
}

func (v *emulatedViewer) startJoinEvent() *history.Event {
	event := v.startEvent(history.KindJoin)
	event.Profile = v.visit.buildProfile(v.shard.plan, &v.link)
	return event
}

// runUntil handles, in order of time, the arrivals, timeouts and departure that are due at horizon.
func (v *emulatedViewer) runUntil(horizon time.Duration) {
	// earliestTimeout stops a deadline that a timeout leaves in the past from spinning the loop.
	earliestTimeout := v.clock
	for {
		arrival, deadline := v.inbox.getNextArrival(), max(earliestTimeout, v.machine.GetDeadline())
		deadline += min(v.sendLag, never-max(0, deadline))
		next := min(arrival, deadline, v.leaveTime)
		if next > horizon {
			v.flushBrowserPackets()
			v.scheduleWakeUp(next)
			return
		}
		v.clock = max(v.clock, next)
		switch next {
		case v.leaveTime:
			v.endVisit()
			return
		case arrival:
			v.deliverPacket(v.inbox.popPacket())
		default:
			earliestTimeout = v.clock + pollInterval
			v.machine.HandleTimeout(v.clock)
		}
	}
}

func (v *emulatedViewer) deliverPacket(packet packet) {
	server := packet.message.server
	if server == v.edge {
		v.edgeDropCount = 0
	}
	v.sendLag = 0
	if datagram := packet.getDatagram(); !udp.IsQUICPacket(datagram) {
		v.machine.HandleDatagram(v.clock, server.getPeerID(), datagram)
	} else if session := v.browserConnections[server]; session != nil {
		session.batch = append(session.batch, slices.Clone(datagram))
	}
	v.shard.releaseMessage(packet.message)
}

// scheduleWakeUp leaves an earlier wake-up in place, which then schedules the next.
func (v *emulatedViewer) scheduleWakeUp(due time.Duration) {
	if slot := v.shard.wakeUps.getSlot(due + v.delayTolerance); slot < v.wakeSlot {
		v.wakeSlot = slot
		v.shard.wakeUps.addItem(slot, v)
	}
}

func (v *emulatedViewer) endVisit() {
	v.machine.Stop(v.clock)
	if !v.discardsOutput {
		v.observeEvent(v.startEvent(history.KindLeave))
	}
	for v.inbox.getNextArrival() != never {
		v.shard.releaseMessage(v.inbox.popPacket().message)
	}
	v.wakeSlot = notScheduled
	delete(v.shard.viewers, v)
	v.shard.releaseAddress(v)
}

// passDownstream puts packet, which left its server at departure, on the viewer's link.
func (v *emulatedViewer) passDownstream(packet packet, departure, faultDelay time.Duration) {
	server, length := packet.message.server, int(packet.length)+netem.IPv4HeaderLength
	if length > netem.MaxPacketLength {
		return
	}
	// The path's delay is added after the link's queue, which is equivalent and
	// keeps the queue's input in the order of the socket.
	v.countLinkPacket()
	arrival, isDelivered := v.link.SendDownstream(departure, length)
	if !isDelivered {
		v.countLinkDrop(server)
		return
	}
	packet.arrival = arrival + v.getRegionDelay(server) + faultDelay
	if v.pending != nil {
		v.pending.packets = append(v.pending.packets, HandoffPacket{server.node, packet.arrival, slices.Clone(packet.getDatagram())})
	}
	packet.message.referenceCount++
	v.inbox.pushPacket(packet)
	v.scheduleWakeUp(packet.arrival)
}

// passUpstream queues a copy of datagram for the socket until it has crossed the link.
func (v *emulatedViewer) passUpstream(now time.Duration, server *server, datagram []byte) {
	v.countLinkPacket()
	arrival, isDelivered := v.link.SendUpstreamPacket(now, len(datagram)+netem.IPv4HeaderLength)
	if !isDelivered {
		v.countLinkDrop(server)
		return
	}
	conditions := v.shard.run.GetConditions(server.node, arrival)
	if v.shard.drawLoss(conditions.Loss) {
		return
	}
	arrival += v.getRegionDelay(server) + conditions.Delay
	v.sendLag = max(0, v.shard.getTime()-arrival-maxLoopDelay-v.shard.config.TimerSlack)
	upstream := v.shard.upstream
	message := v.shard.copyMessage(server, datagram)
	message.port, message.source = v.port, v.address
	upstream.addItem(upstream.getSlot(arrival), message)
}

func (v *emulatedViewer) countLinkDrop(server *server) {
	v.dropCountSinceSegment++
	if server == v.edge {
		v.edgeDropCount++
	}
}

func (v *emulatedViewer) getRegionDelay(server *server) time.Duration {
	if server.region == v.region {
		return 0
	}
	return v.shard.plan.GetRegionRTT(v.region, server.region) / 2
}
