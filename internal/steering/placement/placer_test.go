package placement_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func newReport(index int) *loadreport.Report {
	return &loadreport.Report{
		Name: fmt.Sprint("edge-", index), Address: netip.MustParseAddrPort("192.0.2.1:443"), Uptime: time.Second,
		Capacity: 10_000 * megabit, MaxViewers: 5000, MeanDemand: meanDemand,
	}
}

func handleReport(t testing.TB, placer *placement.Placer, now time.Duration, report *loadreport.Report) {
	t.Helper()
	if _, err := placer.HandleReport(now, report); err != nil {
		t.Fatal(err)
	}
}

// newPlacer returns the only steering node of a region whose edges have just reported as idle.
func newPlacer(t testing.TB, edgeCount int) *placement.Placer {
	placer := placement.NewPlacer(placement.Settings{SteeringSettings: config.NewDefault().Steering, NodeCount: 1}, 1)
	for index := range edgeCount {
		handleReport(t, placer, 0, newReport(index))
	}
	return placer
}

func placeViewer(placer *placement.Placer, now time.Duration, request placement.Request) (ids []wire.EdgeID) {
	if request.ID == 0 {
		request.ID = rand.Uint64()
	}
	decision := placer.Place(now, &request)
	for _, candidate := range decision.AppendCandidates(nil, netip.Addr{}) {
		ids = append(ids, candidate.ID)
	}
	return ids
}

func sumLoads(placer *placement.Placer) (load int64) {
	for _, edge := range placer.GetStatus(0).Edges {
		load += edge.Load
	}
	return load
}

func TestRepeatGetsTheSameEdgesAndIsChargedOnce(t *testing.T) {
	placer, request := newPlacer(t, 20), placement.Request{ID: 7, Channel: "final"}
	first := placeViewer(placer, 0, request)
	if repeat := placeViewer(placer, 175*time.Millisecond, request); !slices.Equal(first, repeat) || sumLoads(placer) != meanDemand {
		t.Errorf("got candidates %v then %v, and load %d; expected equal candidates and %d", first, repeat, sumLoads(placer), meanDemand)
	}
	if slices.Sort(first); len(slices.Compact(first)) != wire.MaxCandidateCount {
		t.Errorf("candidates %v are not %d distinct edges", first, wire.MaxCandidateCount)
	}
}

func TestBitrateLimitLowersTheCharge(t *testing.T) {
	placer := newPlacer(t, 3)
	if decision := placer.Place(0, &placement.Request{ID: 1, Bitrate: 3 * megabit}); decision.Demand != 3*megabit || sumLoads(placer) != 3*megabit {
		t.Errorf("got demand %d and load %d, expected %d", decision.Demand, sumLoads(placer), 3*megabit)
	}
}

func TestExcludedEdgeIsOfferedOnlyWithoutAlternative(t *testing.T) {
	request := placement.Request{Excluded: []wire.EdgeID{wire.ComputeEdgeID("edge-0")}}
	if ids := placeViewer(newPlacer(t, 2), 0, request); !slices.Equal(ids, []wire.EdgeID{wire.ComputeEdgeID("edge-1")}) {
		t.Errorf("with 2 edges got %v, expected only edge-1", ids)
	}
	if ids := placeViewer(newPlacer(t, 1), 0, request); !slices.Equal(ids, request.Excluded) {
		t.Errorf("with 1 edge got %v, expected edge-0", ids)
	}
}

func TestFullRegionPrefersViewersThatHavePlayed(t *testing.T) {
	placer, report := newPlacer(t, 0), newReport(0)
	report.ViewerCount = report.MaxViewers
	handleReport(t, placer, 0, report)
	for range 200_000 {
		if ids := placeViewer(placer, 0, placement.Request{}); len(ids) > 0 {
			t.Fatalf("a new viewer got %v, expected a refusal", ids)
		}
	}
	for id := range uint64(100) {
		if delay := placer.Place(0, &placement.Request{ID: id + 1, HasPlayed: true}).RetryAfter; delay > 2*time.Second {
			t.Fatalf("a viewer that has played must wait for %v, expected at most 2 s", delay)
		}
	}
	if ids := placeViewer(placer, 0, placement.Request{Reason: wire.ReasonJoin, CurrentEdge: wire.ComputeEdgeID(report.Name)}); len(ids) != 1 {
		t.Errorf("a viewer that replaces its session got %v, expected its edge", ids)
	}
}

func TestReservedSlotsAreOnlyForViewersThatHavePlayed(t *testing.T) {
	placer, report := newPlacer(t, 0), newReport(0)
	report.ViewerCount, report.ReservedSlotCount = report.MaxViewers, 10
	handleReport(t, placer, 0, report)
	newCount, resumedCount := 0, 0
	for range 100 {
		newCount += len(placeViewer(placer, 0, placement.Request{}))
		resumedCount += len(placeViewer(placer, 0, placement.Request{HasPlayed: true}))
	}
	if newCount != 0 || resumedCount != report.ReservedSlotCount {
		t.Errorf("placed %d new viewers and %d that have played, expected 0 and %d", newCount, resumedCount, report.ReservedSlotCount)
	}
}

func TestFailureReportsSuspendAtMostHalfOfTheEdges(t *testing.T) {
	placer := newPlacer(t, 6)
	for index := range 60 {
		placeViewer(placer, 0, placement.Request{Excluded: []wire.EdgeID{wire.ComputeEdgeID(newReport(index % 6).Name)}})
	}
	if status := placer.GetStatus(0); status.CountEdges(placement.EdgeSuspended) != 3 {
		t.Errorf("%d of 6 edges are suspended, expected 3", status.CountEdges(placement.EdgeSuspended))
	}
}

func TestUnreachableEdgesAreALastResortBeforeRefusal(t *testing.T) {
	const now = 5 * time.Second
	placer := newPlacer(t, 4)
	for _, name := range placer.Tick(now).ProbeEdges {
		placer.HandleProbe(now, name, false)
	}
	tried := placeViewer(placer, now, placement.Request{})
	if status := placer.GetStatus(now); status.CountEdges(placement.EdgeUnreachable) != 4 || len(tried) != wire.MaxCandidateCount {
		t.Fatalf("got %d unreachable edges and %d candidates, expected 4 and 3", status.CountEdges(placement.EdgeUnreachable), len(tried))
	}
	if ids := placeViewer(placer, now, placement.Request{Excluded: tried}); len(ids) > 0 {
		t.Errorf("got %v after a whole ticket failed, expected a refusal", ids)
	}
	placer.Tick(time.Hour)
	if edges := placer.GetStatus(time.Hour).Edges; len(edges) > 0 {
		t.Errorf("%d unconfigured edges remain after an hour, expected 0", len(edges))
	}
}

func TestDrainingEdgeGetsNoViewersAndOldReportIsIgnored(t *testing.T) {
	placer, draining := newPlacer(t, 1), newReport(0)
	draining.Draining, draining.Uptime = true, 2*time.Second
	handleReport(t, placer, time.Second, draining)
	handleReport(t, placer, time.Second, newReport(0))
	if ids := placeViewer(placer, time.Second, placement.Request{}); len(ids) > 0 {
		t.Errorf("got %v from a draining edge, expected a refusal", ids)
	}
	restarted := newReport(0)
	restarted.Incarnation = 2
	handleReport(t, placer, 2*time.Second, restarted)
	if ids := placeViewer(placer, 2*time.Second, placement.Request{}); len(ids) != 1 {
		t.Errorf("got %v after a restart, expected the edge", ids)
	}
}

func TestDeparturesFreeSlotsBetweenReports(t *testing.T) {
	const freeSlotCount, departureCount = 5, 20
	placer, report := newPlacer(t, 1), newReport(0)
	report.Uptime += loadreport.Interval
	report.ViewerCount, report.DepartureCount = report.MaxViewers-freeSlotCount, departureCount
	handleReport(t, placer, loadreport.Interval, report)
	placedCount := 0
	for range 100 {
		placedCount += len(placeViewer(placer, loadreport.Interval, placement.Request{}))
	}
	if placedCount != freeSlotCount+departureCount {
		t.Errorf("placed %d viewers, expected %d", placedCount, freeSlotCount+departureCount)
	}
}

func TestRestartedNodeTakesLoadsFromASibling(t *testing.T) {
	sibling, restarted := newPlacer(t, 4), newPlacer(t, 0)
	for range 100 {
		placeViewer(sibling, 0, placement.Request{})
	}
	summary := sibling.Summarize(0)
	restarted.HandleSiblingSummary(0, &summary)
	if load := sumLoads(restarted); load != 100*meanDemand {
		t.Errorf("load is %d, expected %d", load, 100*meanDemand)
	}
}

func TestDeadRegionDoesNotHideTheOthers(t *testing.T) {
	placer, regions := newPlacer(t, 1), []string{"a", "b", "c"}
	placer.SetRemoteRegions([]placement.Region{{Name: "a"}, {Name: "b"}, {Name: "c"}})
	var fetched []string
	for now := time.Duration(0); now < 3*time.Second; now += placement.TickInterval {
		for _, request := range placer.Tick(now).FetchSummaries {
			placer.HandleSummaryFailure(now, request.Region)
			fetched = append(fetched, request.Region)
		}
	}
	if slices.Sort(fetched); !slices.Equal(fetched, regions) {
		t.Errorf("fetched %v in 3 s, expected each of %v once", fetched, regions)
	}
}

func BenchmarkPlace(b *testing.B) {
	const edgeCount, joinInterval = 60, 10 * time.Microsecond
	placer := newPlacer(b, 0)
	for index := range edgeCount {
		report := newReport(index)
		report.Capacity, report.Demand, report.MaxViewers = 1<<50, 1<<48, 1<<40
		handleReport(b, placer, 0, report)
	}
	request := placement.Request{Channel: "final"}
	b.ReportAllocs()
	for now := time.Duration(0); b.Loop(); now += joinInterval {
		request.ID++
		placer.Place(now, &request)
	}
}

func TestRefusalIsExpectedFarAboveTheCapacityDespiteFreeSlots(t *testing.T) {
	placer := newPlacer(t, 1)
	fittingCount := int(newReport(0).Capacity / meanDemand)
	for index := range 2 * fittingCount {
		decision := placer.Place(0, &placement.Request{ID: uint64(index + 1)})
		if index < fittingCount && decision.MayBeRefused || index > fittingCount*8/5 && !decision.MayBeRefused {
			t.Fatalf("viewer %d of an edge that fits %d: MayBeRefused is %t", index, fittingCount, decision.MayBeRefused)
		}
	}
}

func TestRefusalIsExpectedWhileJoinsWouldFillTheSlotsInTwoReportIntervals(t *testing.T) {
	const slotCount = 300
	placer, report := newPlacer(t, 0), newReport(0)
	report.MaxViewers = slotCount
	handleReport(t, placer, 0, report)
	for index := range slotCount {
		decision := placer.Place(0, &placement.Request{ID: uint64(index + 1)})
		if expected := 2*index > slotCount-index; decision.MayBeRefused != expected {
			t.Fatalf("viewer %d of %d in one interval: MayBeRefused = %t, expected %t", index, slotCount, decision.MayBeRefused, expected)
		}
	}
}

func TestViewerThatAReportAlreadyCountsLeavesTheLastSlotFree(t *testing.T) {
	placer, report := newPlacer(t, 0), newReport(0)
	report.MaxViewers, report.Uptime = 2, time.Second
	handleReport(t, placer, time.Second, report)
	placeViewer(placer, 3*time.Second-10*time.Millisecond, placement.Request{})
	report.ViewerCount, report.ArrivalCount, report.Uptime = 1, 1, 3*time.Second
	handleReport(t, placer, 3*time.Second, report)
	for _, expected := range []int{1, 0} {
		if ids := placeViewer(placer, 3*time.Second, placement.Request{}); len(ids) != expected {
			t.Errorf("got %d candidates, expected %d", len(ids), expected)
		}
	}
}

func TestRaisedFloorsOfOtherViewersCauseNoRefusal(t *testing.T) {
	const joinFloor, slotCount = 200_000, 25
	placer, report := newPlacer(t, 0), newReport(0)
	report.ViewerCount, report.JoinFloorLoad, report.FloorLoad = 2, 2*joinFloor, 20*joinFloor
	report.FloorCapacity = report.FloorLoad + slotCount*joinFloor
	handleReport(t, placer, 0, report)
	for index := range slotCount {
		if len(placeViewer(placer, 0, placement.Request{ID: uint64(index + 1)})) == 0 {
			t.Fatalf("viewer %d was refused, expected room for %d", index, slotCount)
		}
	}
}

func TestRebalancingTicketAlsoNamesEdgesWithoutRoomForAMove(t *testing.T) {
	placer, overloaded := newPlacer(t, 1), newReport(1)
	overloaded.Demand = 2 * overloaded.Capacity
	handleReport(t, placer, 0, overloaded)
	candidates := placer.AppendFailoverCandidates([]wire.Candidate{{ID: wire.ComputeEdgeID("edge-0")}}, netip.Addr{})
	if len(candidates) != 2 || candidates[1].ID != wire.ComputeEdgeID(overloaded.Name) || candidates[1].Address != overloaded.Address {
		t.Errorf("got %+v, expected edge-0 and then edge-1", candidates)
	}
}

func TestReplayAvoidsAnEdgeThatRefusesReplays(t *testing.T) {
	for _, hasOtherEdge := range []bool{true, false} {
		placer, small, large := newPlacer(t, 0), newReport(0), newReport(1)
		small.MaxViewers, small.ViewerCount, small.Demand = 400, 360, 360*meanDemand
		large.ViewerCount, large.Demand = 1000, 1000*meanDemand
		expected := small
		if handleReport(t, placer, 0, small); hasOtherEdge {
			handleReport(t, placer, 0, large)
			expected = large
		}
		for range 10 {
			if ids := placeViewer(placer, 0, placement.Request{IsReplay: true}); len(ids) == 0 || ids[0] != wire.ComputeEdgeID(expected.Name) || hasOtherEdge && len(ids) != 2 {
				t.Fatalf("hasOtherEdge %t: got the edges %v, expected all of them with %s first", hasOtherEdge, ids, expected.Name)
			}
		}
	}
}
