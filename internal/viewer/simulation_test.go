package viewer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/firstpart"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	millisecond     = time.Millisecond
	second          = time.Second
	segmentDuration = 2 * second
	// startTime is when the viewer joins. Segment n is saved at n*segmentDuration.
	startTime = 100 * second
)

var (
	testKeys = [][]byte{bytes.Repeat([]byte{7}, auth.MinKeyLength)}
	// testEpoch is the wall clock at time 0.
	testEpoch = time.Unix(1_800_000_000, 0)
)

// simulation runs one Viewer against production edge engines and scripted steering on a virtual clock, and is its Host.
type simulation struct {
	t       testing.TB
	now     time.Duration
	actions testutil.EventQueue
	random  *rand.Rand
	link    netem.Link
	viewer  *Viewer
	config  Config

	testTimeline
	steering []*testSteering
	edges    []*testEdge
	// network is the viewer's client network. With hasChangedAddress its tickets name another address, so that edges challenge it.
	network                            uint32
	hasChangedAddress, sendsFirstParts bool
	// filterDownstream may modify a datagram, and drops it by returning false.
	filterDownstream func(datagram []byte) bool
	// observeDownstream, if set, receives each datagram that enters the link, with an arrival time of 0 if it is dropped.
	observeDownstream func(datagram []byte, arrival time.Duration)
	// observeDeadline, if set, receives the viewer's deadline after each call.
	observeDeadline func(deadline time.Duration)

	events      []Event
	sentCounts  map[wire.Type]int
	sessionIDs  map[wire.SessionID]bool
	bufferCount int
	searchCount int
	// upstreamBytes and downstreamBytes count the UDP payload that was sent to and by each peer.
	upstreamBytes, downstreamBytes map[PeerID]int
}

func createLinkClass(bandwidth float64, roundTrip time.Duration, loss float64) *netem.LinkClass {
	return &netem.LinkClass{
		Bandwidth: netem.NewConstant(bandwidth), RTT: netem.NewConstant(roundTrip),
		Loss: netem.NewConstant(loss), QueueDepth: 200 * millisecond,
	}
}

func mintToken(expiryTime time.Duration) string {
	return testutil.RequireValue(auth.MintToken(testKeys[0], auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{"final", "semifinal"}, ExpiresAt: testEpoch.Add(expiryTime),
	}))
}

// newSimulation has two regions of two steering nodes each, three edges, a clean 40 ms link, and one rendition of 400 kbit/s.
func newSimulation(t testing.TB, seed uint64) *simulation {
	s := &simulation{
		t: t, now: startTime, random: rand.New(rand.NewPCG(seed, 0)), sendsFirstParts: true,
		link:   netem.NewLink(createLinkClass(20e6, 40*millisecond, 0), seed, 0),
		config: Config{Token: mintToken(100 * time.Hour), Selection: Selection{Channel: "final"}, Steering: make([][]PeerID, 2)},
		testTimeline: testTimeline{
			getSaveTime:    func(sequence uint64) time.Duration { return time.Duration(sequence) * segmentDuration },
			isGap:          func(uint64) bool { return false },
			getLength:      func(sequence uint64) int { return 100_000 + int(sequence%100) },
			renditionCount: 1, encodings: map[media.Digest]*fec.Encoded{},
		},
		filterDownstream: func([]byte) bool { return true },
		sentCounts:       map[wire.Type]int{}, sessionIDs: map[wire.SessionID]bool{},
		upstreamBytes: map[PeerID]int{}, downstreamBytes: map[PeerID]int{},
	}
	for index := range 4 {
		node := &testSteering{simulation: s, peer: PeerID(100 + index), firstParts: firstpart.NewSender(pacing.NewPacer(1e9), testEpoch)}
		s.steering = append(s.steering, node)
		s.config.Steering[index/2] = append(s.config.Steering[index/2], node.peer)
	}
	for index := range 3 {
		s.edges = append(s.edges, newTestEdge(s, PeerID(index+1)))
	}
	return s
}

// runInEachMode runs test for a player of whole segments, and for players of parts with a fixed and an adjustable speed.
func runInEachMode(t *testing.T, test func(t *testing.T, create func(seed uint64) *simulation)) {
	for index, name := range []string{"whole segments", "parts", "parts and speed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(seed uint64) *simulation {
				s := newSimulation(t, seed)
				s.config.PlaysParts, s.config.AdjustsSpeed = index > 0, index > 1
				return s
			})
		})
	}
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
		if s.observeDeadline != nil {
			s.observeDeadline(s.viewer.GetDeadline())
		}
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
		if slices.Contains([]EventKind{EventAttached, EventUnreachable, EventJump, EventPart, EventTokenNeeded}, event.Kind) {
			continue
		}
		if event.Time-lastTime >= 5*second {
			s.t.Errorf("no event from %s to %s", lastTime, event.Time)
		}
		lastTime = event.Time
		if event.Kind != EventSegment && event.Kind != EventSkip && event.Kind != EventEnd {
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
			s.t.Errorf("got %d events of kind %d, expected %d:%s", len(events), kind, count, formatEvents(events))
		}
	}
}

func formatEvents(events []Event) (text string) {
	for _, event := range events {
		text += fmt.Sprintf("\n%s: kind %d, edge %d, sequence %d, plays at %s from %s after a stall of %s, error %v",
			event.Time, event.Kind, event.Edge, event.Sequence, event.PlayAt, event.StartOffset, event.Stall, event.Err)
	}
	return text
}

func (s *simulation) getTotalStall() (total time.Duration) {
	for _, event := range s.events {
		total += event.Stall
	}
	return total
}

// getLongestLagExcess returns the longest time for which the benchmark's checker finds the playhead
// over three segments behind. A frozen playhead counts only from frozenSince.
func (s *simulation) getLongestLagExcess(since, frozenSince time.Duration) time.Duration {
	playback := checker.Playback{SegmentDuration: segmentDuration, End: s.now}
	for _, segment := range s.listSegments(s.now) {
		playback.Saves = append(playback.Saves, history.Save{Time: segment.SavedTime, Sequence: segment.Sequence})
	}
	kinds := map[EventKind]history.Kind{EventSegment: history.KindSegment, EventPart: history.KindPart, EventSkip: history.KindSkip, EventJump: history.KindJump}
	for _, event := range s.events {
		playback.Events = append(playback.Events, history.Event{
			Kind: kinds[event.Kind], Time: event.Time, Sequence: event.Sequence, LastSequence: event.LastSequence, IsMissing: event.SkipReason == SkipGap,
			StartOffset: event.StartOffset, PlayAt: event.PlayAt, Speed: event.Speed, Bitrate: event.Bitrate,
			Length: event.Length, PartOffset: event.Offset, PartLength: len(event.Data),
		})
	}
	return playback.MeasureLagExcess(since, frozenSince)
}

func (s *simulation) HandleEvent(event Event) {
	if event.Kind == EventSegment || event.Kind == EventPart {
		if !bytes.Equal(event.Data, createContent(event.Sequence, event.Length)[event.Offset:][:len(event.Data)]) {
			s.t.Errorf("segment %d differs from the published one at offset %d", event.Sequence, event.Offset)
		}
		if event.Kind == EventSegment {
			s.bufferCount--
			event.Data = nil
		}
	}
	s.events = append(s.events, event)
}

func (s *simulation) sendDownstream(from PeerID, datagram []byte) {
	s.downstreamBytes[from] += len(datagram)
	if !s.filterDownstream(datagram) {
		return
	}
	arrival, isDelivered := s.link.SendDownstream(s.now, len(datagram)+wire.IPOverhead)
	if s.observeDownstream != nil {
		s.observeDownstream(datagram, arrival)
	}
	if isDelivered {
		s.scheduleEvent(arrival, func() { s.viewer.HandleDatagram(s.now, from, datagram) })
	}
}

func (s *simulation) SendDatagram(to PeerID, datagram []byte) {
	header, err := wire.ParseHeader(datagram)
	if err != nil || !s.sessionIDs[header.Session] {
		s.t.Fatalf("viewer sent a datagram with header %+v, error %v", header, err)
	}
	s.sentCounts[header.Type]++
	s.upstreamBytes[to] += len(datagram)
	arrival, isDelivered := s.link.SendUpstreamPacket(s.now, len(datagram)+wire.IPOverhead)
	if !isDelivered {
		return
	}
	datagram = slices.Clone(datagram)
	for _, node := range s.steering {
		if node.peer == to {
			s.scheduleEvent(arrival+node.extraDelay, func() { node.handleJoin(datagram) })
		}
	}
	for _, edge := range s.edges {
		if edge.peer != to {
			continue
		}
		if edge.promptShare == 0 || s.random.Float64() >= edge.promptShare {
			arrival += edge.inputDelay
		}
		s.scheduleEvent(edge.getRunTime(arrival), func() { edge.handleDatagram(datagram) })
	}
}

func (s *simulation) ResolveEdge(candidate *wire.Candidate) PeerID { return PeerID(candidate.ID) }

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
