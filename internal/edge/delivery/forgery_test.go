package delivery

import (
	"bytes"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSymbolsForgedByAnotherViewerCauseNoStall(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(6 * time.Second)
	// Each genuine symbol still arrives, after a forged one under the segment key that all viewers share.
	viewer.filterSymbols(func(symbol *wire.Symbol) {
		for digest, encoding := range s.channel.encodings {
			if encoding == nil || encoding.GetTag() != symbol.Tag {
				continue
			}
			var forged wire.Symbol
			testutil.RequireSuccess(t, forged.Parse(bytes.Clone(symbol.Datagram)))
			forged.Payload[0]++
			authenticator := wire.NewSymbolAuthenticator(s.shared.Tickets.Load().DeriveSegmentKey(digest))
			authenticator.Seal(forged.Datagram, int(forged.Block), int(forged.Index))
			s.scheduleAt(s.now, func() {
				viewer.HandleDatagram(s.now, edgePeer, forged.Datagram)
				viewer.armTimer()
			})
		}
	})
	result := s.measurePlayback(20*time.Second, viewer)
	requireAtLeast(t, "segments", result.segmentCount, 7)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
}
