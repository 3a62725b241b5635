package placement_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
)

// startRegion returns a simulation with 12 edges of 10 Gbit/s, which fit 20,000 viewers at their demand.
func startRegion(viewerCount int, modify ...func(*config.SteeringSettings)) (*simulation, *simulatedRegion) {
	s := newSimulation(1, modify...)
	region := s.addRegion(3, repeatCapacity(12, 10_000)...)
	s.runFor(3 * time.Second)
	s.runJoins(region, viewerCount, 4*time.Second)
	return s, region
}

// measureJoinShare runs count joins over 10 s and returns the fraction that edges admit.
func measureJoinShare(s *simulation, region *simulatedRegion, count int, edges []*simulatedEdge) float64 {
	previousCount := countViewers(edges...)
	s.runJoins(region, count, 10*time.Second)
	return float64(countViewers(edges...)-previousCount) / float64(count)
}

func setExtraRTT(s *simulation, edges []*simulatedEdge, extraRTT time.Duration) {
	for _, edge := range edges {
		edge.extraRTT = extraRTT
	}
	s.runFor(5 * time.Second)
}

func TestWorsePathsAreAvoidedUntilTheyRecover(t *testing.T) {
	for _, degradedCount := range []int{3, 8} {
		s, region := startRegion(1500)
		degradedEdges := region.edges[:degradedCount]
		setExtraRTT(s, degradedEdges, 120*time.Millisecond)
		if share := measureJoinShare(s, region, 4500, degradedEdges); share > 0.01 {
			t.Errorf("%d degraded edges got %.3f of joins, expected at most 0.01", degradedCount, share)
		}
		setExtraRTT(s, degradedEdges, 0)
		if share := measureJoinShare(s, region, 3000, degradedEdges); share < float64(degradedCount)/12 {
			t.Errorf("%d recovered edges got %.3f of joins, expected at least their share of capacity", degradedCount, share)
		}
	}
}

func TestChangeOnAllPathsCountsAgainstNoEdge(t *testing.T) {
	s, region := startRegion(3000)
	for _, edge := range region.edges {
		edge.extraRTT = 120 * time.Millisecond
	}
	s.maxLoadRatio = 0
	if s.runJoins(region, 8000, 2*time.Second); s.maxLoadRatio > loadRatioLimit {
		t.Errorf("load ratio is %.3f, expected at most %v", s.maxLoadRatio, loadRatioLimit)
	}
}

func TestAvoidedPathWithoutViewersIsProbed(t *testing.T) {
	s, region := startRegion(1500)
	degradedEdges := region.edges[:1]
	setExtraRTT(s, degradedEdges, 120*time.Millisecond)
	degradedEdges[0].setViewers(nil, 0)
	setExtraRTT(s, degradedEdges, 0)
	if share := measureJoinShare(s, region, 3000, degradedEdges); share < 0.03 {
		t.Errorf("recovered edge got %.3f of joins, expected at least 0.03", share)
	}
}

func TestWorsePathsAreUsedBeforeRenditionsDrop(t *testing.T) {
	s, region := startRegion(1500)
	setExtraRTT(s, region.edges[:6], 120*time.Millisecond)
	s.runJoins(region, 15_000, 20*time.Second)
	if utilization := getUtilization(region.edges[6:]...); utilization < 0.9 || utilization > 1.05 {
		t.Errorf("utilization of the good edges is %.2f, expected 0.9 to 1.05", utilization)
	}
}

func TestNetworkQualityCanBeDisabled(t *testing.T) {
	s, region := startRegion(1500, func(settings *config.SteeringSettings) { settings.NetworkQuality = false })
	setExtraRTT(s, region.edges[:3], 120*time.Millisecond)
	if share := measureJoinShare(s, region, 4500, region.edges[:3]); share < 0.2 {
		t.Errorf("degraded edges got %.3f of joins, expected about 0.25", share)
	}
}

func TestDeadEdgeViewersSpreadOutAndNewJoinsAvoidIt(t *testing.T) {
	s, region := startRegion(12_000)
	s.maxLoadRatio, s.maxJoinTime = 0, 0
	s.killEdge(region.edges[0], region)
	s.runFor(time.Second)
	s.runJoins(region, 3000, 10*time.Second)
	if s.missedAttachCount > 0 || s.maxLoadRatio > loadRatioLimit || countViewers(region.edges...) != 15_000 {
		t.Errorf("got %d attach requests to the dead edge, load ratio %.3f and %d viewers; expected 0, at most %v and 15000",
			s.missedAttachCount, s.maxLoadRatio, countViewers(region.edges...), loadRatioLimit)
	}
}

func TestEdgeCutOffFromViewersStopsAttractingJoins(t *testing.T) {
	s, region := startRegion(6000)
	edge := region.edges[0]
	edge.isCutOffFromViewers = true
	edge.setViewers(nil, 0)
	s.runJoins(region, 1000, 6*time.Second)
	s.missedAttachCount = 0
	s.runJoins(region, 4000, 40*time.Second)
	t.Logf("%d of 4000 joins tried the edge", s.missedAttachCount)
	if s.missedAttachCount > 80 {
		t.Errorf("%d of 4000 joins tried the edge, expected at most 80", s.missedAttachCount)
	}
	edge.isCutOffFromViewers = false
	s.runJoins(region, 1000, 10*time.Second)
	if share := measureJoinShare(s, region, 1000, region.edges[:1]); share < 1.0/12 {
		t.Errorf("reconnected edge got %.3f of joins, expected at least 1/12", share)
	}
}

func TestViewersMoveOnlyIfOtherEdgesHaveTheStream(t *testing.T) {
	s, region := startRegion(1500)
	s.isOriginDown = true
	s.runFor(6 * time.Second)
	if share := measureJoinShare(s, region, 1000, region.edges[:1]); share < 0.04 || region.edges[0].lastReply.PeersAhead {
		t.Errorf("stream is late everywhere: edge got %.3f of joins and reply %+v", share, region.edges[0].lastReply)
	}
	s.isOriginDown, region.edges[0].isCutOffFromStream = false, true
	s.runFor(6 * time.Second)
	if share := measureJoinShare(s, region, 1000, region.edges[:1]); share > 0 || !region.edges[0].lastReply.PeersAhead {
		t.Errorf("stream is late at one edge: it got %.3f of joins and reply %+v", share, region.edges[0].lastReply)
	}
}

func TestOverloadFillsAllSlotsThenRefusesAndDrains(t *testing.T) {
	for name, limit := range map[string]func(*simulatedEdge){
		"floors bind":      func(edge *simulatedEdge) { edge.report.MaxViewers = 1 << 20 },
		"max_viewers bind": func(edge *simulatedEdge) { edge.report.Capacity *= 100 },
	} {
		t.Run(name, func(t *testing.T) {
			const slotCount = 12_000
			s := newSimulation(1)
			region := s.addRegion(3, 500, 500, 1000, 1000, 3000)
			for _, edge := range region.edges {
				limit(edge)
			}
			s.runFor(3 * time.Second)
			if s.runJoins(region, slotCount*9/10, 5*time.Second); s.refusalCount > 0 {
				t.Errorf("got %d refusals at 90%% of the slots, expected 0", s.refusalCount)
			}
			if s.runJoins(region, slotCount*6/10, 2*time.Second); countViewers(region.edges...) != slotCount {
				t.Errorf("%d viewers are admitted, expected %d", countViewers(region.edges...), slotCount)
			}
			for _, edge := range region.edges {
				edge.setViewers(nil, 0)
			}
			if s.runFor(5 * time.Second); countViewers(region.edges...) != slotCount/2 {
				t.Errorf("%d waiting viewers are admitted 5 s after slots became free, expected %d", countViewers(region.edges...), slotCount/2)
			}
		})
	}
}

func TestLargeBacklogRetriesAtTheConfiguredRate(t *testing.T) {
	const retryRate, nodeCount = 500, 3
	s := newSimulation(1, func(settings *config.SteeringSettings) { settings.RetryRate = retryRate })
	region := s.addRegion(nodeCount, 10)
	s.runJoins(region, 15_000, 5*time.Second)
	s.runFor(20 * time.Second)
	s.requestCount = 0
	s.runFor(10 * time.Second)
	if rate := s.requestCount / 10 / nodeCount; rate < retryRate*7/10 || rate > retryRate*11/10 {
		t.Errorf("each node gets %d retries/s, expected about %d", rate, retryRate)
	}
}
