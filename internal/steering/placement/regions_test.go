package placement_test

import (
	"testing"
	"time"
)

// startRegions returns a simulation whose regions each fit 10,000 viewers at their demand.
func startRegions(regionCount int) *simulation {
	s := newSimulation(1)
	for range regionCount {
		s.addRegion(3, repeatCapacity(6, 10_000)...)
	}
	s.runFor(time.Duration(regionCount+5) * time.Second)
	return s
}

func listUtilizations(s *simulation) (utilizations []float64) {
	for _, region := range s.regions {
		utilizations = append(utilizations, getUtilization(region.edges...))
	}
	return utilizations
}

func TestSpillFillsTheNearestRegionsAndEndsWithTheShortage(t *testing.T) {
	s := startRegions(4)
	home := s.regions[0]
	s.runJoins(home, 22_000, 10*time.Second)
	utilizations := listUtilizations(s)
	t.Logf("utilizations %.2f", utilizations)
	if utilizations[0] < 0.9 || utilizations[0] > 1.02 || utilizations[1] < 0.8 || utilizations[1] > 0.97 || utilizations[3] > 0 {
		t.Errorf("utilizations are %.2f; expected the home and the nearest region about full, and the farthest empty", utilizations)
	}
	for _, edge := range home.edges {
		edge.setViewers(nil, 0)
	}
	s.runFor(3 * time.Second)
	if share := measureJoinShare(s, home, 3000, home.edges); share != 1 {
		t.Errorf("home region got %.3f of new joins after the shortage, expected all", share)
	}
}

func TestSeveralRegionsDoNotHerdOnOneNeighbor(t *testing.T) {
	s := startRegions(5)
	busyRegions := []*simulatedRegion{s.regions[0], s.regions[1], s.regions[3], s.regions[4]}
	for _, surge := range []int{9000, 6000} {
		for _, region := range busyRegions {
			s.addViewers(region, surge, 2*time.Second, func() string { return "final" })
		}
		s.runFor(6 * time.Second)
	}
	utilizations := listUtilizations(s)
	t.Logf("utilizations %.2f", utilizations)
	// Leveling fills the idle region to four fifths of the others. A herd would take it past them.
	lowestBusy := min(utilizations[0], utilizations[1], utilizations[3], utilizations[4])
	if utilizations[2] < 0.85 || utilizations[2] > 0.9*lowestBusy || s.refusalCount > 0 {
		t.Errorf("got utilizations %.2f and %d refusals; expected the idle region from 0.85 to 0.9 times the others, and none", utilizations, s.refusalCount)
	}
}

func TestViewerIsPlacedInItsHomeRegionByAnyNode(t *testing.T) {
	s := startRegions(3)
	for range 100 {
		viewer := &simulatedViewer{region: s.regions[0], home: s.regions[2], demand: meanDemand}
		viewer.request.Channel, viewer.request.HomeRegion = "final", s.regions[2].name
		s.joinViewer(viewer)
	}
	s.runFor(time.Second)
	if count := countViewers(s.regions[2].edges...); count != 100 {
		t.Errorf("%d viewers are in their home region, expected 100", count)
	}
}

func TestViewersOfALostRegionResumeElsewhere(t *testing.T) {
	s := startRegions(3)
	for _, region := range s.regions {
		s.runJoins(region, 6000, 4*time.Second)
	}
	s.maxJoinTime, s.regions[0].isDown = 0, true
	for _, edge := range s.regions[0].edges {
		s.killEdge(edge, s.regions[1])
	}
	s.runFor(5 * time.Second)
	utilizations := listUtilizations(s)
	t.Logf("utilizations %.2f, slowest viewer %v", utilizations, s.maxJoinTime)
	if count := countViewers(s.regions[1].edges...) + countViewers(s.regions[2].edges...); count != 18_000 || s.missedAttachCount > 0 || utilizations[1] > 1.05 {
		t.Errorf("got %d viewers, %d attach requests to dead edges and utilizations %.2f; expected 18000, 0 and at most 1.05", count, s.missedAttachCount, utilizations)
	}
}

func TestFullRegionsFetchFewSummaries(t *testing.T) {
	const regionCount, nodeCount, seconds = 5, 15, 20
	s := startRegions(regionCount)
	for _, edge := range s.edges {
		edge.report.Demand = edge.report.Capacity
	}
	s.runFor(5 * time.Second)
	s.summaryRequestCount = 0
	s.runFor(seconds * time.Second)
	if rate := float64(s.summaryRequestCount) / nodeCount / seconds; rate > 1 {
		t.Errorf("a node fetches %.2f summaries/s from 4 full regions, expected at most 1", rate)
	}
}

func TestIdleNodesFetchFewSummaries(t *testing.T) {
	const regionCount, nodeCount, seconds = 20, 60, 20
	s := startRegions(regionCount)
	s.summaryRequestCount = 0
	s.runFor(seconds * time.Second)
	if rate := float64(s.summaryRequestCount) / nodeCount / seconds; rate > 0.5 {
		t.Errorf("an idle node fetches %.2f summaries/s, expected at most 0.5", rate)
	}
}
