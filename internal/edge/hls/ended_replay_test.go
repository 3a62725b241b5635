package hls

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkBufferedReplay buffers 30 s of a replay, and returns an error if a steering manifest of the next 6 s moves the viewer.
// Like a stock player, it reloads the playlist unless hasEnded is set.
func checkBufferedReplay(t *testing.T, hasEnded bool) (err error) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(30, media.ContainerMPEGTS)
		if hasEnded {
			appendStream(source, media.ContainerMPEGTS, 1)
		}
		primary, backup := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		backup.peers.fetchStatus = func(context.Context, wire.EdgeID) (Status, error) { return primary.GetStatus(), nil }
		const playlistPath = "0/replay.m3u8?replay=60s&live_end=60s"
		ticket := primary.issueTicket()
		if playlist := primary.getText(ticket, playlistPath); strings.Contains(playlist, "#EXT-X-ENDLIST") != hasEnded {
			t.Fatalf("hasEnded is %t, but the playlist is\n%s", hasEnded, playlist)
		}
		for sequence := 1; sequence <= 15; sequence++ {
			primary.getText(ticket, fmt.Sprintf("0/%d.ts", sequence))
		}
		query, expected := getReloadQuery(backup.getManifest(ticket, "")), hlsformat.FormatPathwayID(primaryID)
		for startTime := time.Now(); err == nil && time.Since(startTime) < 6*time.Second; {
			if !hasEnded {
				primary.getText(ticket, playlistPath)
			}
			time.Sleep(manifestTTL)
			if priority := backup.getManifest(ticket, query+"&_HLS_pathway="+expected).Priority; priority[0] != expected {
				err = fmt.Errorf("priority is %v after %v of a buffer of 30 s, expected the healthy pathway %s first", priority, time.Since(startTime), expected)
			}
		}
	})
	return err
}

func TestViewerOfAnEndedReplayIsNotMovedWhileItsBufferIsFull(t *testing.T) {
	testutil.RequireSuccess(t, checkBufferedReplay(t, false))
	testutil.RequireSuccess(t, checkBufferedReplay(t, true))
}
