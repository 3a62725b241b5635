package hlsformat

import (
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

func TestChromiumGetsNeitherDatesNorDateRanges(t *testing.T) {
	entries := listEntriesWithAudio()
	entries[0].Tags = "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"1970-01-01T00:00:14Z\",DURATION=60\n"
	entries[2].Tags += "#EXT-X-DATERANGE:ID=\"b\"\n"
	for profile, expectedCount := range map[Profile]int{ProfilePlain: 2, ProfileChromium: 0} {
		playlist := MediaPlaylist{Presentation: presentation.New(entries[1:]), DateRangeEntries: entries, Options: Options{Profile: profile}}
		text := string(playlist.Render())
		if strings.Count(text, "DATERANGE") != expectedCount || strings.Count(text, "PROGRAM-DATE-TIME") != expectedCount || strings.Count(text, "CUE-IN") != 2 {
			t.Errorf("profile %d: expected %d dates, as many date ranges and 2 cues in\n%s", profile, expectedCount, text)
		}
	}
}

func TestAudioTracksWithDifferentNumbersKeepTheirDates(t *testing.T) {
	for offset, expectsDates := range map[int64]bool{0: false, 3: true} {
		tracks := []media.Track{{Kind: media.TrackAudio, Group: "low"}, {Kind: media.TrackAudio, Group: "high", SequenceOffset: offset}}
		tracks[0].Length = 1
		playlist := MediaPlaylist{Presentation: presentation.New([]*media.Entry{{Sequence: 1}}), Track: presentation.Track{TrackID: presentation.FormatTrackID(&tracks[0])}, Options: Options{Profile: ProfileChromium}}
		playlist.Entries[0].Tracks = tracks
		if text := string(playlist.Render()); strings.Contains(text, "PROGRAM-DATE-TIME") != expectsDates {
			t.Errorf("sequence offset %d: got %q, expected dates: %t", offset, text, expectsDates)
		}
	}
}
