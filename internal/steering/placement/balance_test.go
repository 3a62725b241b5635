package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
)

// loadRatioLimit is the design target for the default epsilon of 0.1.
const loadRatioLimit = 1.15

func repeatCapacity(count int, capacity int64) []int64 {
	return slices.Repeat([]int64{capacity}, count)
}

func selectAlgorithm(algorithm config.Algorithm) func(*config.SteeringSettings) {
	return func(settings *config.SteeringSettings) { settings.Algorithm = algorithm }
}

// runSurges plays a fifth of scenarios/herd.yaml: two surges of 8,000 joins in 2 s
// on 12 edges. It calls beforeSurge before the second.
func runSurges(s *simulation, nodeCount int, beforeSurge func(*simulation, *simulatedRegion)) *simulatedRegion {
	region := s.addRegion(nodeCount, slices.Concat(repeatCapacity(8, 12_000), repeatCapacity(4, 24_000))...)
	s.runFor(3 * time.Second)
	s.runJoins(region, 1500, 4*time.Second)
	s.runJoins(region, 8000, 2*time.Second)
	if beforeSurge != nil {
		beforeSurge(s, region)
	}
	s.runJoins(region, 8000, 2*time.Second)
	return region
}

func TestSurgeStaysWithinBound(t *testing.T) {
	affectEdges := func(stride int, affect func(*simulatedEdge)) func(*simulation, *simulatedRegion) {
		return func(s *simulation, region *simulatedRegion) {
			for index := 0; index < len(region.edges); index += stride {
				affect(region.edges[index])
			}
			s.runFor(6 * time.Second)
		}
	}
	for _, test := range []struct {
		name        string
		nodeCount   int
		beforeSurge func(*simulation, *simulatedRegion)
	}{
		{"3 nodes", 3, nil},
		{"1 node", 1, nil},
		{"16 nodes", 16, nil},
		{"one node restarts", 3, func(s *simulation, region *simulatedRegion) { s.restartNode(region, 0) }},
		{"the only node restarts", 1, func(s *simulation, region *simulatedRegion) { s.restartNode(region, 0) }},
		{"one node takes 80% of joins", 3, func(_ *simulation, region *simulatedRegion) { region.firstNodeShare = 0.7 }},
		{"half of the reports are 5 s late", 3, affectEdges(2, func(edge *simulatedEdge) { edge.reportDelay = 5 * time.Second })},
		{"half of the reports are lost", 3, affectEdges(2, func(edge *simulatedEdge) { edge.dropsReports = true })},
		{"all reports are lost", 3, affectEdges(1, func(edge *simulatedEdge) { edge.dropsReports = true })},
		{"an empty edge joins", 3, func(s *simulation, region *simulatedRegion) { s.addEdge(region, 12_000) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(1)
			region := runSurges(s, test.nodeCount, test.beforeSurge)
			t.Logf("max load ratio %.3f", s.maxLoadRatio)
			if s.maxLoadRatio > loadRatioLimit || s.refusalCount > 0 || countViewers(region.edges...) != 17_500 {
				t.Errorf("got load ratio %.3f, %d refusals and %d viewers; expected at most %v, 0 and 17500",
					s.maxLoadRatio, s.refusalCount, countViewers(region.edges...), loadRatioLimit)
			}
			if lowest := slices.MinFunc(region.edges, func(a, b *simulatedEdge) int { return len(a.viewers) - len(b.viewers) }); len(lowest.viewers) < 400 {
				t.Errorf("%s has %d viewers, expected at least 400 of a fair 1,000", lowest.report.Name, len(lowest.viewers))
			}
		})
	}
}

func TestBaselinesHerdOnStaleReports(t *testing.T) {
	for algorithm, minLoadRatio := range map[config.Algorithm]float64{
		config.AlgorithmTextbook: 5, config.AlgorithmTwoChoices: 1.3, config.AlgorithmWeightedRandom: 1.05,
	} {
		t.Run(string(algorithm), func(t *testing.T) {
			s := newSimulation(1, selectAlgorithm(algorithm))
			runSurges(s, 3, nil)
			t.Logf("max load ratio %.3f, %d refusals", s.maxLoadRatio, s.refusalCount)
			if s.maxLoadRatio < minLoadRatio {
				t.Errorf("load ratio is %.3f, expected at least %v", s.maxLoadRatio, minLoadRatio)
			}
		})
	}
}

func TestEdgesOfVeryDifferentSizesAreEquallyUtilized(t *testing.T) {
	s := newSimulation(1)
	region := s.addRegion(3, slices.Concat(repeatCapacity(8, 10_000), repeatCapacity(3, 25_000), repeatCapacity(2, 100_000))...)
	s.runFor(3 * time.Second)
	s.runJoins(region, 40_000, 10*time.Second)
	if s.maxLoadRatio > loadRatioLimit {
		t.Errorf("load ratio is %.3f, expected at most %v", s.maxLoadRatio, loadRatioLimit)
	}
}

// runZipfChannels returns the number of (edge, channel) pairs in use, which determines shield traffic.
func runZipfChannels(s *simulation) int {
	region := s.addRegion(3, repeatCapacity(30, 8000)...)
	s.runFor(3 * time.Second)
	zipf := rand.NewZipf(s.random, 1.1, 1, 199)
	s.addViewers(region, 20_000, 20*time.Second, func() string { return fmt.Sprint("channel-", zipf.Uint64()) })
	s.runFor(21 * time.Second)
	pairCount := 0
	for _, edge := range region.edges {
		channels := map[string]bool{}
		for _, viewer := range edge.viewers {
			channels[viewer.request.Channel] = true
		}
		pairCount += len(channels)
	}
	return pairCount
}

func TestColdChannelsStayOnFewEdges(t *testing.T) {
	s := newSimulation(1)
	pairCount := runZipfChannels(s)
	randomPairCount := runZipfChannels(newSimulation(1, selectAlgorithm(config.AlgorithmWeightedRandom)))
	drawnPairCount := runZipfChannels(newSimulation(1, func(settings *config.SteeringSettings) { settings.DrawRendition = true }))
	t.Logf("pairs: %d at load ratio %.3f; %d with draw_rendition; %d with weighted_random", pairCount, s.maxLoadRatio, drawnPairCount, randomPairCount)
	if 4*pairCount > randomPairCount || pairCount >= drawnPairCount || s.maxLoadRatio > loadRatioLimit {
		t.Errorf("expected under a quarter of the pairs of weighted_random, fewer than with draw_rendition, and a load ratio of at most %v", loadRatioLimit)
	}
}

func TestEqualSeedsGiveEqualPlacements(t *testing.T) {
	listViewerCounts := func(seed uint64) (counts []int) {
		s := newSimulation(seed)
		region := s.addRegion(3, repeatCapacity(8, 4000)...)
		s.runJoins(region, 3000, 5*time.Second)
		for _, edge := range region.edges {
			counts = append(counts, len(edge.viewers))
		}
		return counts
	}
	if first := listViewerCounts(1); !slices.Equal(first, listViewerCounts(1)) || slices.Equal(first, listViewerCounts(2)) {
		t.Error("viewer counts per edge must depend on the seed and on nothing else")
	}
}

func TestSurgeStaysWithinBoundWithAConstantReportDelay(t *testing.T) {
	s := newSimulation(1)
	region := s.addRegion(3, repeatCapacity(12, 16_000)...)
	for _, edge := range region.edges[:6] {
		edge.reportDelay = 5 * time.Second
	}
	s.runFor(10 * time.Second)
	s.runJoins(region, 1500, 4*time.Second)
	s.runJoins(region, 16_000, 4*time.Second)
	if s.maxLoadRatio > loadRatioLimit {
		t.Errorf("load ratio is %.3f, expected at most %v", s.maxLoadRatio, loadRatioLimit)
	}
}
