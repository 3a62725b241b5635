package delivery

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// filterSymbols passes each of the viewer's symbols to edit, which may change its datagram.
func (v *testViewer) filterSymbols(edit func(symbol *wire.Symbol)) {
	v.filterDownstream = func(datagram []byte) bool {
		var symbol wire.Symbol
		if testutil.RequireValue(wire.ParseHeader(datagram)).Type.IsSymbol() && symbol.Parse(datagram) == nil {
			edit(&symbol)
		}
		return true
	}
}

func requireUndisturbed(t *testing.T, s *simulation, viewer *testViewer) {
	t.Helper()
	result := s.measurePlayback(15*time.Second, viewer)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
	requireAtLeast(t, "bitrate ratio", result.bitrateRatio, 0.99)
	requireAtMost(t, "attachments", len(viewer.listEvents(playout.EventAttached)), 1)
	requireAtMost(t, "reports of an unreachable edge", len(viewer.listEvents(playout.EventUnreachable)), 0)
	requireContiguous(t, viewer)
}

func TestViewersReceiveIdenticalSymbols(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	viewers := []*testViewer{
		s.addViewer(0, newFixedLink(20e6, 0.03)),
		s.addViewer(time.Second, newFixedLink(50e6, 0.03), func(config *playout.Config) { config.SharesAddress = true }),
	}
	datagrams, repeatCount := map[[3]int][]byte{}, 0
	for _, viewer := range viewers {
		viewer.filterSymbols(func(symbol *wire.Symbol) {
			key := [3]int{int(symbol.Tag), int(symbol.Block), int(symbol.Index)}
			if earlier := datagrams[key]; earlier == nil {
				datagrams[key] = bytes.Clone(symbol.Datagram)
			} else if repeatCount++; !bytes.Equal(earlier, symbol.Datagram) {
				t.Fatalf("symbol %v differs between viewers", key)
			}
		})
	}
	s.runUntil(6 * time.Second)
	requireUndisturbed(t, s, viewers[1])
	requireAtLeast(t, "symbols that both viewers received", repeatCount, len(datagrams)/2)
}

// Before each symbol, an outsider who sees it sends a copy with one bit changed. Over time that is every bit of the header.
func TestSymbolsWithoutTheKeyChangeNothing(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0.02))
	forgedCount := 0
	viewer.filterSymbols(func(symbol *wire.Symbol) {
		forged := bytes.Clone(symbol.Datagram)
		forged[forgedCount/8%wire.SymbolOverhead] ^= 1 << (forgedCount % 8)
		forgedCount++
		s.scheduleAt(s.now, func() {
			viewer.HandleDatagram(s.now, edgePeer, forged)
			viewer.armTimer()
		})
	})
	s.runUntil(6 * time.Second)
	requireUndisturbed(t, s, viewer)
	requireAtMost(t, "parts that failed their digest", int(s.shared.Counters.CorruptTransfers.Load()), 0)
}

func TestSymbolForgedByAnotherViewerCostsOnePart(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	viewer, other := s.addViewer(0, newFixedLink(20e6, 0)), s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(6 * time.Second)
	partLength := 0
	viewer.filterSymbols(func(symbol *wire.Symbol) {
		for digest, encoding := range s.channel.encodings {
			if partLength == 0 && encoding != nil && encoding.GetTag() == symbol.Tag {
				authenticator := wire.NewSymbolAuthenticator(s.shared.Tickets.Load().DeriveSegmentKey(digest))
				slices.Reverse(symbol.Payload)
				authenticator.Seal(symbol.Datagram, int(symbol.Block), int(symbol.Index))
				partLength = encoding.GetLayout().GetPartOffset(1)
			}
		}
	})
	extraBytes := s.sentBytes[other.address] - s.sentBytes[viewer.address] - other.verifiedBytes + viewer.verifiedBytes
	requireUndisturbed(t, s, viewer)
	s.runUntil(16 * time.Second)
	extraBytes += s.sentBytes[viewer.address] - s.sentBytes[other.address] - viewer.verifiedBytes + other.verifiedBytes
	if count := s.shared.Counters.CorruptTransfers.Load(); count != 1 || extraBytes > partLength*11/10 {
		t.Errorf("%d failed parts cost %d bytes, expected one part of %d", count, extraBytes, partLength)
	}
}
