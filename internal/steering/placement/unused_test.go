package placement_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func TestUnusedTicketsLeaveTheReportedSlotsToFirstAttempts(t *testing.T) {
	const slotCount, householdSize = 50, 4
	for name, test := range map[string]struct {
		unused        placement.Request
		expectedCount int
	}{
		"one client":        {placement.Request{Client: 1}, slotCount - householdSize},
		"retries":           {placement.Request{WaitTime: 5 * time.Second}, slotCount},
		"unstarted channel": {placement.Request{IsChannelUnknown: true}, slotCount},
	} {
		placer, report := newPlacer(t, 0), newReport(0)
		report.MaxViewers = slotCount
		handleReport(t, placer, 0, report)
		placedCount := 0
		for client := range uint64(2 * slotCount) {
			for range 100 {
				placeViewer(placer, 0, test.unused)
			}
			placedCount += len(placeViewer(placer, 0, placement.Request{Client: 2 + client}))
		}
		if placedCount != test.expectedCount {
			t.Errorf("%s: placed %d other viewers, expected %d", name, placedCount, test.expectedCount)
		}
	}
}

func TestUnusedTicketsOfManyClientsNeitherRefuseNorSpillViewers(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		const viewerCount = 200
		s := newSimulation(seed)
		region := s.addRegion(3, 1000, 1000, 1000)
		s.addRegion(3, 1000)
		s.runFor(5 * time.Second)
		s.repeatEvent(simulationStep, func() {
			for index := range 300 {
				region.nodes[index%3].Place(s.now, &placement.Request{ID: s.random.Uint64(), Channel: "final"})
			}
		})
		s.runFor(12 * time.Second)
		s.runJoins(region, viewerCount, 20*time.Second)
		if localCount := countViewers(region.edges...); s.refusalCount > 0 || localCount < viewerCount*9/10 {
			t.Errorf("got %d refusals and %d of %d viewers in their region, expected 0 and at least 90%%", s.refusalCount, localCount, viewerCount)
		}
	})
}

func TestFailureReportsCloseNoWorkingEdgeToOtherViewers(t *testing.T) {
	placer, full := newPlacer(t, 1), newReport(1)
	full.ViewerCount = full.MaxViewers
	handleReport(t, placer, 0, full)
	excluded := []wire.EdgeID{wire.ComputeEdgeID("edge-0")}
	for index, expectedCount := range []int{0, 0, 1} {
		for range 100 {
			placeViewer(placer, 0, placement.Request{Client: uint64(index + 1), Excluded: excluded})
		}
		if status := placer.GetStatus(0); status.CountEdges(placement.EdgeSuspended) != expectedCount {
			t.Fatalf("%d clients suspended %d edges, expected %d", index+1, status.CountEdges(placement.EdgeSuspended), expectedCount)
		}
	}
	for _, name := range placer.Tick(placement.TickInterval).ProbeEdges {
		placer.HandleProbe(placement.TickInterval, name, true)
	}
	for _, waitTime := range []time.Duration{0, time.Minute} {
		if ids := placeViewer(placer, placement.TickInterval, placement.Request{WaitTime: waitTime}); len(ids) != 1 || ids[0] != excluded[0] {
			t.Errorf("after %v a viewer got %v, expected the suspended edge that has passed its probe", waitTime, ids)
		}
	}
}

func TestUnusedTicketsDoNotMakeASurgeHerd(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		for _, unusedDuration := range []time.Duration{7 * time.Second, time.Minute} {
			const viewerCount = 300
			s := newSimulation(seed)
			region := s.addRegion(3, 10000, 10000, 10000, 10000, 10000, 10000)
			s.runJoins(region, 60, 3*time.Second)
			endTime := s.now + unusedDuration
			s.repeatEvent(simulationStep, func() {
				for index := 0; index < 30 && s.now < endTime; index++ {
					region.nodes[index%3].Place(s.now, &placement.Request{ID: s.random.Uint64(), Client: 1, Channel: "other"})
				}
			})
			s.runFor(10 * time.Second)
			s.runJoins(region, viewerCount, time.Second)
			for index, edge := range region.edges {
				if count, limit := countViewers(edge), countViewers(region.edges...)/4; count > limit {
					t.Errorf("with unused joins for %v, edge %d has %d viewers, expected at most %d", unusedDuration, index, count, limit)
				}
			}
		}
	})
}
