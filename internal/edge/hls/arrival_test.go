package hls

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestViewerStaysIfItsEdgesClocksDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerMPEGTS)
		primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		backup.otherEdges = nil
		backup.peers.fetchStatus = func(context.Context, wire.EdgeID) (Status, error) {
			primary.updateSessionStatus(time.Now().Add(time.Hour))
			status := primary.GetStatus()
			// Only the wall clock is ahead. Moves follow the monotonic clock, which Add has advanced too.
			status.Moves = nil
			return status, nil
		}
		ticket := primary.issueTicket()
		primary.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
		query, expected := getReloadQuery(backup.getManifest(ticket, "")), hlsformat.FormatPathwayID(primaryID)
		time.Sleep(manifestTTL)
		if priority := backup.getManifest(ticket, query+"&_HLS_pathway="+expected).Priority; priority[0] != expected {
			t.Errorf("priority %v, expected pathway %s first", priority, expected)
		}
	})
}
