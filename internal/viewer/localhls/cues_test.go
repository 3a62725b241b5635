package localhls

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

func TestBrowserGetsACueOnlyBeforeAChangeOfRendition(t *testing.T) {
	const longCue = "00:00.000 --> 00:09.000\nGoal\n\n"
	window := NewWindow(LiveListedCount)
	for index, bitrate := range []int64{1, 1, 2, 2} {
		ownCue := fmt.Sprintf("00:0%d.000 --> 00:0%[1]d.500\nOwn\n\n", 2*index)
		data, expected := "WEBVTT\n\n"+longCue+ownCue, "WEBVTT\n\n"+ownCue
		if bitrate == 1 {
			expected = data
		}
		segment := Segment{Sequence: uint64(index), Bitrate: bitrate, IsForBrowser: true}
		track := media.Track{Kind: media.TrackSubtitles, Container: media.ContainerWebVTT, Rendition: media.Rendition{Length: len(data)}}
		segment.Tracks = []bundle.Track{{Track: track, IsSelected: true, Data: []byte(data)}}
		window.AddSegment(segment)
		if actual, _, _ := window.FindFile(fmt.Sprintf("subtitles-00000000-%d-0.vtt", index)); string(actual) != expected {
			t.Errorf("segment %d has the subtitles %q, expected %q", index, actual, expected)
		}
	}
}
