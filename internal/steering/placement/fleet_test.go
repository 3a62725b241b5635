package placement_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var isFullSize = flag.Bool("full-size", false, "simulate 40 regions of 60 edges instead of 10 of 6")

// newUnevenFleet returns a fleet whose last region has a fifth of all capacity, or two fifths in the small one.
// Edges have few viewers, and max_viewers is 1.2 times the viewers that fit at their demand.
func newUnevenFleet(seed uint64) (s *simulation, largest *simulatedRegion) {
	regionCount, edgeCount, largeCapacity := 10, 6, int64(6000)
	if *isFullSize {
		regionCount, edgeCount, largeCapacity = 40, 60, 10_000
	}
	regions := slices.Repeat([][]int64{repeatCapacity(edgeCount, 1000)}, regionCount-1)
	s = newFleet(seed, append(regions, repeatCapacity(edgeCount, largeCapacity))...)
	for _, edge := range s.edges {
		edge.report.MaxViewers = int(1.2 * float64(edge.report.Capacity) / meanDemand)
	}
	return s, s.regions[regionCount-1]
}

func isLimitedRebalance(move simulatedMove) bool {
	return move.reason == wire.ReasonRebalance && move.isLimited
}

func TestViewersOfALargeRegionSpreadOutAndReturn(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, fault := range map[string]struct {
		start, end func(*simulation, *simulatedRegion)
		// maxResumeTime runs from the fault, or from the request to leave.
		maxResumeTime time.Duration
	}{
		"dead": {(*simulation).failRegion, (*simulation).restartRegion, 2 * time.Second},
		"cut off": {
			func(_ *simulation, region *simulatedRegion) { region.isCutOff = true },
			func(_ *simulation, region *simulatedRegion) { region.isCutOff = false }, 400 * time.Millisecond,
		},
		"edges dead": {func(s *simulation, region *simulatedRegion) {
			s.failRegion(region)
			region.isDown = false
		}, (*simulation).restartRegion, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSeeds(t, func(t *testing.T, seed uint64) {
				s, largest := newUnevenFleet(seed)
				viewerCount := s.fillFleet(0.45)
				s.maxJoinTime = 0
				fault.start(s, largest)
				s.runFor(max(fault.maxResumeTime, 2*time.Second))
				state := s.measureFleet()
				t.Logf("during the fault: %+v, slowest viewer %v", state, s.maxJoinTime)
				if state.viewerCount != viewerCount || countViewers(largest.edges...) > 0 || s.refusalCount > 0 || s.maxJoinTime > fault.maxResumeTime {
					t.Errorf("%d of %d viewers play, %d in the failed region; %d refusals; slowest %v, expected at most %v",
						state.viewerCount, viewerCount, countViewers(largest.edges...), s.refusalCount, s.maxJoinTime, fault.maxResumeTime)
				}
				viewerCount += s.fillRegion(largest, 0.02, 10*time.Second)
				s.runFor(18 * time.Second)
				if state = s.measureFleet(); state.viewerCount != viewerCount || state.bitrateRatio < 0.95 || s.refusalCount > 0 {
					t.Errorf("late in the fault: %+v and %d refusals; expected %d viewers at 0.95 of their demand", state, s.refusalCount, viewerCount)
				}
				fault.end(s, largest)
				s.runFor(40 * time.Second)
				state = s.measureFleet()
				t.Logf("40 s after the fault: %+v, %d moves", state, len(s.moves))
				if limitedCount := s.countMoves(isLimitedRebalance); state.remoteRatio > 0.05 || state.bitrateRatio < 0.99 || limitedCount > 0 {
					t.Errorf("got %+v and %d moves to a full edge; expected at most 0.05 remote at full quality, and 0", state, limitedCount)
				}
			})
		})
	}
}

func TestViewersStayIfTheStreamIsLateEverywhere(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		s, _ := newUnevenFleet(seed)
		s.fillFleet(0.3)
		s.failRegion(s.regions[0]) // It has an origin replica.
		s.runFor(20 * time.Second)
		s.moves, s.requestCount, s.isOriginDown = nil, 0, true
		s.runFor(10 * time.Second)
		s.isOriginDown = false
		s.runFor(5 * time.Second)
		leaveCount := s.countMoves(func(move simulatedMove) bool { return move.reason == wire.ReasonLeave })
		if t.Logf("%d requests", s.requestCount); leaveCount > 0 {
			t.Errorf("%d viewers left their edges, expected 0", leaveCount)
		}
	})
}

func TestOverloadedRegionRebalancesAndSettles(t *testing.T) {
	for name, impairReports := range map[string]func(index int, edge *simulatedEdge){
		"timely reports":   func(int, *simulatedEdge) {},
		"reports 5 s late": func(_ int, edge *simulatedEdge) { edge.reportDelay = 5 * time.Second },
		"a quarter lost":   func(index int, edge *simulatedEdge) { edge.dropsReports = index%4 == 0 && edge.region.index > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			runOnSeeds(t, func(t *testing.T, seed uint64) {
				s := newFleet(seed, slices.Repeat([][]int64{repeatCapacity(8, 3000)}, 4)...)
				s.fillFleet(0.1)
				for _, region := range s.regions {
					for index, edge := range region.edges {
						impairReports(index, edge)
					}
				}
				host := s.regions[0]
				s.fillRegion(host, 0.7, 5*time.Second)
				s.runFor(20 * time.Second)
				for _, edge := range host.edges {
					for _, viewer := range edge.viewers {
						viewer.rebalanceCount = 0
					}
					edge.report.Capacity /= 3
					edge.ledger.SetLimits(float64(edge.report.Capacity), 1<<30)
				}
				s.runFor(45 * time.Second)
				state, moveCount := s.measureFleet(), len(s.moves)
				s.runFor(time.Minute)
				utilization := getUtilization(host.edges...)
				t.Logf("%+v, %d moves, then %d; utilization %.2f", state, moveCount, len(s.moves)-moveCount, utilization)
				if state.bitrateRatio < 0.95 || utilization < 0.8 || len(s.moves) > moveCount || state.maxRebalanceCount > 1 || s.countMoves(isLimitedRebalance) > 0 {
					t.Errorf("expected 0.95 of the demand, the region still at 0.8, and one move per viewer, to an edge with room")
				}
			})
		})
	}
}

func TestSurgeSpillsWhileReportsAreLost(t *testing.T) {
	for _, silence := range []time.Duration{4 * time.Second, 45 * time.Second} {
		runOnSeeds(t, func(t *testing.T, seed uint64) {
			s := newFleet(seed, slices.Repeat([][]int64{repeatCapacity(8, 3000)}, 4)...)
			s.fillFleet(0.1)
			for _, edge := range s.regions[0].edges {
				edge.dropsReports = true
			}
			s.runFor(silence)
			s.fillRegion(s.regions[0], 2.2, 3*time.Second)
			s.runFor(6 * time.Second)
			if state := s.measureFleet(); state.bitrateRatio < 0.9 || s.refusalCount > 0 {
				t.Errorf("after %v without reports: got %+v and %d refusals, expected 0.9 of the demand and none", silence, state, s.refusalCount)
			}
		})
	}
}

func TestSurgeWithinCapacityRebalancesFewViewers(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, utilization := range []float64{0.8, 0.92, 1.05} {
		runOnSeeds(t, func(t *testing.T, seed uint64) {
			s, _ := newUnevenFleet(seed)
			viewerCount := s.fillFleet(utilization)
			s.runFor(30 * time.Second)
			state := s.measureFleet()
			t.Logf("utilization %v: %+v, %d moves", utilization, state, len(s.moves))
			if len(s.moves) > viewerCount/100 || s.refusalCount > 0 {
				t.Errorf("utilization %v: %d of %d viewers moved, with %d refusals; expected at most 1%% and none", utilization, len(s.moves), viewerCount, s.refusalCount)
			}
		})
	}
}

func TestNoViewerIsRebalancedSoonAfterAnEdgeDies(t *testing.T) {
	for name, test := range map[string]struct {
		isRemote         bool
		deathRegionIndex int
	}{"overloaded": {false, 0}, "returning": {true, 0}, "returning to the region of the death": {true, 1}} {
		t.Run(name, func(t *testing.T) {
			runOnSeeds(t, func(t *testing.T, seed uint64) {
				s := newFleet(seed, repeatCapacity(8, 3000), repeatCapacity(8, 3000))
				source := s.regions[0]
				if s.fillFleet(0.35); test.isRemote {
					s.failRegion(s.regions[1])
					s.runFor(15 * time.Second)
					s.restartRegion(s.regions[1])
				} else {
					for _, edge := range source.edges {
						edge.report.Capacity /= 5
						edge.ledger.SetLimits(float64(edge.report.Capacity), 1<<30)
					}
				}
				for deadline := s.now + 20*time.Second; len(s.moves) == 0 && s.now < deadline; {
					s.runFor(simulationStep)
				}
				// Its viewers report nothing, so only the missing reports show the death.
				dead := s.regions[test.deathRegionIndex].edges[0]
				for _, viewer := range dead.viewers {
					viewer.edge = nil
				}
				dead.isDead = true
				dead.setViewers(nil, 0)
				deathTime := s.now
				s.runFor(25 * time.Second)
				earlyCount := s.countMoves(func(move simulatedMove) bool {
					return move.time > deathTime+3200*time.Millisecond && move.time < deathTime+10*time.Second
				})
				lateCount := s.countMoves(func(move simulatedMove) bool { return move.time > deathTime+10*time.Second })
				if earlyCount > 0 || lateCount < 100 {
					t.Errorf("%d viewers moved 3 to 10 s after the death and %d later, expected 0 and at least 100", earlyCount, lateCount)
				}
			})
		})
	}
}

func TestViewersReturnFromAnEdgeThatTheirHomeDoesNotKnow(t *testing.T) {
	s := newFleet(1, slices.Repeat([][]int64{repeatCapacity(2, 3000)}, 6)...)
	home, far := s.regions[0], s.regions[5]
	s.runFor(20 * time.Second)
	added := s.addEdge(far, 3000)
	for range 50 {
		viewer := &simulatedViewer{region: home, home: home, demand: 5 * megabit}
		s.attachViewer(viewer, []wire.Candidate{{ID: wire.ComputeEdgeID(added.report.Name)}}, 0)
	}
	if s.runFor(40 * time.Second); countViewers(home.edges...) != 50 {
		t.Errorf("%d viewers have returned, expected 50", countViewers(home.edges...))
	}
}

func TestViewersLeaveAnEdgeWithWorsePaths(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		s := newFleet(seed, repeatCapacity(8, 3000))
		s.fillFleet(0.5)
		degradedEdges := s.regions[0].edges[:2]
		viewerCount := countViewers(degradedEdges...)
		setExtraRTT(s, degradedEdges, 120*time.Millisecond)
		s.runFor(30 * time.Second)
		otherCount := s.countMoves(func(move simulatedMove) bool { return move.from.extraRTT == 0 || move.to.extraRTT > 0 })
		if remainingCount := countViewers(degradedEdges...); remainingCount > viewerCount/8 || otherCount > 0 {
			t.Errorf("%d of %d viewers remain and %d other moves happened, expected at most an eighth and 0", remainingCount, viewerCount, otherCount)
		}
	})
}

func TestEdgesWithDifferentLimitsFillEvenly(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		const regionSlotCount = 3*500 + 5*546
		capacities := slices.Concat(repeatCapacity(3, 3000), repeatCapacity(5, 300))
		s := newFleet(seed, capacities, capacities)
		for _, edge := range s.edges {
			edge.report.MaxViewers = map[int64]int{3000 * megabit: 500, 300 * megabit: 1500}[edge.report.Capacity]
		}
		s.runFor(3 * time.Second)
		addViewers := func(fraction float64) {
			for index, share := range []float64{0.75, 0.25} {
				s.addViewers(s.regions[index], int(fraction*share*2*regionSlotCount), 10*time.Second, func() string { return "final" })
			}
			s.runFor(13 * time.Second)
		}
		addViewers(0.65)
		for _, edge := range s.edges {
			if fraction := float64(edge.report.FloorLoad) / float64(edge.report.FloorCapacity); fraction > 0.65 {
				t.Errorf("floors take %.2f of %s, expected at most 0.65", fraction, edge.report.Name)
			}
		}
		if addViewers(0.31); s.refusalCount > 0 {
			t.Errorf("got %d refusals at 96%% of the slots, expected 0", s.refusalCount)
		}
	})
}

func TestViewerWithTheHighestRenditionIsNotMovedForCapacity(t *testing.T) {
	runOnSeeds(t, func(t *testing.T, seed uint64) {
		s := newFleet(seed, slices.Repeat([][]int64{repeatCapacity(4, 3000)}, 2)...)
		s.fillRegion(s.regions[0], 0.7, 5*time.Second)
		s.runFor(20 * time.Second)
		for _, hasHighestRendition := range []bool{true, false} {
			for _, edge := range s.regions[0].edges {
				for _, viewer := range edge.viewers {
					viewer.request.HasHighestRendition = hasHighestRendition
				}
				edge.report.Capacity = 1000 * megabit
				edge.ledger.SetLimits(float64(edge.report.Capacity), 1<<30)
			}
			s.moves = nil
			if s.runFor(15 * time.Second); (len(s.moves) == 0) != hasHighestRendition {
				t.Errorf("HasHighestRendition %t: %d viewers left their overloaded home region", hasHighestRendition, len(s.moves))
			}
		}
	})
}
