package bundle

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestNameSelectsTheSameAudioInAnotherGroup(t *testing.T) {
	entry := &media.Entry{Renditions: []media.Rendition{{AudioGroup: "high"}}, Program: media.Program{Tracks: []media.Track{
		{Group: "high", Name: "0", Language: "en", IsDefault: true}, {Group: "high", Name: "1", Language: "en"}, {Group: "high", Name: "2", Language: "es"},
		{Group: "low", Name: "3", Language: "es"}, {Group: "low", Name: "4", Language: "en", IsDefault: true}, {Group: "low", Name: "5", Language: "en"},
	}}}
	for name, expected := range map[string]int{"1": 1, "3": 2, "4": 0, "5": 1} {
		if selected := SelectTracks(entry, 0, FormatSelection(name, "")); selected != 1<<expected {
			t.Errorf("name %s selects the set %b, expected track %d", name, selected, expected)
		}
	}
}

func TestRenditionsThatContinueARecording(t *testing.T) {
	for codecs, expected := range map[[2]string]bool{
		{"avc1.42c00b,mp4a.40.5", "mp4a.40.2,avc3.640028"}: true, {"", "avc1.640028"}: true, {"av01.0.00M.08", "av01.0.08M.08"}: true,
		{"avc1.42c00b", "hvc1.1.6.L93"}: false, {"avc1.42c00b,mp4a.40.2", "avc1.42c00b,ac-3"}: false, {"av01.0.00M.08,mp4a.40.2", "av01.0.00M.08,mp4a.40.2"}: false,
	} {
		entry := &media.Entry{Container: media.ContainerFMP4, Renditions: []media.Rendition{{Codecs: codecs[0], Layout: 1}, {Codecs: codecs[1], Layout: 2}}}
		if actual := canContinue(entry, 0, 1, ""); actual != expected {
			t.Errorf("codecs %q with different layouts: got %t, expected %t", codecs, actual, expected)
		}
	}
}

func TestRecordingGainsAudioThatTheLowestRenditionLacks(t *testing.T) {
	for ladder, expected := range map[[3]string]bool{
		{"avc1", "avc1", "avc1,mp4a.40.2"}: true, {"avc1", "avc1,mp4a.40.2", "avc1,mp4a.40.5"}: true, {"avc1", "avc1,ac-3", "avc1"}: true,
		{"avc1", "hvc1,ac-3", "avc1,mp4a.40.2"}: true, {"avc1", "avc1,flac", "avc1,opus"}: true,
		{"avc1", "avc1,mp4a.40.2", "avc1,ac-3"}: false, {"avc1", "avc1", "hvc1,mp4a.40.2"}: false, {"avc1,ac-3", "avc1,ac-3", "avc1"}: false,
		{"av01", "av01", "av01,opus"}: false, {"avc1", "avc1", "avc1,flac"}: false,
	} {
		entry := &media.Entry{Container: media.ContainerFMP4, Renditions: []media.Rendition{{Codecs: ladder[0]}, {Codecs: ladder[1]}, {Codecs: ladder[2]}}}
		if actual := canContinue(entry, 0, 2, ""); actual != expected {
			t.Errorf("the highest rendition of %q: got %t, expected %t", ladder, actual, expected)
		}
	}
}
