package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// If all shields are lossy, only some transfers are slow, so one edge has slow fetches a segment before its peers.
func TestFirstEdgeWithSlowFetchesKeepsItsViewersIfAllFollow(t *testing.T) {
	s := newSimulation(1)
	region := s.addRegion(3, repeatCapacity(3, 1000)...)
	s.runFor(3 * time.Second)
	s.runJoins(region, 300, 4*time.Second)
	testutil.ExpectFailure(t, "lossy-shields-move-viewers", `send its viewers away`, func() error {
		for _, edge := range region.edges {
			edge.report.HasSlowFetches = true
			s.sendReport(edge)
			s.runFor(2 * time.Second)
			if edge.lastReply.PeersAhead {
				return fmt.Errorf("steering tells %s to send its viewers away", edge.report.Name)
			}
		}
		return nil
	})
}

// An edge reports a stalled fetch for 10 s, so after a fault of all shields one edge's report outlasts those of its peers.
func TestLastEdgeWithStalledFetchesKeepsItsViewersAfterShieldsRecover(t *testing.T) {
	s := newSimulation(1)
	region := s.addRegion(3, repeatCapacity(3, 1000)...)
	s.runFor(3 * time.Second)
	s.runJoins(region, 300, 4*time.Second)
	lastEdge := region.edges[0]
	for _, edge := range region.edges {
		edge.report.HasSlowFetches, edge.report.HasStalledFetches, edge.report.HasShieldChange = true, true, true
		s.sendReport(edge)
	}
	if s.runFor(8 * time.Second); lastEdge.lastReply.PeersAhead {
		t.Fatal("PeersAhead is set while all edges have stalled fetches")
	}
	for _, edge := range region.edges[1:] {
		edge.report.HasSlowFetches, edge.report.HasStalledFetches = false, false
		s.sendReport(edge)
	}
	s.runFor(time.Second)
	s.sendReport(lastEdge)
	s.runFor(time.Second)
	testutil.ExpectFailure(t, "recovered-shields-move-viewers", `send its viewers away`, func() error {
		if lastEdge.lastReply.PeersAhead {
			return fmt.Errorf("steering tells %s to send its viewers away", lastEdge.report.Name)
		}
		return nil
	})
}

func TestViewersDoNotPollSteeringAfterTwoReplicaRegionsDie(t *testing.T) {
	s, _ := newUnevenFleet(1)
	s.fillFleet(0.1)
	s.failRegion(s.regions[0])
	s.failRegion(s.regions[1])
	s.isOriginDown = true
	s.runFor(20 * time.Second)
	s.requestCount = 0
	s.runFor(10 * time.Second)
	testutil.ExpectFailure(t, "lost-quorum-regions-make-viewers-poll", `steering got \d+ requests`, func() error {
		if s.requestCount > 0 {
			return fmt.Errorf("steering got %d requests from 20 to 30 s after the loss, expected 0", s.requestCount)
		}
		return nil
	})
}
