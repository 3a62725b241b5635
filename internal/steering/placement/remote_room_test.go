package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkSearchForRoom fills the local region and fullCount others, and requires an edge of the farthest within the 5 s of a failover.
func checkSearchForRoom(t *testing.T, fullCount int) error {
	f := newPolledFleet(t, fullCount+1)
	f.runFor(10 * time.Second)
	f.firstFreeRank = fullCount
	startTime, freeEdgeID := f.now, wire.ComputeEdgeID(f.newSummary(fullCount).Edges[0].Report.Name)
	for f.now < startTime+time.Minute {
		f.runFor(placement.TickInterval)
		if ids := placeViewer(f.placer, f.now, placement.Request{ID: uint64(f.now), Channel: "final"}); len(ids) == 0 || ids[0] != freeEdgeID {
			continue
		}
		if delay := f.now - startTime; delay > 5*time.Second {
			return fmt.Errorf("room behind %d full regions is found after %v", fullCount, delay)
		}
		return nil
	}
	return fmt.Errorf("room behind %d full regions is never found", fullCount)
}

func TestRoomBehindManyFullRegionsIsFoundWithinFiveSeconds(t *testing.T) {
	testutil.RequireSuccess(t, checkSearchForRoom(t, 4))
	testutil.ExpectFailure(t, "room-behind-full-regions-is-found-late", `is found after [\d.]+s$`, func() error { return checkSearchForRoom(t, 40) })
}

func TestNearlyFullRegionIsTheReserveOfNoMoreViewersThanFit(t *testing.T) {
	const freeSlotCount, viewerCount = 500, 2000
	f := newPolledFleet(t, 2)
	f.runFor(10 * time.Second)
	nearest := f.newSummary(0)
	report := &nearest.Edges[0].Report
	report.ViewerCount = report.MaxViewers - freeSlotCount
	f.placer.HandleSummary(f.now, "0", nearest, 4*time.Millisecond)
	f.placer.HandleSummary(f.now, "1", f.newSummary(1), 8*time.Millisecond)
	chosen, reserveCount := []wire.Candidate{{ID: wire.ComputeEdgeID(newReport(0).Name)}}, 0
	for range viewerCount {
		reserve, isFound := f.placer.ChooseReserve(f.now, chosen)
		if !isFound {
			t.Fatal("ChooseReserve found no edge beside an empty region")
		}
		if reserve.ID == wire.ComputeEdgeID(report.Name) {
			reserveCount++
		}
	}
	testutil.ExpectFailure(t, "reserve-region-lacks-room", "^the region with 500 free slots is the reserve of 2000 viewers", func() error {
		if reserveCount > freeSlotCount {
			return fmt.Errorf("the region with %d free slots is the reserve of %d viewers, although the next is empty", freeSlotCount, reserveCount)
		}
		return nil
	})
}
