package hls

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

var segmentVersionPattern = regexp.MustCompile(`(?m)\?v=[0-9a-z]+$`)

func (e *testEdge) findPulledSegmentURI(playlistName string) string {
	return regexp.MustCompile(`(?m)^[^#\n].*`).FindString(e.sendVersionedPull(testChannel + "/0/" + playlistName).Body.String())
}

func TestReusedSequenceNumberHasAnotherURLOnTheCDN(t *testing.T) {
	for _, playlistName := range []string{"live.m3u8", "live-script.m3u8", "live-vlc.m3u8", "replay.m3u8"} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(1, media.ContainerFMP4)
			lostURI := startEdgeWithCDN(t, source).findPulledSegmentURI(playlistName)
			time.Sleep(time.Second)
			if uri := startEdgeWithCDN(t, source).findPulledSegmentURI(playlistName); uri != lostURI {
				t.Errorf("%s: two edges list one segment as %q and %q", playlistName, lostURI, uri)
			}
			edge := startEdgeWithCDN(t, newTestSource(1, media.ContainerFMP4))
			uri := edge.findPulledSegmentURI(playlistName)
			if uri == lostURI {
				t.Fatalf("%s: two segments have the URI %q", playlistName, uri)
			}
			name, query, _ := strings.Cut(uri, "?")
			for path, expected := range map[string]int{
				uri: http.StatusOK, name: http.StatusOK, lostURI: http.StatusNotFound,
				"init-0.mp4?" + query: http.StatusNotFound, playlistName + "?" + query: http.StatusNotFound,
			} {
				if status := edge.sendPull(testChannel + "/0/" + path).Code; status != expected {
					t.Errorf("%s has status %d, expected %d", path, status, expected)
				}
			}
		})
	}
}

func TestCDNCachesAnInitSectionAsBrieflyAsAPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := startEdgeWithCDN(t, newTestSource(1, media.ContainerFMP4)).sendPull(testChannel + "/0/init-0.mp4")
		if header := response.Header(); response.Code != http.StatusOK || header.Get("Cache-Control") != "max-age=1" || header.Get("Content-Type") != "video/mp4" {
			t.Errorf("got status %d with %v, expected 200 with max-age=1 and video/mp4", response.Code, header)
		}
	})
}

func TestPullOfAGapAcceptsTheVersionOfALostEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		if response := startEdgeWithCDN(t, source).sendPull(testChannel + "/0/2.ts?v=lost"); response.Code != http.StatusOK || response.Body.Len() > 0 {
			t.Errorf("got status %d and %d bytes, expected 200 and no body", response.Code, response.Body.Len())
		}
	})
}
