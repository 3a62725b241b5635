package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

func TestPlacedURLHasLegacyCDNNamesUntilSteeringIsUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		source.ReplaceTimeline()
		for range 6 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		edge := startEdgeWithCDN(t, source)
		edge.RecordSteeringVersion(loadreport.Reply{})
		for _, expectsLegacyName := range []bool{true, false} {
			// One upgraded steering node does not outweigh a recent reply of version 0.5.0.
			edge.RecordSteeringVersion(loadreport.Reply{HasCurrentCDNNames: true})
			for _, fields := range [][]string{nil, {"User-Agent", "VLC/3.0", "Origin", ""}, chromiumFields} {
				for name, query := range map[string]string{"live.m3u8": "", "replay.m3u8": "replay=8s"} {
					// A pinned player gets the CDN only from an edge that is leaving, and such an edge refuses pulls.
					edge.isDraining.Store(true)
					path := findPullPath(edge.getPlacedPlaylist(query, 0, fields...))
					edge.isDraining.Store(false)
					if (path == testChannel+"/0/"+name) != expectsLegacyName || strings.Contains(path, ".timeline-") == expectsLegacyName {
						t.Errorf("header %q: got the path %s, expected a name of 0.5.0: %t", fields, path, expectsLegacyName)
					}
					if status := edge.sendPull(path).Code; status != http.StatusOK {
						t.Errorf("GET %s: status %d, expected 200", path, status)
					}
				}
			}
			time.Sleep(legacyReplyLifetime)
		}
	})
}
