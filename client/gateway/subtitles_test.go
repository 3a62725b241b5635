package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

const subtitleFile = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00.000\n"

// startWithSubtitles plays segments 1 to 6, of which only the first has subtitles.
func startWithSubtitles(t *testing.T) *fixture {
	first := newSegment(1)
	first.Tracks = []client.Track{{
		Kind: client.TrackSubtitles, IsSelected: true, Container: client.ContainerWebVTT,
		Data: []byte(subtitleFile), Files: []client.File{{Length: len(subtitleFile), Duration: 2 * time.Second}},
	}}
	f := startFixture(t, client.Options{}, []any{first, newSegment(2), newSegment(3), newSegment(4), newSegment(5), newSegment(6)})
	f.expectFile("index.m3u8", http.StatusOK, "subtitles-00000000.m3u8")
	f.expectFile("0/media.m3u8?_HLS_msn=5", http.StatusOK, "6.ts")
	return f
}

func TestSubtitlePlaylistContinuesAfterItsTrackEnds(t *testing.T) {
	f := startWithSubtitles(t)
	f.expectFile("0/subtitles-00000000.m3u8", http.StatusOK, "subtitles-00000000-6-0.vtt")
	f.expectFile("0/subtitles-00000000-6-0.vtt", http.StatusOK, "WEBVTT")
}

func TestOnlyABrowserGetsAnAdjustedTimestampMap(t *testing.T) {
	const name = "0/subtitles-00000000-1-0.vtt"
	f := startWithSubtitles(t)
	f.expectFile(name, http.StatusOK, subtitleFile)
	f.mutex.Lock()
	f.playback.player = hlsformat.ClassifyPlayer(http.Header{"Sec-Fetch-Mode": {"cors"}})
	f.mutex.Unlock()
	f.expectFile(name, http.StatusOK, strings.Replace(subtitleFile, ":0,", ":1,", 1))
}
