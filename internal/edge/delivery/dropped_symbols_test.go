package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// The viewer changes its path as in a move to HTTPS. By then the edge has sent each missing symbol several times.
func TestSymbolsLostOnThePreviousPathDoNotCountForTheNewOne(t *testing.T) {
	t.Parallel()
	for _, passedCount := range []int{100, 350, 700} {
		t.Run(fmt.Sprint("passedCount=", passedCount), func(t *testing.T) {
			t.Parallel()
			s, link := newSimulation(t, 1e9, 10, fullLadder...), newFixedLink(1e9, 0)
			link.RTT, link.Jitter = newMillisecondRange(1, 1), 0
			viewer := s.addViewer(0, link, func(config *playout.Config) { config.ReplayOffset = 20 * time.Second })
			s.runUntil(5 * time.Second)
			symbolCount, offset := 0, 5*time.Second
			viewer.filterDownstream = func(datagram []byte) bool {
				if !testutil.RequireValue(wire.ParseHeader(datagram)).Type.IsSymbol() {
					return true
				}
				symbolCount++
				return symbolCount <= passedCount || viewer.address == unprovenAddress
			}
			for ; symbolCount <= passedCount; offset += 10 * time.Millisecond {
				s.runUntil(offset)
			}
			offset += 1500 * time.Millisecond
			s.runUntil(offset)
			segmentCount := len(viewer.listEvents(playout.EventSegment))
			viewer.rebindAddress(unprovenAddress)
			for endOffset := offset + 2500*time.Millisecond; offset < endOffset && !t.Failed(); offset += 5 * time.Millisecond {
				s.runUntil(offset)
				for _, session := range s.engine.sessions {
					requireAtMost(t, "round-trip time", session.controller.GetRTT(), 10*time.Millisecond)
					requireAtMost(t, "loss", session.controller.GetLoss(), 0.01)
				}
			}
			requireAtLeast(t, "segments", len(viewer.listEvents(playout.EventSegment)), segmentCount+1)
		})
	}
}
