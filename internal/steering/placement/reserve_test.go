package placement_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func TestPlayerWithOneEdgeGetsAFullNeighborAsItsReserve(t *testing.T) {
	placer, full := newPlacer(t, 2), newReport(1)
	full.Uptime, full.ViewerCount = full.Uptime+time.Second, full.MaxViewers
	handleReport(t, placer, time.Second, full)
	ids := placeViewer(placer, time.Second, placement.Request{})
	if len(ids) != 1 {
		t.Fatalf("got the candidates %v, expected only the edge with room", ids)
	}
	if reserve, isFound := placer.ChooseReserve(time.Second, []wire.Candidate{{ID: ids[0]}}); !isFound || reserve.ID != wire.ComputeEdgeID(full.Name) {
		t.Errorf("ChooseReserve returned %v and %t, expected %s", reserve, isFound, full.Name)
	}
}
