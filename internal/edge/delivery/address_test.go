package delivery

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

var unprovenAddress = netip.MustParseAddrPort("203.0.113.9:9")

func TestSessionSurvivesRebinding(t *testing.T) {
	t.Parallel()
	for name, getAddress := range map[string]func(netip.AddrPort) netip.AddrPort{
		"port":    func(old netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(old.Addr(), old.Port()+1) },
		"address": func(netip.AddrPort) netip.AddrPort { return unprovenAddress },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 1e9, 10, smallLadder...)
			viewer := s.addViewer(0, newFixedLink(2e6, 0.02))
			s.runUntil(8400 * time.Millisecond)
			viewer.rebindAddress(getAddress(viewer.address))
			result := s.measurePlayback(16*time.Second, viewer)
			requireAtLeast(t, "segments", result.segmentCount, 4)
			requireAtMost(t, "stall ratio", result.stallRatio, 0)
			requireAtMost(t, "admissions", len(viewer.listEvents(playout.EventAttached)), 1)
		})
	}
}

// recordUpstream returns the datagrams that viewer sends to the edge until offset. They arrive only if shouldDeliver.
func recordUpstream(s *simulation, viewer *testViewer, offset time.Duration, shouldDeliver bool) (datagrams [][]byte) {
	viewer.filterUpstream = func(datagram []byte) bool {
		if testutil.RequireValue(wire.ParseHeader(datagram)).Type == wire.TypeJoin {
			return true
		}
		datagrams = append(datagrams, bytes.Clone(datagram))
		return shouldDeliver
	}
	s.runUntil(offset)
	viewer.Stop(s.now)
	s.runUntil(offset + 100*time.Millisecond)
	return datagrams
}

func TestReplayedDatagramsStartNoStream(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wasDelivered, isSpoofed bool
		delay                   time.Duration
	}{
		"unused ticket from another address": {isSpoofed: true},
		"unused ticket after 5 s":            {delay: 6 * time.Second},
		"used ticket":                        {wasDelivered: true},
		"used ticket from another address":   {wasDelivered: true, isSpoofed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 1e9, 10, smallLadder...)
			viewer := s.addViewer(0, newFixedLink(20e6, 0))
			datagrams := recordUpstream(s, viewer, 500*time.Millisecond, test.wasDelivered)
			s.runUntil(time.Second + test.delay)
			from := viewer.address
			if test.isSpoofed {
				from = unprovenAddress
			}
			before, receivedBytes := s.sentBytes[from], 0
			for _, datagram := range datagrams {
				receivedBytes += len(datagram)
				s.deliverToEdge(from, datagram)
				requireAtMost(t, "sessions", len(s.engine.sessions), 0)
			}
			s.runUntil(3*time.Second + test.delay)
			requireAtLeast(t, "challenges", int(s.shared.Counters.Challenges.Load()), 1)
			requireAtMost(t, "bytes sent", s.sentBytes[from]-before, receivedBytes)
		})
	}
}

func TestCapturedAttachStartsNoStreamAtAnotherCandidate(t *testing.T) {
	t.Parallel()
	first, second := newSimulation(t, 1e9, 10, smallLadder...), newSimulation(t, 1e9, 10, smallLadder...)
	second.shared.EdgeID = first.shared.EdgeID + 1
	first.editTicket = func(ticket *auth.Ticket) { ticket.Candidates = append(ticket.Candidates, second.shared.EdgeID) }
	viewer := first.addViewer(0, newFixedLink(20e6, 0))
	attach := recordUpstream(first, viewer, 500*time.Millisecond, true)[0]
	requireAtMost(t, "challenges of the first edge", int(first.shared.Counters.Challenges.Load()), 0)
	second.runUntil(500 * time.Millisecond)
	second.deliverToEdge(viewer.address, attach)
	second.runUntil(3 * time.Second)
	requireAtLeast(t, "challenges of the second edge", int(second.shared.Counters.Challenges.Load()), 1)
	requireAtMost(t, "bytes sent", second.sentBytes[viewer.address], len(attach))
}

func TestReplayedAttachDoesNotRedirectASession(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	attach := recordUpstream(s, viewer, 100*time.Millisecond, false)[0]
	otherPort := netip.AddrPortFrom(viewer.address.Addr(), viewer.address.Port()+1)
	s.deliverToEdge(viewer.address, bytes.Clone(attach))
	s.deliverToEdge(otherPort, attach)
	s.runUntil(2 * time.Second)
	requireAtLeast(t, "bytes sent to the viewer", s.sentBytes[viewer.address], 20_000)
	requireAtMost(t, "bytes sent to the other port", s.sentBytes[otherPort], 0)
}

func TestTicketFromBeforeTheEdgesStartNeedsAChallenge(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	attach := recordUpstream(s, viewer, 100*time.Millisecond, false)[0]
	s.shared.Epoch = s.shared.Epoch.Add(s.now)
	restarted := NewEngine(s.shared, s)
	restarted.HandleDatagram(0, viewer.address, attach)
	requireAtMost(t, "sessions", len(restarted.sessions), 0)
	requireAtLeast(t, "challenges", int(s.shared.Counters.Challenges.Load()), 1)
}

func TestViewerAnswersAChallengeAndPlays(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(30 * time.Millisecond)
	viewer.rebindAddress(unprovenAddress)
	requireAtLeast(t, "segments", s.measurePlayback(500*time.Millisecond, viewer).segmentCount, 1)
	requireAtLeast(t, "challenges", int(s.shared.Counters.Challenges.Load()), 1)
}

// FuzzSealedFeedback checks that no feedback from an admitted viewer stops or crashes the engine.
func FuzzSealedFeedback(f *testing.F) {
	f.Add(uint64(12), int64(0), uint16(1), int64(1000), []byte{0, 0, 9}, byte(2), byte(2), []byte{3})
	f.Add(uint64(1<<62), int64(-1e15), uint16(60000), int64(-1e15), []byte{0xf7, 1, 0xff, 0x7f, 0}, byte(4), byte(4), []byte{255, 255})
	f.Fuzz(func(t *testing.T, sequence uint64, deadline int64, count uint16, startTime int64, log []byte, id, state byte, missing []byte) {
		s := newSimulation(t, 1e9, 10, 20e3, 80e3)
		s.addViewer(0, newFixedLink(1e6, 0))
		s.runUntil(2010 * time.Millisecond)
		for _, session := range s.engine.sessions {
			report := wire.TransferReport{Transfer: wire.TransferID(id), State: wire.TransferState(state), Missing: missing[:min(len(missing), 200)]}
			var firstEntry []byte
			if encoding := session.getSlot(session.nextSequence).encoding; encoding != nil {
				firstEntry = wire.AppendArrival(nil, new(wire.Arrival), wire.Arrival{Tag: encoding.GetTag()})
			}
			sealer := session.sealer
			session.viewerCounter = 0
			s.deliverToEdge(session.address, sealer.Seal(nil, session.id, &wire.Feedback{
				EdgeNoncePrefix: sealer.GetNoncePrefix(), Position: wire.Position{NextSequence: sequence, Deadline: time.Duration(deadline)}, Probe: true,
				Transfers: [wire.TransferSlotCount]wire.TransferReport{report, report},
				Arrivals: wire.Arrivals{
					ReportTime: time.Duration(deadline), StartTime: time.Duration(startTime), ReceivedCount: count,
					Log: slices.Concat(firstEntry, log[:min(len(log), 500)]),
				},
			}))
		}
		other := s.addViewer(3*time.Second, newFixedLink(1e6, 0))
		requireAtLeast(t, "segments of another viewer", s.measurePlayback(8*time.Second, other).segmentCount, 3)
	})
}

func TestOnlyProvenAddressesGetAnOwner(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	var owned []netip.AddrPort
	s.shared.SetOwner = func(address netip.AddrPort, subject string) {
		if subject != "" {
			owned = append(owned, address)
		}
	}
	s.deliverToEdge(unprovenAddress, recordUpstream(s, s.addViewer(0, newFixedLink(20e6, 0)), 100*time.Millisecond, false)[0])
	viewer := s.addViewer(time.Second, newFixedLink(20e6, 0))
	expected := []netip.AddrPort{viewer.address, netip.MustParseAddrPort("192.0.2.200:1")}
	s.runUntil(4 * time.Second)
	viewer.rebindAddress(expected[1])
	if s.runUntil(10 * time.Second); !slices.Equal(owned, expected) {
		t.Errorf("the addresses %v got an owner, expected %v", owned, expected)
	}
}
