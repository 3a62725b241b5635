package placement_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// polledFleet is one steering node, and other regions whose names are their ranks by distance.
type polledFleet struct {
	t      testing.TB
	placer *placement.Placer
	now    time.Duration
	// The regions before firstAliveRank are dead, and those before firstFreeRank are full, as the local one then is.
	firstAliveRank, firstFreeRank int
	homeRegions                   []string

	probeCount, summaryCount int
	// isConnected holds the regions to which the node has kept a connection.
	isConnected map[string]bool
}

func newPolledFleet(t testing.TB, regionCount int) *polledFleet {
	f := &polledFleet{t: t, placer: newPlacer(t, 1), isConnected: map[string]bool{}}
	regions := make([]placement.Region, regionCount)
	for rank := range regions {
		regions[rank].Name = strconv.Itoa(rank)
	}
	f.placer.SetRemoteRegions(regions)
	return f
}

func (f *polledFleet) newSummary(rank int) *placement.Summary {
	report := newReport(rank + 1)
	if report.Uptime += f.now; rank < f.firstFreeRank && f.firstFreeRank > 0 {
		report.ViewerCount, report.Demand = report.MaxViewers, report.Capacity
	}
	return &placement.Summary{Edges: []placement.EdgeSummary{{Report: *report}}}
}

func (f *polledFleet) runFor(duration time.Duration) {
	for endTime := f.now + duration; f.now < endTime; f.now += placement.TickInterval {
		handleReport(f.t, f.placer, f.now, &f.newSummary(-1).Edges[0].Report)
		for _, home := range f.homeRegions {
			placeViewer(f.placer, f.now, placement.Request{Channel: "final", HomeRegion: home})
		}
		tasks := f.placer.Tick(f.now)
		f.probeCount, f.summaryCount = f.probeCount+len(tasks.ProbeRegions), f.summaryCount+len(tasks.FetchSummaries)
		for _, name := range tasks.ProbeRegions {
			_, rtt := f.findRegion(name)
			f.placer.HandleDistance(f.now, name, rtt)
		}
		for _, request := range tasks.FetchSummaries {
			rank, rtt := f.findRegion(request.Region)
			if rtt == 0 {
				f.placer.HandleSummaryFailure(f.now, request.Region)
				continue
			}
			if f.placer.HandleSummary(f.now, request.Region, f.newSummary(rank), rtt); !request.ClosesConnection {
				f.isConnected[request.Region] = true
			}
		}
	}
}

// findRegion returns an rtt of 0 for a dead region.
func (f *polledFleet) findRegion(name string) (rank int, rtt time.Duration) {
	if rank, _ = strconv.Atoi(name); rank < f.firstAliveRank {
		return rank, 0
	}
	return rank, time.Duration(1+rank) * 4 * time.Millisecond
}

func (f *polledFleet) expectNeighbors(expected ...string) {
	f.t.Helper()
	var names []string
	for _, region := range f.placer.GetStatus(f.now).Regions {
		names = append(names, region.Name)
	}
	if len(names) < len(expected) || !slices.Equal(names[:len(expected)], expected) {
		f.t.Errorf("after %v the known regions are %v, expected them to begin with %v", f.now, names, expected)
	}
}

func TestNodeKnowsTheNearestOfAThousandRegionsWithinTenSeconds(t *testing.T) {
	for _, deadCount := range []int{0, 500} {
		f := newPolledFleet(t, 1000)
		f.firstAliveRank = deadCount
		f.runFor(7 * time.Second)
		f.expectNeighbors(strconv.Itoa(deadCount), strconv.Itoa(deadCount+1), strconv.Itoa(deadCount+2))
		if f.runFor(time.Minute); len(f.isConnected) > 6 || f.summaryCount > 60 {
			t.Errorf("%d kept connections and %d summaries, expected at most 6 and 60", len(f.isConnected), f.summaryCount)
		}
	}
}

func TestPollingRateIsBoundedInAnyStateOfTheFleet(t *testing.T) {
	const regionCount, secondCount = 1000, 60
	for name, test := range map[string]struct{ deadCount, fullCount, homeCount, maxRate int }{
		"dead": {regionCount, 0, 0, 12}, "full": {0, regionCount, 0, 5}, "dead homes": {200, 0, 200, 16},
	} {
		f := newPolledFleet(t, regionCount)
		f.runFor(10 * time.Second)
		f.firstAliveRank, f.firstFreeRank, f.probeCount, f.summaryCount = test.deadCount, test.fullCount, 0, 0
		for rank := range test.homeCount {
			f.homeRegions = append(f.homeRegions, strconv.Itoa(rank))
		}
		if f.runFor(secondCount * time.Second); f.probeCount+f.summaryCount > test.maxRate*secondCount+test.homeCount {
			t.Errorf("%s: %d probes and %d summaries in %d s, expected one per home and %d per second", name, f.probeCount, f.summaryCount, secondCount, test.maxRate)
		}
	}
}

func TestFullRegionFindsRoomBeyondItsFullNeighbors(t *testing.T) {
	f := newPolledFleet(t, 1000)
	f.firstFreeRank = 30
	f.runFor(40 * time.Second)
	if ids := placeViewer(f.placer, f.now, placement.Request{Channel: "final"}); len(ids) == 0 || ids[0] == wire.ComputeEdgeID(newReport(0).Name) {
		t.Errorf("the candidates are %v, expected an edge of another region", ids)
	}
}

func TestFullFleetKeepsTheConnectionsOfItsRepeatedSearches(t *testing.T) {
	const regionCount = 40
	f := newPolledFleet(t, regionCount)
	f.firstFreeRank = regionCount
	if f.runFor(2 * time.Minute); len(f.isConnected) != regionCount {
		t.Errorf("%d kept connections after %d summaries, expected %d", len(f.isConnected), f.summaryCount, regionCount)
	}
}

func TestRegionThatStartsLateIsProbedAfterItsFirstRequest(t *testing.T) {
	f := newPolledFleet(t, 1000)
	f.firstAliveRank = 500
	f.runFor(10 * time.Second)
	f.firstAliveRank = 0
	f.placer.HandleSummaryRequest(f.now, "0")
	f.runFor(time.Second)
	f.expectNeighbors("0")
}

func TestSmallFleetFetchesARegionThatStartsLateAfterItsFirstRequest(t *testing.T) {
	for regionCount := 1; regionCount <= 3; regionCount++ {
		f, lastName := newPolledFleet(t, regionCount), strconv.Itoa(regionCount-1)
		f.firstAliveRank = regionCount
		f.runFor(time.Second)
		f.firstAliveRank--
		f.placer.HandleSummaryRequest(f.now, lastName)
		f.runFor(placement.TickInterval)
		f.expectNeighbors(lastName)
	}
}

func TestRegionIsCutOffTogetherWithItsParents(t *testing.T) {
	for _, isParentCutOff := range []bool{false, true} {
		placer := placement.NewPlacer(placement.Settings{SteeringSettings: config.NewDefault().Steering, NodeCount: 1, HasParents: true}, 1)
		placer.SetRemoteRegions([]placement.Region{{Name: "parent", IsUpstream: true}, {Name: "other"}})
		const now, heartbeatAge = time.Minute, 2 * time.Second
		report := newReport(0)
		report.HeartbeatAge = heartbeatAge
		placer.HandleHeartbeat(now, heartbeatAge, 1)
		placer.HandleSummary(now, "parent", &placement.Summary{IsCutOff: isParentCutOff}, time.Millisecond)
		if handleReport(t, placer, now, report); placer.GetStatus(now).IsCutOff != isParentCutOff {
			t.Errorf("IsCutOff differs from the parent's %t", isParentCutOff)
		}
	}
}

// BenchmarkFirstMinute measures the decisions of one steering node from its start.
func BenchmarkFirstMinute(b *testing.B) {
	for _, regionCount := range []int{20, 100, 200, 1000} {
		b.Run(fmt.Sprint(regionCount), func(b *testing.B) {
			var f *polledFleet
			for b.Loop() {
				f = newPolledFleet(b, regionCount)
				f.runFor(time.Minute)
			}
			b.ReportMetric(float64(f.summaryCount), "summaries")
			b.ReportMetric(float64(len(f.isConnected)), "connections")
		})
	}
}
