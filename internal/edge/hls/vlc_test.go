package hls

import (
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestVLCGetsTheInitSectionInTheFirstSegmentAfterADiscontinuity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vlcFields := []string{"User-Agent", "VLC/3.0", "Origin", ""}
		source := newTestSource(2, media.ContainerFMP4)
		edge := startEdgeWithCDN(t, source)
		ticket, pullPath := edge.issueTicket(), edge.findLivePullPath(vlcFields...)
		// The URI stays until the entry is the first of the window.
		for range 6 {
			appendEntry(source, media.ContainerFMP4, 1)
			synctest.Wait()
			for _, text := range []string{edge.getText(ticket, "0/live.m3u8", vlcFields...), edge.getText(ticket, "0/replay.m3u8", vlcFields...), edge.sendPull(pullPath).Body.String()} {
				if !strings.Contains(text, "\nwith-init-3.m4s\n") || strings.Count(text, "with-init") != 1 {
					t.Errorf("expected only entry 3 with its initialization section, got\n%s", text)
				}
			}
		}
		if text := edge.getText(ticket, "0/live.m3u8", ffmpegFields...); strings.Contains(text, "with-init") {
			t.Errorf("ffmpeg got\n%s", text)
		}
		expected := edge.getText(ticket, "0/init-1.mp4") + edge.getText(ticket, "0/3.m4s")
		if edge.getText(ticket, "0/with-init-3.m4s") != expected || edge.sendPull(path.Dir(pullPath)+"/with-init-3.m4s").Body.String() != expected {
			t.Error("with-init-3.m4s differs from the saved segment")
		}
		if status := edge.sendPull(path.Dir(pullPath) + "/with-init-4.m4s").Code; status != http.StatusNotFound {
			t.Errorf("the CDN's pull of an unlisted name has status %d, expected 404", status)
		}
	})
}
