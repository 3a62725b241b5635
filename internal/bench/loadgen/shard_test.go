package loadgen

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/udp"
	"github.com/bolero-sports/spillway/internal/viewer"
)

const (
	millisecond = time.Millisecond
	// With its IP header, a datagram of this length takes 1 ms on the link and 0.1 ms on an edge's uplink.
	datagramLength = 1222
	nearEdge       = 0
	farEdge        = 1
)

// testShard is a shard with one viewer that joined at time 0. The test is its
// clock and its network: nothing passes through the socket.
type testShard struct {
	*shard
	generator *Generator
	viewer    *emulatedViewer
	session   wire.SessionID
}

func newTestShard(t *testing.T) *testShard {
	plan := parseScenario(t, `
duration: 100s
region_rtt: 60ms
regions:
  - {name: near, edges: [{count: 1, capacity: 100Mbps, max_viewers: 10}]}
  - {name: far, edges: [{count: 1, capacity: 100Mbps, max_viewers: 10}]}
channels: [{name: match, renditions: [1Mbps, 8Mbps, 9Mbps]}]
links: [{name: fixed, bandwidth: 10Mbps, rtt: 20ms, queue_depth: 10s}]
audience: [{viewers: {0s: 0}}]`)
	config := Config{Playback: Playback{WholeSegments: true}, Scenario: plan, Start: time.Now().Add(time.Hour), TokenKey: make([]byte, auth.MinKeyLength)}
	for node := range plan.Nodes {
		config.ViewerAddresses = append(config.ViewerAddresses, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(node+1)))
	}
	generator, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	s := &testShard{shard: generator.shards[0], generator: generator}
	s.wakeUps, s.upstream = newTimerWheel[*emulatedViewer](0), newTimerWheel[*message](0)
	t.Cleanup(func() {
		_ = s.close()
		_ = generator.arena.close()
	})
	if err := s.startViewer(&visit{leave: never}); err != nil {
		t.Fatal(err)
	}
	for session, viewer := range s.sessions {
		s.session, s.viewer = session, viewer
	}
	return s
}

func (s *testShard) buildBurst(edge int, session wire.SessionID, datagramCount int) *udp.Message {
	datagram := make([]byte, datagramLength)
	wire.Header{Type: wire.TypeAddressedSymbol, Session: session}.Append(datagram[:0])
	return &udp.Message{Data: slices.Repeat(datagram, datagramCount), From: s.config.ViewerAddresses[edge], SegmentSize: datagramLength}
}

// sendBurst returns the arrival times, after sentAt, of a burst for the viewer.
func (s *testShard) sendBurst(edge int, sentAt time.Duration, datagramCount int) (delays []time.Duration) {
	s.routeMessage(s.buildBurst(edge, s.session, datagramCount), sentAt)
	for s.viewer.inbox.getNextArrival() != never {
		delays = append(delays, s.viewer.inbox.popPacket().arrival-sentAt)
	}
	return delays
}

func expectDelays(t *testing.T, name string, actual []time.Duration, expectedMilliseconds ...float64) {
	t.Helper()
	if !slices.EqualFunc(actual, expectedMilliseconds, func(delay time.Duration, expected float64) bool {
		return (delay - time.Duration(expected*float64(millisecond))).Abs() < time.Microsecond
	}) {
		t.Errorf("%s: delays = %v, expected %v ms", name, actual, expectedMilliseconds)
	}
}

func TestDownstreamPath(t *testing.T) {
	s := newTestShard(t)
	expectDelays(t, "own region", s.sendBurst(nearEdge, time.Second, 3), 11.1, 12.1, 13.1)
	expectDelays(t, "other region", s.sendBurst(farEdge, 2*time.Second, 1), 41.1)

	s.routeMessage(s.buildBurst(nearEdge, s.session+1, 50), 3*time.Second)
	expectDelays(t, "behind another viewer's burst", s.sendBurst(nearEdge, 3*time.Second, 1), 16.1)
	for range 10 {
		s.routeMessage(s.buildBurst(nearEdge, s.session+1, 52), 4*time.Second)
	}
	expectDelays(t, "full egress queue", s.sendBurst(nearEdge, 4*time.Second, 1))
	sentBytes := s.run.GetEdgeLoads()[nearEdge].SentBytes.Sum(4*time.Second, 5*time.Second)
	testutil.ExpectNear(t, "bytes sent, dropped ones included", float64(sentBytes), 521*1250, 0)
}

func TestFaultsApplyForTheirDuration(t *testing.T) {
	s := newTestShard(t)
	for index, fault := range []scenario.Fault{
		{Action: scenario.ActionPartition},
		{Action: scenario.ActionPartition, KeepsViewerTraffic: true},
		{Action: scenario.ActionLimitCapacity, CapacityFactor: 0.05},
		{Action: scenario.ActionDegradeNetwork, Delay: 60 * millisecond},
		{Action: scenario.ActionDegradeNetwork, Loss: 0.5},
	} {
		fault.At, fault.Duration = time.Duration(index+1)*time.Second, time.Second
		s.generator.RecordFault(fault, []int{nearEdge})
	}
	expectDelays(t, "partition", s.sendBurst(nearEdge, time.Second, 2))
	expectDelays(t, "edge without a fault", s.sendBurst(farEdge, time.Second, 1), 41.1)
	expectDelays(t, "partition from servers", s.sendBurst(nearEdge, 2*time.Second, 1), 11.1)
	expectDelays(t, "limit_capacity", s.sendBurst(nearEdge, 3*time.Second, 2), 13, 15)
	expectDelays(t, "degrade_network", s.sendBurst(nearEdge, 4*time.Second, 1), 71.1)
	testutil.ExpectNear(t, "datagrams of 50 at 50% loss", float64(len(s.sendBurst(nearEdge, 5*time.Second, 50))), 25, 0.5)
	expectDelays(t, "after the faults", s.sendBurst(nearEdge, 6*time.Second, 1), 11.1)
}

func TestUpstreamPath(t *testing.T) {
	s := newTestShard(t)
	s.generator.RecordFault(scenario.Fault{Action: scenario.ActionPartition, Duration: time.Second}, []int{nearEdge})
	s.viewer.SendDatagram(s.network.servers[nearEdge].getPeerID(), []byte("partitioned"))
	s.viewer.SendDatagram(s.network.servers[farEdge].getPeerID(), []byte("far"))
	s.viewer.SendDatagram(s.viewer.ResolveEdge(&wire.Candidate{Address: netip.MustParseAddrPort("127.0.0.1:999")}), []byte("not a server"))
	arrivals := make(map[string]time.Duration)
	for now := time.Duration(0); now < time.Second; now += millisecond {
		s.upstream.expireItems(now, func(_ int64, sent *message) {
			if header, err := wire.ParseHeader(sent.data); err == nil && header.Type == wire.TypeJoin {
				arrivals["join in "+s.plan.Regions[sent.server.region].Name] = now
			} else {
				arrivals[string(sent.data)] = now
			}
		})
	}
	if len(arrivals) != 2 || arrivals["join in near"] != 11*millisecond || arrivals["far"] != 41*millisecond {
		t.Errorf("arrivals = %v, expected the join at 11ms and far at 41ms", arrivals)
	}
}

func TestReferenceIsWithinTheUsableShareOfTheLink(t *testing.T) {
	testutil.ExpectNear(t, "reference", float64(newTestShard(t).viewer.startEvent(history.KindJoin).Reference), 8e6, 0)
}

func TestDatagramPathDoesNotAllocate(t *testing.T) {
	s := newTestShard(t)
	// Without the state machine's retries, every allocation is the generator's.
	s.viewer.machine.Stop(0)
	s.sessions[s.session] = s.viewer
	burst := s.buildBurst(nearEdge, s.session, 40)
	allocationCount := testing.AllocsPerRun(100, func() {
		s.routeMessage(burst, s.horizon)
		s.horizon += 100 * millisecond
		s.wakeUps.expireItems(s.horizon, s.wakeViewer)
	})
	if allocationCount > 0 || s.viewer.inbox.getNextArrival() != never {
		t.Errorf("a burst caused %g allocations, and the next arrival is %s; expected none of either", allocationCount, s.viewer.inbox.getNextArrival())
	}
}

func TestLateShardDoesNotRetransmitBecauseOfItsOwnDelay(t *testing.T) {
	countJoinRequests := func(lag time.Duration) (count int) {
		s := newTestShard(t)
		s.config.Start = time.Now().Add(-lag)
		s.viewer.runUntil(500 * millisecond)
		s.upstream.expireItems(time.Second, func(int64, *message) { count++ })
		return count
	}
	if onTime, late := countJoinRequests(-time.Hour), countJoinRequests(time.Hour); late >= onTime/2 {
		t.Errorf("a late shard sent %d join requests and a punctual one %d, expected under half as many", late, onTime)
	}
}

func TestOnlyPlayingViewersWaitInTheBacklog(t *testing.T) {
	for segmentCount := range 2 {
		s := newTestShard(t)
		s.viewer.observed.session.SegmentCount = segmentCount
		s.routeMessage(s.buildBurst(nearEdge, s.session, 1), 0)
		s.horizon = 15 * millisecond
		s.wakeUps.expireItems(s.horizon, s.wakeViewer)
		if isWaiting := s.viewer.inbox.getNextArrival() != never; isWaiting != (segmentCount > 0) {
			t.Errorf("with %d segments: waiting = %t", segmentCount, isWaiting)
		}
		for !s.backlog.isEmpty() {
			s.runBacklog()
		}
		if expected := 11100 * time.Microsecond; s.viewer.clock != expected {
			t.Errorf("with %d segments: the packet was handled at %s, expected %s", segmentCount, s.viewer.clock, expected)
		}
	}
}

func TestAcceptedHandoffContinuesItsSession(t *testing.T) {
	s := newTestShard(t)
	session := s.session + 1
	s.generator.AcceptHandoff(t.Context(), &Handoff{
		ViewerID: 7, Leave: never, SessionID: session, ReplyArrival: 20 * millisecond, Packets: []HandoffPacket{{Arrival: 20 * millisecond, Datagram: []byte{0}}},
	})
	if err := s.startDueViewers(); err != nil {
		t.Fatal(err)
	}
	if resumed := s.sessions[session]; resumed == nil || resumed.visit.id != 7 || resumed.clock != 20*millisecond {
		t.Errorf("session %d belongs to %+v, expected viewer 7 at 20ms", session, resumed)
	}
}

// remoteRouter takes every edge for one of another machine.
type remoteRouter struct{ handoffs []*Handoff }

func (*remoteRouter) IsLocal(int) bool { return false }

func (r *remoteRouter) SendHandoff(_ int, handoff *Handoff) { r.handoffs = append(r.handoffs, handoff) }

func TestViewerWithAPartFromSteeringIsHandedOff(t *testing.T) {
	s, router := newTestShard(t), new(remoteRouter)
	s.config.Router = router
	s.viewer.endVisit()
	testutil.RequireSuccess(t, s.startViewer(&visit{leave: never}))
	for session, v := range s.sessions {
		s.routeMessage(s.buildBurst(s.plan.ListNodes(scenario.RoleSteering, 0)[0], session, 2), 0)
		v.HandleEvent(viewer.Event{Kind: viewer.EventPart, Sequence: 1, Length: 2, Data: []byte{0}})
		v.SendDatagram(s.network.servers[nearEdge].getPeerID(), nil)
	}
	if len(router.handoffs) != 1 || len(router.handoffs[0].Packets) != 2 || router.handoffs[0].SentBytes < 2*datagramLength {
		t.Errorf("got the handoffs %v, expected one with steering's 2 packets and their bytes", router.handoffs)
	}
}

func TestNoticeWithoutAnAnswerIsMarkedUnlessTheLinkDropsPackets(t *testing.T) {
	for _, testCase := range []struct {
		cause     error
		dropCount int
		expected  bool
	}{
		{viewer.ErrNoAnswer, 0, true},
		{viewer.ErrNoAnswer, minLinkLossDropCount, false},
		{viewer.ErrSourceLate, 0, false},
	} {
		s := newTestShard(t)
		for range testCase.dropCount {
			s.viewer.countLinkDrop(&s.network.servers[nearEdge])
		}
		s.viewer.HandleEvent(viewer.Event{Kind: viewer.EventStreamLate, Err: testCase.cause})
		if s.event.IsUnanswered != testCase.expected {
			t.Errorf("%+v: IsUnanswered = %t", testCase, s.event.IsUnanswered)
		}
	}
}
