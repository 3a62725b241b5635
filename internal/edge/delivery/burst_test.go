package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The slower fiber links overflow once at their network's rate. Their queues are not shallow,
// and one viewer that passed for that would keep its whole worker on shortTick.
func TestOverflowAtTheNetworksRateLeavesBurstsLong(t *testing.T) {
	testutil.SkipIfShort(t)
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
