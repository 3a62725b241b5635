package viewer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/firstpart"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	edgeCapacity = 10e9
	// supervisionInterval is how soon an edge acts on a new entry or a changed field of its testEdge.
	supervisionInterval = 10 * millisecond
)

var (
	testTicketCipher, _ = auth.NewTicketCipher(testKeys)
	testVerifier, _     = auth.NewTokenVerifier(testKeys)
	viewerAddress       = netip.MustParseAddrPort("198.18.0.1:5000")
)

// testSteering names the edges that are not excluded, in order, and sends first parts with the production code.
type testSteering struct {
	*simulation
	peer       PeerID
	extraDelay time.Duration
	isDead     bool
	refusal    wire.JoinStatus
	retryAfter time.Duration
	joinCount  int
	// probesEdges lets the node know which edges are dead.
	probesEdges bool
	// clockOffset is added to the node's wall clock.
	clockOffset time.Duration
	// lastRequest is the latest request, without its slices.
	lastRequest wire.JoinRequest

	firstParts *firstpart.Sender
	responder  auth.JoinResponder
	symbols    [][]byte
}

func (n *testSteering) handleJoin(datagram []byte) {
	if n.isDead || n.responder.Parse(datagram) != nil {
		return
	}
	join := &n.responder.Request
	n.joinCount, n.lastRequest = n.joinCount+1, *join
	request := firstpart.Request{Tag: n.responder.GetTag(), From: viewerAddress}
	exchange := n.firstParts.Find(n.now, request)
	if exchange == nil {
		var recent []firstpart.Segment
		for segments := n.listSegments(n.now); join.NeedsFirstPart && n.sendsFirstParts && n.refusal == 0 && len(recent) < 3; {
			segment := firstpart.Segment{Entry: segments[len(segments)-3+len(recent)].Entry, DueTime: segments[len(segments)-3+len(recent)].DueTime}
			if firstpart.CanSend(segment.Entry, 0) {
				segment.Encoded = n.getEncoding(segment.Entry, 0)
			}
			recent = append(recent, segment)
		}
		proof, err := testTicketCipher.Open(join.AddressProof)
		exchange = n.firstParts.Begin(n.now, request, join.Session, recent, err == nil && n.firstParts.ConsumeProof(n.now, &proof, viewerAddress.Addr()))
	}
	exchange.AnswerCopy(n.now, len(datagram), n)
	n.flushSymbols()
}

func (n *testSteering) BeginSymbols(count, length int) []byte {
	space := make([]byte, count*length)
	n.symbols = slices.AppendSeq(n.symbols, slices.Chunk(space, length))
	return space
}

func (n *testSteering) flushSymbols() {
	for _, symbol := range n.symbols {
		n.sendDownstream(n.peer, symbol)
	}
	n.symbols = nil
}

func (n *testSteering) SendReply(announcement *wire.Announcement) int {
	n.flushSymbols()
	join, wallTime := &n.responder.Request, testEpoch.Add(n.now+n.clockOffset)
	status := n.responder.Verify(testVerifier, wallTime)
	ticket := auth.Ticket{Session: join.Session, Channel: join.Channel, IssuedAt: wallTime, Network: n.network}
	ticket.SetGrant(n.responder.Grant)
	if !n.hasChangedAddress {
		ticket.Address = viewerAddress.Addr()
	}
	var candidates []wire.Candidate
	for _, edge := range n.edges {
		if join.CurrentEdge == edge.shared.EdgeID {
			n.responder.IsEdgeDown = n.probesEdges && edge.isDead
		}
		isCurrent := join.Reason == wire.ReasonRebalance && join.CurrentEdge == edge.shared.EdgeID
		if !slices.Contains(join.Excluded, edge.shared.EdgeID) && !isCurrent && join.Reason != wire.ReasonPrepare {
			candidates = append(candidates, wire.Candidate{ID: edge.shared.EdgeID, Address: viewerAddress})
			ticket.Candidates = append(ticket.Candidates, edge.shared.EdgeID)
		}
	}
	switch {
	case n.refusal != 0:
		status = n.refusal
	case len(candidates) == 0 && join.Reason != wire.ReasonPrepare:
		status = wire.JoinNoCapacity
	}
	reply := n.responder.AppendRefusal(nil, status, n.retryAfter)
	if status == wire.JoinAccepted {
		reply = n.responder.AppendAcceptance(nil, testTicketCipher, &ticket, candidates, announcement)
	}
	n.sendDownstream(n.peer, reply)
	return len(reply)
}

// testEdge runs the production delivery.Engine, and is its delivery.Output.
type testEdge struct {
	*simulation
	peer PeerID
	// A dead edge is paused: it keeps its sessions until they expire.
	isDead, isDraining, isFull bool
	// From cutStart to cutEnd, the edge learns of no new segment.
	cutStart, cutEnd time.Duration
	// getStreamDelay, if set, returns how long the next datagram blocks all later ones, as on TCP. They are blocked until streamTime.
	getStreamDelay func() time.Duration
	streamTime     time.Duration
	// inputDelay precedes the handling of each datagram, except for a random promptShare. With isFetchStuck the edge has no segment's bytes.
	inputDelay   time.Duration
	promptShare  float64
	isFetchStuck bool
	// runPeriod, unless 0, is the only period at which the edge gets a core.
	runPeriod time.Duration
	// lastAttach is the latest request for a session.
	lastAttach wire.Attach

	shared        *delivery.Shared
	engine        *delivery.Engine
	knownSequence uint64
	wakeTime      time.Duration
	message       []byte
	datagramSize  int
}

func newTestEdge(s *simulation, peer PeerID) *testEdge {
	e := &testEdge{simulation: s, peer: peer, wakeTime: NoDeadline}
	e.startEngine()
	s.scheduleEvent(s.now, e.supervise)
	return e
}

// startEngine forgets all sessions, as a restart does.
func (e *testEdge) startEngine() {
	e.shared = &delivery.Shared{
		EdgeID: wire.EdgeID(e.peer), Catalog: edgeCatalog{e}, Epoch: testEpoch, ObserveJoin: func(time.Duration) {},
		Ledger: admission.NewLedger(edgeCapacity, 10), Pacer: pacing.NewPacer(edgeCapacity),
	}
	e.shared.Settings.Store(&config.EdgeSettings{Repair: config.RepairTail, SharedBudget: true})
	e.shared.Tickets.Store(testTicketCipher)
	e.engine = delivery.NewEngine(e.shared, e)
}

func (e *testEdge) getAdmissionCount() int {
	return int(e.shared.Counters.Joins.Load() + e.shared.Counters.Resumes.Load())
}

func (e *testEdge) getSessionCount() int { return e.shared.Ledger.GetLoad().ViewerCount }

func (e *testEdge) supervise() {
	e.scheduleEvent(e.now+supervisionInterval, e.supervise)
	if e.isDead || e.getSessionCount() == 0 {
		return
	}
	e.applyLimits()
	e.shared.Ledger.AdvanceTime(supervisionInterval)
	e.shared.Ledger.EvictExpired(testEpoch.Add(e.now))
	if recent := (edgeCatalog{e}).ListRecent(); recent[len(recent)-1].Sequence != e.knownSequence {
		e.knownSequence = recent[len(recent)-1].Sequence
		e.engine.HandleEntry(e.now, e.config.Channel)
	}
	e.advanceEngine()
}

func (e *testEdge) applyLimits() {
	maxViewers := 10
	if e.isFull {
		maxViewers = e.getSessionCount()
	}
	e.shared.Ledger.SetLimits(edgeCapacity, maxViewers)
	if e.shared.IsLeaving.Swap(e.isDraining) != e.isDraining {
		e.engine.BroadcastStatus(e.now)
	}
}

func (e *testEdge) handleDatagram(datagram []byte) {
	if e.isDead {
		return
	}
	if sealed, err := wire.ParseAttachTicket(datagram); err == nil {
		if ticket, err := testTicketCipher.Open(sealed); err == nil {
			sealer := wire.NewSealer(ticket.Secret, 0)
			_, _ = sealer.Open(slices.Clone(datagram), &e.lastAttach)
		}
	}
	e.applyLimits()
	e.engine.HandleDatagram(e.now, viewerAddress, datagram)
	e.advanceEngine()
}

// getRunTime returns when the edge handles what is due at dueTime.
func (e *testEdge) getRunTime(dueTime time.Duration) time.Duration {
	if e.runPeriod == 0 {
		return dueTime
	}
	return (dueTime + e.runPeriod - 1).Truncate(e.runPeriod)
}

func (e *testEdge) advanceEngine() {
	if runTime := e.getRunTime(e.now); runTime > e.now {
		e.scheduleEvent(runTime, e.advanceEngine)
		return
	}
	for e.engine.GetDeadline() <= e.now {
		e.engine.Advance(e.now)
	}
	e.flushMessage()
	if deadline := e.engine.GetDeadline(); deadline < e.wakeTime || e.wakeTime <= e.now {
		e.wakeTime = deadline
		e.scheduleEvent(deadline, func() {
			if e.wakeTime == deadline && !e.isDead {
				e.advanceEngine()
			}
		})
	}
}

func (e *testEdge) Add(destination netip.AddrPort, datagram []byte) {
	e.Begin(destination, len(datagram))
	e.AppendShared(datagram, nil)
}

func (e *testEdge) Begin(_ netip.AddrPort, segmentSize int) {
	e.flushMessage()
	e.datagramSize = segmentSize
}

func (e *testEdge) Reserve(length int) []byte {
	e.AppendShared(make([]byte, length), nil)
	return e.message[len(e.message)-length:]
}

func (*testEdge) SetECNCapable() {}

func (e *testEdge) AppendShared(data []byte, _ any) { e.message = append(e.message, data...) }

func (e *testEdge) flushMessage() {
	for datagram := range slices.Chunk(e.message, max(e.datagramSize, 1)) {
		if e.getStreamDelay == nil {
			e.sendDownstream(e.peer, datagram)
			continue
		}
		e.streamTime = max(e.streamTime, e.now) + e.getStreamDelay() + time.Microsecond
		e.scheduleEvent(e.streamTime, func() { e.sendDownstream(e.peer, datagram) })
	}
	e.message = nil
}
