package hls

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestLivePlaylistKeepsADateRangeUntilItHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, startTime := feedtest.NewSource(), time.Now()
		tag := fmt.Sprintf("#EXT-X-DATERANGE:ID=\"break,1\",START-DATE=%q,PLANNED-DURATION=30.0\n", startTime.Format(time.RFC3339))
		entry := media.Entry{Channel: testChannel, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}}, Program: media.Program{Tags: tag}}
		var edges []*testEdge
		for index := range 40 {
			entry.ProgramTime = startTime.Add(time.Duration(index) * time.Second)
			source.Append(entry, []byte("video"))
			if entry.Tags = ""; index%25 == 0 {
				edges = append(edges, startTestEdge(t, source, ampleCapacity))
			}
			time.Sleep(time.Second)
			// A live playlist has 6 entries.
			expected := 1 - index/35
			for edgeIndex, edge := range edges {
				if count := strings.Count(edge.getText(edge.issueTicket(), "0/live.m3u8"), tag); count != expected {
					t.Errorf("at entry %d, edge %d lists the tag %d times, expected %d", index+1, edgeIndex, count, expected)
				}
			}
		}
	})
}

func TestReusedDateRangeIDReplacesTheEarlierRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		entry := media.Entry{Channel: testChannel, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}}}
		for index := range 11 {
			entry.ProgramTime = time.Now().Add(time.Duration(index) * time.Second)
			if entry.Tags = ""; index%10 == 0 {
				entry.Tags = fmt.Sprintf("#EXT-X-DATERANGE:ID=\"break\",START-DATE=%q,DURATION=2\n", entry.ProgramTime.Format(time.RFC3339))
			}
			source.Append(entry, []byte("video"))
		}
		edge := startTestEdge(t, source, ampleCapacity)
		if playlist := edge.getText(edge.issueTicket(), "0/live.m3u8"); strings.Count(playlist, "DATERANGE") != 1 || !strings.Contains(playlist, entry.Tags) {
			t.Errorf("expected only the date range %q in\n%s", entry.Tags, playlist)
		}
	})
}
