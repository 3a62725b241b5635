package placement_test

import (
	"testing"
	"time"
)

func TestEdgeWithSlowFetchesLosesItsViewersOnlyIfFewAreSlow(t *testing.T) {
	for _, test := range []struct {
		name                            string
		edgeCount, slowCount            int
		modifyPeer                      func(*simulatedEdge)
		isStarved, isStalled, isLagging bool
	}{
		{name: "one of 2", edgeCount: 2, slowCount: 1, isLagging: true},
		{name: "an eighth", edgeCount: 16, slowCount: 2, isLagging: true},
		{name: "more than an eighth", edgeCount: 16, slowCount: 3},
		{name: "all", edgeCount: 16, slowCount: 16},
		{name: "the only edge", edgeCount: 1, slowCount: 1},
		{name: "all that have viewers", edgeCount: 16, slowCount: 2, modifyPeer: func(edge *simulatedEdge) { edge.setViewers(nil, 0) }},
		{name: "a shield has failed", edgeCount: 16, slowCount: 1, modifyPeer: func(edge *simulatedEdge) { edge.report.HasShieldChange = true }},
		{
			name: "starved while a shield has failed", edgeCount: 16, slowCount: 1, isStarved: true, isLagging: true,
			modifyPeer: func(edge *simulatedEdge) { edge.report.HasShieldChange = true },
		},
		{
			name: "stalled while a shield has failed", edgeCount: 16, slowCount: 1, isStalled: true, isLagging: true,
			modifyPeer: func(edge *simulatedEdge) { edge.report.HasShieldChange = true },
		},
		{name: "all stalled", edgeCount: 16, slowCount: 16, isStalled: true},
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
						edge.report.HasSlowFetches, edge.report.IsStarved, edge.report.HasStalledFetches = true, test.isStarved, test.isStalled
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
