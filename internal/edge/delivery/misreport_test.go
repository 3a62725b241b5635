package delivery

import (
	"bytes"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// attachScriptedViewer admits a viewer at sequence 1 that sends what fillFeedback states, once per interval.
// It reads the edge's session in place of the announcements that it would receive.
func (s *simulation) attachScriptedViewer(interval time.Duration, fillFeedback func(*session, *wire.Feedback)) {
	s.sendScriptedAttach(wire.Attach{Position: wire.Position{NextSequence: 1}}, interval, fillFeedback)
}

func (s *simulation) sendScriptedAttach(attach wire.Attach, interval time.Duration, fillFeedback func(*session, *wire.Feedback)) {
	ticket := auth.Ticket{
		Session: 1, Channel: testChannelName, Address: unprovenAddress.Addr(), IssuedAt: s.shared.Epoch.Add(s.now),
		Candidates: []wire.EdgeID{s.shared.EdgeID}, ExpiresAt: s.shared.Epoch.Add(time.Hour),
	}
	sealer := wire.NewSealer(ticket.Secret, 1)
	attach.Ticket, attach.Cookie = s.shared.Tickets.Load().Seal(nil, &ticket), wire.EncodeInitialCookie(s.shared.EdgeID)
	s.deliverToEdge(unprovenAddress, sealer.Seal(nil, ticket.Session, &attach))
	var log linkmeter.Log
	var sendFeedback func()
	sendFeedback = func() {
		attached := s.engine.sessions[ticket.Session]
		if attached == nil {
			return
		}
		feedback := &wire.Feedback{EdgeNoncePrefix: attached.sealer.GetNoncePrefix(), Position: wire.Position{NextSequence: attached.nextSequence}}
		for _, datagram := range s.unroutedDatagrams {
			var symbol wire.Symbol
			if header, _ := wire.ParseHeader(datagram); header.Type.IsSymbol() && symbol.Parse(datagram) == nil {
				log.AddSymbol(s.now, &symbol, false)
			}
		}
		s.unroutedDatagrams, feedback.Arrivals = nil, log.TakeArrivals(s.now)
		fillFeedback(attached, feedback)
		s.deliverToEdge(unprovenAddress, sealer.Seal(nil, ticket.Session, feedback))
		s.scheduleAt(s.now+interval, sendFeedback)
	}
	s.scheduleAt(s.now+interval, sendFeedback)
}

func reportOpenTransfers(attached *session, feedback *wire.Feedback, state wire.TransferState) {
	for slot, open := range attached.transfers {
		feedback.Transfers[slot] = wire.TransferReport{Transfer: open.id, State: state}
	}
}

func TestFalseCompletionsDoNotFetchTheReplayWindow(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	for range 1000 {
		s.channel.saveEntry()
	}
	s.attachScriptedViewer(time.Millisecond, func(attached *session, feedback *wire.Feedback) {
		feedback.NextSequence = attached.sendSequence
		reportOpenTransfers(attached, feedback, wire.TransferComplete)
	})
	s.runUntil(10 * time.Second)
	requireAtMost(t, "segments fetched in 5 segment durations", len(s.channel.encodings), 40)
}

func TestSkipBeforeTheFirstTransferIsServed(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 400e3)
	s.attachScriptedViewer(testFetchDelay/2, func(_ *session, feedback *wire.Feedback) { feedback.NextSequence = 3 })
	s.runUntil(time.Second)
	requireAtLeast(t, "bytes sent", s.sentBytes[unprovenAddress], 50_000)
}

func TestHeldRenditionIsSentIfItsPlaybackBeginsDuringTheAttach(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	top := uint8(len(smallLadder) - 1)
	var sent []uint8
	s.sendScriptedAttach(wire.Attach{Position: wire.Position{NextSequence: 1, Rendition: top}}, 20*time.Millisecond, func(attached *session, feedback *wire.Feedback) {
		for _, open := range attached.transfers {
			if open.isOpen && open.sequence == 1 {
				sent = append(sent, open.rendition)
				feedback.Rendition, feedback.IsPlaying = top, true
			}
		}
	})
	s.runUntil(time.Second)
	if len(sent) == 0 || sent[0] == top || sent[len(sent)-1] != top {
		t.Errorf("the edge sent the renditions %v, expected a lower one and then %d", sent, top)
	}
}

func TestUnfinishedTransferDoesNotKeepItsGrant(t *testing.T) {
	t.Parallel()
	const capacity, viewerCount = 4e6, 20
	s := newSimulation(t, capacity, viewerCount, smallLadder...)
	s.attachScriptedViewer(5*linkmeter.ReportInterval, func(attached *session, feedback *wire.Feedback) {
		if attached.rendition == uint8(len(smallLadder)-1) {
			feedback.Deadline = maxReportedDeadline
			reportOpenTransfers(attached, feedback, wire.TransferReceiving)
			for slot, open := range attached.transfers {
				feedback.Transfers[slot].Missing = bytes.Repeat([]byte{math.MaxUint8}, len(open.blocks))
			}
		} else {
			feedback.NextSequence, feedback.Deadline = attached.sendSequence, 3*testSegmentDuration/2
			reportOpenTransfers(attached, feedback, wire.TransferComplete)
		}
	})
	s.runUntil(4 * time.Second)
	requireAtLeast(t, "grant with room", s.engine.sessions[1].admission.GetGrant(), 1e6)
	s.addViewers(viewerCount-1, 2*time.Second, newFixedLink(20e6, 0))
	s.runUntil(20 * time.Second)
	before := s.sentBytes[unprovenAddress]
	s.runUntil(60 * time.Second)
	// The fair share lies between the two lower renditions.
	share := s.engine.computeWireRate(getNewest(s.channel.segments), 1, congestion.MaxLoss)
	requireAtMost(t, "bit rate", 8*float64(s.sentBytes[unprovenAddress]-before)/40, allowanceFactor*share)
}

// The simulation fails on an engine that makes no progress, and on an oversized datagram.
func TestArbitraryFeedbackAndTimelinesLeaveTheLedgerExact(t *testing.T) {
	t.Parallel()
	drawDuration := rapid.SampledFrom([]time.Duration{1, time.Millisecond, testSegmentDuration, upload.MaxDuration}).Draw
	drawClaim := rapid.SampledFrom([]time.Duration{-1 << 60, -time.Second, 0, time.Millisecond, 3 * time.Second, 1 << 60}).Draw
	rapid.Check(t, func(source *rapid.T) {
		s := newSimulation(t, 10e6, 10, 10e3, 40e3, 100e3)
		s.channel.editEntry = func(entry *media.Entry) {
			if rapid.IntRange(0, 9).Draw(source, "restart") == 0 {
				s.channel.segments, entry.Sequence, entry.Start = nil, 1, 0
			}
			entry.Duration, entry.TargetDuration = drawDuration(source, "duration"), drawDuration(source, "target")
			entry.Renditions = entry.Renditions[:rapid.IntRange(1, len(entry.Renditions)).Draw(source, "renditionCount")]
			if index := rapid.IntRange(0, 5).Draw(source, "gap"); index < len(entry.Renditions) {
				entry.Renditions[index].Length = 0
			}
		}
		s.attachScriptedViewer(100*time.Millisecond, func(attached *session, feedback *wire.Feedback) {
			feedback.NextSequence = rapid.SampledFrom([]uint64{0, attached.nextSequence, attached.sendSequence}).Draw(source, "sequence")
			if rapid.IntRange(0, 300).Draw(source, "jump") == 150 {
				feedback.NextSequence = math.MaxInt64
			}
			feedback.Deadline, feedback.Probe = drawClaim(source, "deadline"), rapid.Bool().Draw(source, "probe")
			if arrivals := &feedback.Arrivals; rapid.Bool().Draw(source, "isFalse") {
				arrivals.ReportTime, arrivals.StartTime = drawClaim(source, "reportTime"), drawClaim(source, "startTime")
				arrivals.ReceivedCount = rapid.Uint16().Draw(source, "count")
				arrivals.Log = append(arrivals.Log, rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(source, "log")...)
			}
			reportOpenTransfers(attached, feedback, wire.TransferState(rapid.IntRange(0, 5).Draw(source, "state")))
			for slot := range feedback.Transfers {
				feedback.Transfers[slot].Missing = []uint8{rapid.Uint8().Draw(source, "missing")}
			}
		})
		s.runUntil(20 * time.Second)
		s.engine.EndAllSessions(s.now, wire.RefusalFull)
		if load := s.shared.Ledger.GetLoad(); load.ViewerCount != 0 || load.Floor != 0 || load.Demand != 0 || load.Granted != 0 {
			source.Fatalf("got %+v after the last viewer, expected no load", load)
		}
	})
}
