package hls

import (
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestVLCGetsNoUnchangedPlaylistJustBeforeALateEntry(t *testing.T) {
	const saveDelay = 700 * time.Millisecond
	for name, test := range map[string]struct {
		fields             []string
		age, expectedDelay time.Duration
	}{
		"late stream":     {[]string{"User-Agent", "VLC/3.0", "Origin", ""}, 4 * time.Second, saveDelay},
		"punctual stream": {[]string{"User-Agent", "VLC/3.0", "Origin", ""}, time.Second, 0},
		"other player":    {ffmpegFields, 4 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := newTestSource(2, media.ContainerMPEGTS)
				edge := startTestEdge(t, source, ampleCapacity)
				ticket := edge.issueTicket()
				edge.getText(ticket, "0/live.m3u8", test.fields...)
				time.Sleep(test.age)
				defer time.AfterFunc(saveDelay, func() { appendEntry(source, media.ContainerMPEGTS, 1) }).Stop()
				startTime := time.Now()
				text := edge.getText(ticket, "0/live.m3u8", test.fields...)
				if delay := time.Since(startTime).Round(100 * time.Millisecond); delay != test.expectedDelay || strings.Contains(text, "3.ts") != (delay > 0) {
					t.Errorf("the reload took %v, expected %v, and got\n%s", delay, test.expectedDelay, text)
				}
			})
		})
	}
}
