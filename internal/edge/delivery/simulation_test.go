package delivery

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

const (
	testChannelName                       = "final"
	edgePeer, steeringPeer playout.PeerID = 1, 2
	// simulationStart leaves time for the segments that precede the first join, and ages the edge past fresh tickets.
	simulationStart = 20 * time.Second
)

var (
	testKeys = [][]byte{bytes.Repeat([]byte{7}, auth.MinKeyLength)}
)

// simulation runs one Engine and real viewers on a virtual clock. Its times count from simulationStart.
type simulation struct {
	testing.TB
	now       time.Duration
	events    testutil.EventQueue
	random    netem.Random
	shared    *Shared
	engine    *Engine
	channel   *testChannel
	estimator *admission.CapacityEstimator
	uplink    *netem.EgressQueue
	viewers   map[netip.AddrPort]*testViewer
	verifier  *auth.TokenVerifier
	token     string
	// prefixCount, if not 0, is the number of /24 prefixes over which further viewers are spread.
	prefixCount int
	// editTicket, if set, changes each ticket before it is sealed.
	editTicket func(*auth.Ticket)

	// worker is nil while the edge's processor is infinitely fast.
	worker *slowWorker
	// During edgePauses only the edge's kernel runs. During viewerPauses no viewer's host does.
	edgePauses, viewerPauses pauseSchedule

	wakeTime     time.Duration
	message      outputMessage
	messageCount int
	// sentBytes counts the IP bytes that the edge sent to each address.
	sentBytes map[netip.AddrPort]int
	// unroutedDatagrams were sent to addresses that no testViewer has.
	unroutedDatagrams [][]byte
}

type outputMessage struct {
	destination netip.AddrPort
	segmentSize int
	data        []byte
}

func newSimulation(tb testing.TB, capacity float64, maxViewers int, bitrates ...int64) *simulation {
	tb.Helper()
	s := &simulation{
		TB: tb, random: netem.NewRandom(1, 1), wakeTime: NoDeadline, viewers: map[netip.AddrPort]*testViewer{},
		sentBytes: map[netip.AddrPort]int{}, uplink: netem.NewEgressQueue(capacity), estimator: admission.NewCapacityEstimator(capacity),
	}
	s.channel = newTestChannel(s, bitrates)
	s.shared = &Shared{
		EdgeID: 1, Catalog: s.channel, Epoch: time.Unix(1_800_000_000, 0), ObserveJoin: func(time.Duration) {},
		Ledger: admission.NewLedger(capacity, maxViewers), Pacer: pacing.NewPacer(capacity),
	}
	s.shared.Settings.Store(&config.EdgeSettings{Repair: config.RepairTail, SharedBudget: true})
	s.shared.Tickets.Store(testutil.RequireValue(auth.NewTicketCipher(testKeys)))
	s.verifier = testutil.RequireValue(auth.NewTokenVerifier(testKeys))
	s.token = testutil.RequireValue(auth.MintToken(testKeys[0], auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{testChannelName}, ExpiresAt: s.shared.Epoch.Add(time.Hour),
	}))
	s.engine = NewEngine(s.shared, s)
	s.channel.publishSegment()
	s.shared.Audience.Clock = &s.shared.Clock
	s.scheduleAt(admission.ObservationInterval, func() { s.superviseCapacity(maxViewers) })
	s.runUntil(0)
	return s
}

// runWithSeeds runs test for each of seeds in parallel. It passes the seed for the simulation's random source.
func runWithSeeds(t *testing.T, test func(t *testing.T, random netem.Random), seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, netem.NewRandom(seed, 1))
		})
	}
}

func (s *simulation) superviseCapacity(maxViewers int) {
	interval, wasPaused := s.shared.Clock.Advance(s.now)
	observedInterval := interval
	if wasPaused || !s.shared.Settings.Load().SharedBudget {
		observedInterval = 0
	}
	observation := s.shared.Ledger.TakeObservation(observedInterval)
	s.estimator.SetFloor(s.shared.Ledger.GetLoad().Floor)
	s.estimator.Update(observation, interval)
	s.shared.Ledger.SetLimits(s.estimator.GetCapacity(), maxViewers)
	s.shared.Ledger.SetUncutCapacity(s.estimator.GetUncutCapacity())
	dueTime, deliveredTime := s.shared.Ledger.AdvanceTime(interval)
	s.shared.Pacer.SetCut(s.estimator.GetCapacity(), s.estimator.GetUncutCapacity())
	nextTime := s.edgePauses.getResumeTime(s.now.Truncate(admission.ObservationInterval) + admission.ObservationInterval)
	if s.worker != nil {
		s.worker.limitLoad(admission.ProcessorSample{Interval: interval, CoreCount: 1, DueTime: dueTime, DeliveredTime: deliveredTime})
		nextTime = max(nextTime, s.worker.pauseEndTime)
	}
	s.scheduleAt(nextTime, func() { s.superviseCapacity(maxViewers) })
}

func (s *simulation) scheduleAt(dueTime time.Duration, run func()) {
	s.events.Schedule(max(dueTime, s.now), run)
}

// runUntil processes events up to offset after simulationStart.
func (s *simulation) runUntil(offset time.Duration) {
	for s.events.HasDueEvent(simulationStart + offset) {
		next := s.events.PopEarliest()
		s.now = next.DueTime
		next.Run()
	}
	s.now = simulationStart + offset
}

// advanceEngine runs the engine as a worker does: now, and then at the first tick after its deadline.
func (s *simulation) advanceEngine() {
	if s.worker != nil {
		return
	}
	if resumeTime := s.edgePauses.getResumeTime(s.now); resumeTime > s.now {
		s.scheduleAt(resumeTime, s.advanceEngine)
		return
	}
	for callCount := 0; s.engine.GetDeadline() <= s.now; callCount++ {
		if callCount > 10_000 {
			s.Fatalf("the engine makes no progress at %v", s.now)
		}
		s.engine.Advance(s.now)
	}
	s.flushDatagrams()
	workerTick := s.engine.GetTickInterval(s.now)
	if deadline := s.engine.GetDeadline(); deadline < s.wakeTime-workerTick {
		wakeTime := deadline.Truncate(workerTick) + workerTick
		s.wakeTime = wakeTime
		s.scheduleAt(wakeTime, func() {
			if s.wakeTime == wakeTime {
				s.wakeTime = NoDeadline
				s.advanceEngine()
			}
		})
	}
}

func (s *simulation) deliverToEdge(from netip.AddrPort, datagram []byte) {
	if s.worker != nil {
		s.worker.queueDatagram(from, datagram)
		return
	}
	s.engine.HandleDatagram(s.now, from, datagram)
	s.advanceEngine()
}

// answerJoin stands in for steering: every ticket names the one edge.
func (s *simulation) answerJoin(viewer *testViewer, datagram []byte) {
	var responder auth.JoinResponder
	wallTime := s.shared.Epoch.Add(s.now)
	if err := responder.Parse(datagram); err != nil {
		s.Fatal(err)
	}
	if status := responder.Verify(s.verifier, wallTime); status == wire.JoinExpiredToken {
		viewer.receiveDatagram(s.now, steeringPeer, responder.AppendRefusal(nil, status, 0))
		return
	} else if status != wire.JoinAccepted {
		s.Fatal("steering rejected a join")
	}
	ticket := auth.Ticket{
		Session: responder.Request.Session, Channel: testChannelName, Address: viewer.address.Addr(), IssuedAt: wallTime,
		Network: viewer.network, Candidates: []wire.EdgeID{s.shared.EdgeID},
	}
	ticket.SetGrant(responder.Grant)
	if s.editTicket != nil {
		s.editTicket(&ticket)
	}
	candidates := []wire.Candidate{{ID: s.shared.EdgeID, Address: netip.MustParseAddrPort("192.0.2.1:7000")}}
	viewer.receiveDatagram(s.now, steeringPeer, responder.AppendAcceptance(nil, s.shared.Tickets.Load(), &ticket, candidates, nil))
}

func (s *simulation) Add(destination netip.AddrPort, datagram []byte) {
	s.Begin(destination, len(datagram))
	s.Append(datagram)
}

func (s *simulation) Begin(destination netip.AddrPort, segmentSize int) {
	s.messageCount++
	s.flushDatagrams()
	s.message = outputMessage{destination: destination, segmentSize: segmentSize}
}

func (s *simulation) Reserve(length int) []byte {
	s.Append(make([]byte, length))
	return s.message.data[len(s.message.data)-length:]
}

func (s *simulation) Append(data []byte) { s.message.data = append(s.message.data, data...) }

func (*simulation) SetECNCapable() {}

func (s *simulation) AppendShared(data []byte, _ any) { s.Append(data) }

// flushDatagrams cuts the current message into datagrams, and passes them through the uplink.
func (s *simulation) flushDatagrams() {
	for data := s.message.data; len(data) > 0; {
		length := min(len(data), s.message.segmentSize)
		if length > wire.MaxDatagramSize || len(s.message.data) > 65507 {
			s.Fatalf("the edge sent a datagram of %d bytes in a message of %d", length, len(s.message.data))
		}
		s.sentBytes[s.message.destination] += length + wire.IPOverhead
		departure, isAccepted := s.uplink.Enqueue(s.now, length+wire.IPOverhead)
		viewer := s.viewers[s.message.destination]
		if isAccepted && viewer != nil && viewer.sharedLink != nil {
			departure, isAccepted = viewer.sharedLink.Enqueue(departure, length+wire.IPOverhead)
		}
		if isAccepted && viewer != nil {
			viewer.receiveDatagram(departure, edgePeer, data[:length:length])
		} else if viewer == nil {
			s.unroutedDatagrams = append(s.unroutedDatagrams, data[:length:length])
		}
		data = data[length:]
	}
	s.message = outputMessage{}
}
