package hlsformat

import (
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestRemoveDatesAlsoRemovesDateRanges(t *testing.T) {
	text := "#EXTM3U\n#EXT-X-PROGRAM-DATE-TIME:2026-01-01T00:00:00.000Z\n#EXT-X-DATERANGE:ID=\"a\"\n#EXTINF:2,\n1.ts\n"
	if actual, expected := string(RemoveDates([]byte(text))), "#EXTM3U\n#EXTINF:2,\n1.ts\n"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestAudioTracksWithDifferentNumbersKeepTheirDates(t *testing.T) {
	for offset, expectsDates := range map[int64]bool{0: false, 3: true} {
		tracks := []media.Track{{Kind: media.TrackAudio, Group: "low"}, {Kind: media.TrackAudio, Group: "high", SequenceOffset: offset}}
		tracks[0].Length = 1
		playlist := MediaPlaylist{Entries: []*media.Entry{{Sequence: 1}}, Stream: Stream{TrackID: FormatTrackID(&tracks[0])}, OmitsDates: true}
		playlist.Entries[0].Tracks = tracks
		if text := string(playlist.Render()); strings.Contains(text, "PROGRAM-DATE-TIME") != expectsDates {
			t.Errorf("sequence offset %d: got %q, expected dates: %t", offset, text, expectsDates)
		}
	}
}
