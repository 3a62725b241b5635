package hls

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestOnlyPlaylistsOfChromiumHaveNoDates(t *testing.T) {
	for expectsDates, fields := range map[bool][]string{false: chromiumFields, true: {"User-Agent", "Chrome/156.0", "Sec-Fetch-Mode", "cors"}} {
		for _, query := range []string{"", "replay=10s"} {
			synctest.Test(t, func(t *testing.T) {
				edge := startEdgeWithCDN(t, newTestSource(8, media.ContainerMPEGTS))
				edge.isDraining.Store(true)
				path := findPullPath(edge.getPlacedPlaylist(query, 0, fields...))
				edge.isDraining.Store(false)
				// The cached playlist of another player must not be reused.
				edge.getText(edge.issueTicket(), "0/live.m3u8")
				for _, text := range []string{edge.sendPull(path).Body.String(), edge.getText(edge.issueTicket(), "0/live.m3u8", fields...)} {
					if !strings.Contains(text, "#EXTINF") || strings.Contains(text, "PROGRAM-DATE-TIME") != expectsDates {
						t.Errorf("header %q, query %q: got %q, expected segments, with dates: %t", fields, query, text, expectsDates)
					}
				}
			})
		}
	}
}
