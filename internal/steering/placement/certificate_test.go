package placement_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func TestEdgeWithAnInvalidCertificateGetsOnlyUDPViewers(t *testing.T) {
	placer := newPlacer(t, 2)
	// With no valid certificate left, a refusal would only stop the players that verify none.
	for index, expectedTLSCount := range []int{1, 2} {
		report := newReport(index)
		report.Uptime, report.HasInvalidCertificate = report.Uptime+time.Second, true
		handleReport(t, placer, time.Second, report)
		for usesTLS, expected := range map[bool]int{true: expectedTLSCount, false: 2} {
			if ids := placeViewer(placer, time.Second, placement.Request{UsesTLS: usesTLS}); len(ids) != expected {
				t.Errorf("%d invalid certificates, TLS %v: got the candidates %v, expected %d", index+1, usesTLS, ids, expected)
			}
		}
	}
}

func TestEdgeWithAnInvalidCertificateIsNoReserve(t *testing.T) {
	for _, isInvalid := range []bool{false, true} {
		placer, report := newPlacer(t, 1), newReport(1)
		report.HasInvalidCertificate = isInvalid
		placer.SetRemoteRegions([]placement.Region{{Name: "added"}})
		placer.HandleSummary(0, "added", &placement.Summary{Edges: []placement.EdgeSummary{{Report: *report}}}, time.Millisecond)
		if _, isFound := placer.ChooseReserve(0, nil); isFound == isInvalid {
			t.Errorf("ChooseReserve returned %t for an edge with HasInvalidCertificate=%t", isFound, isInvalid)
		}
	}
}
