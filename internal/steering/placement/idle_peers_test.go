package placement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkSlowShieldsMoveNobody slows all shields for the edge with viewers. Its peers have none, and report a transfer only if hasPeerTransfers.
func checkSlowShieldsMoveNobody(hasPeerTransfers bool) error {
	s := newSimulation(1)
	region := s.addRegion(2, repeatCapacity(3, 1000)...)
	s.runFor(3 * time.Second)
	s.runJoins(region, 300, 4*time.Second)
	slowEdge, peers := region.edges[0], region.edges[1:]
	for _, peer := range peers {
		peer.setViewers(nil, 0)
		peer.report.Transfers = nil
	}
	s.runFor(3 * time.Second)
	slowEdge.report.HasSlowFetches = true
	for _, edge := range region.edges {
		if edge == slowEdge || hasPeerTransfers {
			setTransfers(1200, 1200)(edge)
			s.sendReport(edge)
		}
	}
	if s.runFor(3 * time.Second); slowEdge.lastReply.PeersAhead {
		return errors.New("the reply has PeersAhead, although no peer has measured a faster transfer")
	}
	return nil
}

func TestSlowEdgeKeepsItsViewersUntilAPeerHasMeasuredAFasterTransfer(t *testing.T) {
	testutil.RequireSuccess(t, checkSlowShieldsMoveNobody(true))
	testutil.ExpectFailure(t, "slow-edge-leaves-without-comparison", "has PeersAhead", func() error { return checkSlowShieldsMoveNobody(false) })
}
