package viewer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	millisecond     = time.Millisecond
	second          = time.Second
	segmentDuration = 2 * second
	// startTime is when the viewer joins. Segment n is saved at n*segmentDuration.
	startTime = 100 * second
)

var testKeys = [][]byte{bytes.Repeat([]byte{7}, auth.MinKeyLength)}

// simulation runs one Viewer against scripted servers on a virtual clock, and is its Host.
type simulation struct {
	t       testing.TB
	now     time.Duration
	actions testutil.EventQueue
	random  *rand.Rand
	link    netem.Link
	viewer  *Viewer
	config  Config

	steering []*fakeSteering
	edges    []*fakeEdge
	// getSaveTime and isGap define the channel's timeline.
	getSaveTime   func(sequence uint64) time.Duration
	isGap         func(sequence uint64) bool
	segmentLength int
	// filterDownstream may modify a datagram, and drops it by returning false.
	filterDownstream func(datagram []byte) bool

	events      []Event
	sentCounts  map[wire.Type]int
	sessionIDs  map[wire.SessionID]bool
	bufferCount int
	searchCount int
}

func createLinkClass(bandwidth float64, roundTrip time.Duration, loss float64) *netem.LinkClass {
	return &netem.LinkClass{
		Bandwidth: netem.NewConstant(bandwidth), RTT: netem.NewConstant(roundTrip),
		Loss: netem.NewConstant(loss), QueueDepth: 200 * millisecond,
	}
}

// newSimulation has two regions of two steering nodes each, three edges, and a clean 40 ms link.
func newSimulation(t testing.TB, seed uint64) *simulation {
	token, err := auth.MintToken(testKeys[0], auth.Claims{Audience: auth.AudienceUDP, Channels: []string{"final"}, ExpiresAt: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	s := &simulation{
		t: t, now: startTime, random: rand.New(rand.NewPCG(seed, 0)), segmentLength: 20_000,
		link:             netem.NewLink(createLinkClass(20e6, 40*millisecond, 0), seed, 0),
		config:           Config{Token: token, Selection: Selection{Channel: "final"}, Steering: make([][]PeerID, 2)},
		getSaveTime:      func(sequence uint64) time.Duration { return time.Duration(sequence) * segmentDuration },
		isGap:            func(uint64) bool { return false },
		filterDownstream: func([]byte) bool { return true },
		sentCounts:       map[wire.Type]int{}, sessionIDs: map[wire.SessionID]bool{},
	}
	for index := range 4 {
		node := &fakeSteering{simulation: s, address: PeerID(100 + index)}
		s.steering = append(s.steering, node)
		s.config.Steering[index/2] = append(s.config.Steering[index/2], node.address)
	}
	for index := range 3 {
		s.edges = append(s.edges, &fakeEdge{simulation: s, peer: PeerID(index + 1), Candidate: wire.Candidate{
			ID: wire.EdgeID(index + 1), Address: netip.MustParseAddrPort(fmt.Sprintf("198.51.100.%d:443", index+1)),
		}})
	}
	return s
}

func (s *simulation) setLink(class *netem.LinkClass) {
	s.link = netem.NewLink(class, s.random.Uint64(), s.now)
}

func (s *simulation) start() {
	var err error
	if s.viewer, err = NewViewer(s.config, s); err != nil {
		s.t.Fatal(err)
	}
	s.viewer.Start(s.now)
}

func (s *simulation) scheduleEvent(at time.Duration, run func()) {
	s.actions.Schedule(at, run)
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for repeatCount := 0; ; repeatCount++ {
		deadline := max(s.now, s.viewer.GetDeadline())
		switch {
		case s.actions.HasDueEvent(min(deadline, end)):
			action := s.actions.PopEarliest()
			s.now, repeatCount = max(s.now, action.DueTime), 0
			action.Run()
		case deadline > end:
			s.now = end
			return
		case deadline == s.now && repeatCount > 3:
			s.t.Fatalf("HandleTimeout does not advance the deadline at %s", s.now)
		default:
			if deadline > s.now {
				s.now, repeatCount = deadline, 0
			}
			s.viewer.HandleTimeout(s.now)
		}
	}
}

// finish stops the viewer, and checks what must hold in every run.
func (s *simulation) finish() {
	s.t.Helper()
	s.viewer.Stop(s.now)
	if s.bufferCount != 0 || len(s.sessionIDs) != 0 || s.viewer.GetDeadline() != NoDeadline {
		s.t.Errorf("after Stop: %d buffers, %d session IDs, deadline %s", s.bufferCount, len(s.sessionIDs), s.viewer.GetDeadline())
	}
	var next uint64
	lastTime := s.events[0].Time
	for _, event := range s.events {
		if event.Kind == EventAttached || event.Kind == EventUnreachable || event.Kind == EventJump {
			continue
		}
		if event.Time-lastTime >= 5*second {
			s.t.Errorf("no event from %s to %s", lastTime, event.Time)
		}
		lastTime = event.Time
		if event.Kind != EventSegment && event.Kind != EventSkip {
			continue
		}
		if next != 0 && event.Sequence != next {
			s.t.Errorf("event has sequence %d, expected %d", event.Sequence, next)
		}
		next = max(event.Sequence, event.LastSequence) + 1
	}
}

func (s *simulation) listEvents(kind EventKind) []Event {
	return slices.DeleteFunc(slices.Clone(s.events), func(event Event) bool { return event.Kind != kind })
}

func (s *simulation) expectCounts(expected map[EventKind]int) {
	s.t.Helper()
	for kind, count := range expected {
		if events := s.listEvents(kind); len(events) != count {
			s.t.Errorf("got %d events of kind %d, expected %d: %+v", len(events), kind, count, events)
		}
	}
}

func (s *simulation) getTotalStall() (total time.Duration) {
	for _, event := range s.events {
		total += event.Stall
	}
	return total
}

func (s *simulation) getNewestSequence(now time.Duration) uint64 {
	return uint64(sort.Search(10_000, func(index int) bool { return s.getSaveTime(uint64(index+1)) > now }))
}

// getLongestLagExcess rebuilds the playhead from the events alone, and returns the
// longest time for which it was over three segments behind. A frozen playhead counts only from frozenSince.
func (s *simulation) getLongestLagExcess(since, frozenSince time.Duration) (longest time.Duration) {
	const step = 10 * millisecond
	var bufferEnd, bufferEndTime, excess time.Duration
	events := s.events
	for now := startTime; now < s.now; now += step {
		for ; len(events) > 0 && events[0].Time <= now; events = events[1:] {
			switch event := events[0]; {
			case event.Kind == EventSegment || event.SkipReason == SkipGap:
				bufferEnd, bufferEndTime = time.Duration(event.Sequence)*segmentDuration, event.PlayAt+event.Duration-event.StartOffset
			case event.Kind == EventJump:
				position := time.Duration(event.Sequence-1)*segmentDuration + event.StartOffset
				bufferEnd = max(bufferEnd, position)
				bufferEndTime = event.Time + bufferEnd - position
			}
		}
		lag := time.Duration(s.getNewestSequence(now))*segmentDuration - bufferEnd + max(0, bufferEndTime-now)
		if excess += step; bufferEnd == 0 || now < since || now < frozenSince && now >= bufferEndTime || lag <= 3*segmentDuration {
			excess = 0
		}
		longest = max(longest, excess)
	}
	return longest
}

func (s *simulation) createSegment(sequence uint64) []byte {
	return bytes.Repeat([]byte{byte(sequence)}, s.segmentLength+int(sequence))
}

func (s *simulation) sendDownstream(from PeerID, datagram []byte) {
	if !s.filterDownstream(datagram) {
		return
	}
	if arrival, isDelivered := s.link.SendDownstream(s.now, len(datagram)+wire.IPOverhead); isDelivered {
		s.scheduleEvent(arrival, func() { s.viewer.HandleDatagram(s.now, from, datagram) })
	}
}

func (s *simulation) SendDatagram(to PeerID, datagram []byte) {
	header, err := wire.ParseHeader(datagram)
	if err != nil || !s.sessionIDs[header.Session] {
		s.t.Fatalf("viewer sent a datagram with header %+v, error %v", header, err)
	}
	s.sentCounts[header.Type]++
	arrival, isDelivered := s.link.SendUpstream(s.now)
	if !isDelivered {
		return
	}
	datagram = slices.Clone(datagram)
	for _, node := range s.steering {
		if node.address == to {
			s.scheduleEvent(arrival+node.extraDelay, func() { node.handleJoin(datagram) })
		}
	}
	for _, edge := range s.edges {
		if edge.peer == to {
			s.scheduleEvent(arrival, func() { edge.handleDatagram(header, datagram) })
		}
	}
}

func (s *simulation) ResolveEdge(candidate *wire.Candidate) PeerID { return PeerID(candidate.ID) }

func (s *simulation) HandleEvent(event Event) {
	if event.Kind == EventSegment {
		if !bytes.Equal(event.Data, s.createSegment(event.Sequence)) {
			s.t.Errorf("segment %d differs from the published one", event.Sequence)
		}
		s.bufferCount--
		event.Data = nil
	}
	s.events = append(s.events, event)
}

func (s *simulation) AcquireBuffer(length int) []byte {
	s.bufferCount++
	return make([]byte, length)
}

func (s *simulation) ReleaseBuffer([]byte) { s.bufferCount-- }

func (s *simulation) AcquireSessionID() wire.SessionID {
	id := wire.SessionID(s.random.Uint64())
	s.searchCount++
	if s.sessionIDs[id] = true; len(s.sessionIDs) > 2 {
		s.t.Errorf("viewer holds %d session IDs", len(s.sessionIDs))
	}
	return id
}

func (s *simulation) ReleaseSessionID(id wire.SessionID) {
	if !s.sessionIDs[id] {
		s.t.Errorf("session ID %d was released twice", id)
	}
	delete(s.sessionIDs, id)
}
