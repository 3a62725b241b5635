package hls

import (
	"net/http"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestScriptPlayerGetsNoUnchangedPlaylistOfALateStream(t *testing.T) {
	const eventDelay = 7900 * time.Millisecond
	for name, test := range map[string]struct {
		segment, playlist            string
		age, interval, expectedDelay time.Duration
		hasNewEntry, isDrained       bool
	}{
		"new entry":           {"0/2.ts", "0/live.m3u8", 4 * time.Second, time.Second, 9600 * time.Millisecond, true, false},
		"replay":              {"0/2.ts", "0/replay.m3u8", 4 * time.Second, time.Second, 7900 * time.Millisecond, true, false},
		"drain":               {"0/2.ts", "0/live.m3u8", 4 * time.Second, time.Second, 8 * time.Second, false, true},
		"long outage":         {"0/2.ts", "0/live.m3u8", 4 * time.Second, time.Second, 18 * time.Second, false, false},
		"constant interval":   {"0/2.ts", "0/live.m3u8", 4 * time.Second, 2 * time.Second, 0, false, false},
		"punctual stream":     {"0/2.ts", "0/live.m3u8", 2 * time.Second, time.Second, 0, false, false},
		"unrequested segment": {"0/1.ts", "0/live.m3u8", 4 * time.Second, time.Second, 0, false, false},
		"other rendition":     {"0/2.ts", "1/live.m3u8", 4 * time.Second, time.Second, 0, false, false},
		"blocking reloads":    {"0/2.ts", "0/live.m3u8?reload=blocking", 4 * time.Second, time.Second, 0, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := feedtest.NewSource()
				appendWithAudio := func() {
					source.Append(media.Entry{
						Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS,
						Renditions: []media.Rendition{{Bitrate: 8}, {Bitrate: 16}}, Program: media.Program{Tracks: []media.Track{{Name: "English"}}},
					}, []byte("low"), []byte("high"), []byte("audio"))
				}
				appendWithAudio()
				appendWithAudio()
				edge := startTestEdge(t, source, ampleCapacity)
				ticket, expectedSegment := edge.issueTicket(), "2.ts"
				edge.expectStatus(ticket, test.segment, http.StatusOK)
				time.Sleep(test.age - test.interval)
				edge.getText(ticket, "0/live.m3u8")
				time.Sleep(test.interval)
				if test.hasNewEntry {
					expectedSegment = "3.ts"
					time.AfterFunc(eventDelay, appendWithAudio)
				}
				time.AfterFunc(eventDelay, func() { edge.isDraining.Store(test.isDrained) })
				startTime := time.Now()
				text := edge.getText(ticket, test.playlist)
				if delay := time.Since(startTime).Round(100 * time.Millisecond); delay != test.expectedDelay {
					t.Errorf("the reload took %v, expected %v", delay, test.expectedDelay)
				}
				match := regexp.MustCompile(`(?s)^#EXTM3U\n([#\n]*)#EXT-X-.*\n` + expectedSegment + `\n$`).FindStringSubmatch(text)
				if match == nil || float64(len(match[1])) < 16_000*test.expectedDelay.Seconds() {
					t.Errorf("expected a playlist up to %s with 16 kB of comments for each second of the delay, got %d bytes that end with %q", expectedSegment, len(text), text[max(0, len(text)-500):])
				}
			})
		})
	}
}
