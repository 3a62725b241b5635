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
