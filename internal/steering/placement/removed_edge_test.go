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
