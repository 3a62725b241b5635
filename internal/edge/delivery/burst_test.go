package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// The slower fiber links overflow once at their network's rate. Their queues are not shallow,
// and one viewer that passed for that would keep its whole worker on shortTick.
func TestOverflowAtTheNetworksRateLeavesBurstsLong(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 100e9, 1000, fullLadder...)
	s.addViewers(12, time.Second, fiberLinks)
	s.runUntil(1500 * time.Millisecond)
	slowLinks := *fiberLinks
	slowLinks.Bandwidth.Max = 65e6
	s.addViewers(12, time.Second, &slowLinks)
	s.runUntil(5 * time.Second)
	for _, session := range s.engine.sessions {
		if controller := &session.controller; controller.IsQueueShallow() {
			t.Errorf("a link of %.3g bit/s has bursts of %d packets", controller.GetLinkRate(), controller.GetBurstCount(wire.MaxDatagramSize))
		}
	}
}

func TestBurstsLengthenOnlyWhereTheQueueHoldsThem(t *testing.T) {
	t.Parallel()
	const bandwidth = 6e6
	for queueDepth, isLongExpected := range map[time.Duration]bool{200 * time.Millisecond: true, 45 * time.Millisecond: false} {
		s, links := newSimulation(t, 100e9, 1000, fullLadder...), newFixedLink(bandwidth, 0)
		links.QueueDepth = queueDepth
		viewer := s.addViewer(0, links)
		s.runUntil(4 * time.Second)
		result := s.measurePlayback(20*time.Second, viewer)
		for _, session := range s.engine.sessions {
			duration := congestion.Rate(bandwidth).GetDuration(congestion.ByteCount(session.controller.GetBurstCount(wire.MaxDatagramSize) * wire.MaxDatagramSize))
			if duration > 50*time.Millisecond != isLongExpected || result.stallRatio > 0 {
				t.Errorf("with a queue of %v, bursts take %v and playback is %+v", queueDepth, duration, result)
			}
		}
	}
}
