package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func TestRemovedEdgeGetsNoViewersAndIsForgottenOnceSilent(t *testing.T) {
	placer, removed := newPlacer(t, 2), newReport(1)
	placer.SetConfiguredEdges(0, []loadreport.Report{*newReport(0), *removed})
	for range 2 {
		placer.SetConfiguredEdges(0, []loadreport.Report{*newReport(0)})
		removed.Uptime += time.Second
		handleReport(t, placer, time.Second, removed)
		if ids := placeViewer(placer, time.Second, placement.Request{}); !slices.Equal(ids, []wire.EdgeID{wire.ComputeEdgeID("edge-0")}) {
			t.Errorf("got the candidates %v, expected only edge-0", ids)
		}
	}
	placer.Tick(6 * time.Second)
	if edges := placer.GetStatus(6 * time.Second).Edges; len(edges) != 1 || edges[0].Name != "edge-0" {
		t.Errorf("got the edges %+v, expected only edge-0", edges)
	}
}

func TestRestartedNodeTellsARemovedEdgeFromAnAddedOne(t *testing.T) {
	placer, kept, removed, added := newPlacer(t, 0), newReport(0), newReport(1), newReport(2)
	kept.WasConfigured, removed.WasConfigured = true, true
	for _, configured := range [][]loadreport.Report{{*kept}, {*kept, *removed}} {
		placer.SetConfiguredEdges(time.Second, configured)
		for index, report := range []*loadreport.Report{kept, removed, added} {
			report.Uptime += time.Millisecond
			if reply, err := placer.HandleReport(time.Second, report); err != nil || reply.IsConfigured != (index < len(configured)) {
				t.Errorf("%s got the reply %+v and the error %v with %d configured edges", report.Name, reply, err, len(configured))
			}
		}
		for _, edge := range placer.GetStatus(time.Second).Edges {
			if isRemoved := edge.Name == removed.Name && len(configured) == 1; (edge.State == placement.EdgeDraining) != isRemoved {
				t.Errorf("%s is %s with %d configured edges", edge.Name, edge.State, len(configured))
			}
		}
	}
}

func TestConfiguredEdgeThatHasNeverRunGetsNoViewers(t *testing.T) {
	placer, addedID := newPlacer(t, 1), wire.ComputeEdgeID("edge-1")
	placer.SetConfiguredEdges(0, []loadreport.Report{*newReport(0), *newReport(1)})
	countPlacements := func(excluded ...wire.EdgeID) (placementCount int) {
		for range 50 {
			if placeViewer(placer, 0, placement.Request{Excluded: excluded, Reason: wire.ReasonLeave})[0] == addedID {
				placementCount++
			}
		}
		return placementCount
	}
	if count := countPlacements(); count > 0 {
		t.Errorf("edge-1 got %d viewers before any report or probe, expected 0", count)
	}
	if count := countPlacements(wire.ComputeEdgeID("edge-0")); count != 50 {
		t.Errorf("edge-1 got %d of the 50 viewers that have no other edge", count)
	}
	placer = newPlacer(t, 1)
	placer.SetConfiguredEdges(0, []loadreport.Report{*newReport(0), *newReport(1)})
	placer.HandleProbe(0, "edge-1", true)
	if countPlacements() == 0 {
		t.Error("edge-1 got no viewer after it passed a probe")
	}
}
