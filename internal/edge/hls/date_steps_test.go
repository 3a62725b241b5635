package hls

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// appendStreamWithOutages saves six entries, whose dates step by 12 s before the third and the fifth. It returns a function that saves the end.
func appendStreamWithOutages(source *feedtest.Source, tracks ...media.Track) (endStream func()) {
	entry := media.Entry{
		Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerMPEGTS,
		Renditions: []media.Rendition{{Bitrate: testBitrates[0]}}, Program: media.Program{Tracks: tracks},
	}
	for _, second := range []int64{0, 2, 16, 18, 32, 34} {
		entry.ProgramTime = time.Unix(1000+second, 0)
		source.Append(entry, [][]byte{[]byte("video"), []byte("audio"), []byte("cues")}[:1+len(tracks)]...)
	}
	synctest.Wait()
	return func() {
		entry.IsEnd, entry.Duration, entry.ProgramTime = true, time.Millisecond, time.Unix(1060, 0)
		source.Append(entry)
		synctest.Wait()
	}
}

// describeDiscontinuities returns the sequence numbers of playlist's segments, with a bar at each discontinuity.
func describeDiscontinuities(playlist string) string {
	elements := regexp.MustCompile(`(?m)^(\d+|#EXT-X-DISCONTINUITY$)`).FindAllString(playlist, -1)
	return strings.ReplaceAll(strings.Join(elements, ""), "#EXT-X-DISCONTINUITY", "|")
}

// Shaka Player puts each segment at its date, unless a discontinuity precedes it, and ends at the sum of the durations.
func TestShakaPlayerReachesTheEndOfAReplayWithAnOutage(t *testing.T) {
	audio := media.Track{Name: "en", Container: media.ContainerMPEGTS}
	for name, c := range map[string]struct {
		isRunningAtJoin bool
		fields          []string
		tracks          []media.Track
		expected        string
	}{
		"ended":           {false, nil, []media.Track{audio}, "12|34|56"},
		"running at join": {true, nil, []media.Track{audio}, "123456"},
		"built-in player": {false, []string{"Origin", ""}, []media.Track{audio}, "123456"},
		"subtitles":       {false, nil, []media.Track{audio, {Kind: media.TrackSubtitles, Name: "text", Container: media.ContainerWebVTT}}, "123456"},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			endStream := appendStreamWithOutages(source, c.tracks...)
			edge := startEdgeWithCDN(t, source)
			if !c.isRunningAtJoin {
				endStream()
			}
			multivariant, ticket := edge.getPlacedPlaylist("replay=5s", 0, c.fields...), edge.issueTicket()
			if c.isRunningAtJoin {
				endStream()
			}
			for _, directory := range []string{"0", presentation.FormatTrackID(&audio)} {
				onEdge := edge.getText(ticket, directory+findReplayTarget(multivariant)[1:], c.fields...)
				onCDN := edge.sendPull(strings.Replace(findPullPath(multivariant), "/0/", "/"+directory+"/", 1)).Body.String()
				for _, playlist := range []string{onEdge, onCDN} {
					if actual := describeDiscontinuities(playlist); actual != c.expected || !strings.Contains(playlist, "#EXT-X-ENDLIST") {
						t.Errorf("%s: %s lists %s, expected %s and the end in\n%s", name, directory, actual, c.expected, playlist)
					}
				}
			}
		})
	}
}

func TestClipOfAScriptPlayerHasADiscontinuityAtEachOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendStreamWithOutages(source)
		edge := startEdgeWithCDN(t, source)
		for name, expected := range map[string]string{"clip-3000-9000-script": "2|34|5", "clip-5000-8000-script": "34", "clip-3000-9000": "2345"} {
			if actual := describeDiscontinuities(edge.sendPull(fmt.Sprintf("%s/0/%s.m3u8", testChannel, name)).Body.String()); actual != expected {
				t.Errorf("%s lists %s, expected %s", name, actual, expected)
			}
		}
	})
}
