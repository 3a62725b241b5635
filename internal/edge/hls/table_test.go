package hls

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestCloseSessionsRecordsEachSessionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		var reasons []string
		edge.audience.HandleRecord = func(record *audience.Record) { reasons = append(reasons, record.EndReason) }
		edge.expectStatus(edge.issueTicket(), "0/1.ts", http.StatusOK)
		edge.CloseSessions()
		edge.CloseSessions()
		if !slices.Equal(reasons, []string{"unavailable"}) {
			t.Errorf("got the end reasons %q, expected one record with unavailable", reasons)
		}
	})
}
