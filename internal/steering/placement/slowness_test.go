package placement_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

var shieldNames = [2]string{"shield-1", "shield-2"}

// setTransfers returns a function that gives an edge one current transfer from each shield.
func setTransfers(firstMilliseconds, secondMilliseconds int) func(*simulatedEdge) {
	return func(edge *simulatedEdge) {
		edge.report.Transfers = []loadreport.Transfer{
			{Shield: shieldNames[0], Duration: time.Duration(firstMilliseconds) * time.Millisecond},
			{Shield: shieldNames[1], Duration: time.Duration(secondMilliseconds) * time.Millisecond},
		}
	}
}

func TestPeersWithLongTransfersAreFasterOnlyIfThoseAreUsualOrFromOneShield(t *testing.T) {
	for _, test := range []struct {
		riseAge            time.Duration
		secondMilliseconds int
		areAhead           bool
	}{{5 * time.Second, 700, false}, {time.Minute, 700, true}, {5 * time.Second, 20, true}, {5 * time.Second, 430, false}} {
		s := newSimulation(1)
		region := s.addRegion(2, repeatCapacity(3, 1000)...)
		s.runFor(3 * time.Second)
		s.runJoins(region, 300, 4*time.Second)
		for _, edge := range region.edges {
			setTransfers(700, test.secondMilliseconds)(edge)
		}
		s.runFor(test.riseAge)
		slowEdge := region.edges[0]
		slowEdge.report.HasSlowFetches = true
		setTransfers(2500, 2500)(slowEdge)
		if s.runFor(5 * time.Second); slowEdge.lastReply.PeersAhead != test.areAhead {
			t.Errorf("%+v: got %+v", test, slowEdge.lastReply)
		}
	}
}

func TestEdgeWithSlowFetchesLosesItsViewersOnlyIfFewAreSlow(t *testing.T) {
	for _, test := range []struct {
		name                 string
		edgeCount, slowCount int
		modifyPeer           func(*simulatedEdge)
		isStarved, isLagging bool
	}{
		{name: "one of 2", edgeCount: 2, slowCount: 1, isLagging: true},
		{name: "an eighth", edgeCount: 16, slowCount: 2, isLagging: true},
		{name: "more than an eighth", edgeCount: 16, slowCount: 3},
		{name: "all", edgeCount: 16, slowCount: 16},
		{name: "the only edge", edgeCount: 1, slowCount: 1},
		{name: "all that have viewers", edgeCount: 16, slowCount: 2, modifyPeer: func(edge *simulatedEdge) { edge.setViewers(nil, 0) }},
		{name: "a shield's failure slows the other", edgeCount: 16, slowCount: 1, modifyPeer: setTransfers(600, 500)},
		{name: "starved while a shield has failed", edgeCount: 16, slowCount: 1, isStarved: true, isLagging: true, modifyPeer: setTransfers(600, 500)},
		{name: "the peers have left a hung shield", edgeCount: 16, slowCount: 1, isLagging: true, modifyPeer: setTransfers(350, 20)},
		{name: "peers are a little over 3 times as fast", edgeCount: 3, slowCount: 1, isLagging: true, modifyPeer: setTransfers(380, 100)},
		{name: "peers hedge at every shield", edgeCount: 3, slowCount: 1, modifyPeer: setTransfers(380, 380)},
		{name: "peers are full", edgeCount: 2, slowCount: 1, modifyPeer: func(edge *simulatedEdge) { edge.report.MaxViewers = len(edge.viewers) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			runOnSeeds(t, func(t *testing.T, seed uint64) {
				s := newSimulation(seed)
				region := s.addRegion(3, repeatCapacity(test.edgeCount, 1000)...)
				s.runFor(3 * time.Second)
				s.runJoins(region, 150*test.edgeCount, 4*time.Second)
				slowEdges, peers := region.edges[:test.slowCount], region.edges[test.slowCount:]
				for _, peer := range peers {
					if test.modifyPeer != nil {
						test.modifyPeer(peer)
					}
				}
				s.runFor(3 * time.Second)
				// Each edge reports the change at once, and again after 500 ms.
				for reportIndex := range 2 {
					for _, edge := range slowEdges {
						edge.report.HasSlowFetches, edge.report.IsStarved = true, test.isStarved
						setTransfers(1200, 1200)(edge)
						s.sendReport(edge)
					}
					s.runFor(maxReportDelay + simulationStep)
					if expected := test.isLagging && reportIndex > 0; slowEdges[0].lastReply.PeersAhead != expected {
						t.Fatalf("reply to report %d is %+v, expected PeersAhead %t", reportIndex, slowEdges[0].lastReply, expected)
					}
					s.runFor(500*time.Millisecond - maxReportDelay - simulationStep)
				}
				if share := measureJoinShare(s, region, 30*test.edgeCount, slowEdges); test.isLagging && share > 0 || test.slowCount > 2 && share == 0 {
					t.Errorf("slow edges got %.3f of joins, expected none only if they are lagging", share)
				}
			})
		})
	}
}
