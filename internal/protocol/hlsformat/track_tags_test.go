package hlsformat

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

func TestCueTagsPrecedeTheNextFileOfATrack(t *testing.T) {
	file := media.File{Length: 1, Duration: 2 * time.Second}
	var entries []*media.Entry
	for index, track := range []media.Track{{IsDeferred: true}, {Rendition: media.Rendition{Length: 2}, Files: []media.File{file, file}}} {
		track.Kind, track.Name, track.Container = media.TrackAudio, "a", media.ContainerMPEGTS
		entries = append(entries, &media.Entry{Sequence: uint64(index + 1), Duration: file.Duration, Renditions: []media.Rendition{{}}, Program: media.Program{Tracks: []media.Track{track}}})
	}
	entries[0].Tags = "#EXT-X-DATERANGE:ID=\"1\"\n#EXT-X-CUE-OUT:4\n"
	playlist := MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{TrackID: presentation.FormatTrackID(&entries[0].Tracks[0])}}
	names := regexp.MustCompile(`DATERANGE|CUE-OUT|EXTINF`).FindAllString(string(playlist.Render()), -1)
	if expected := []string{"CUE-OUT", "EXTINF", "EXTINF"}; !slices.Equal(names, expected) {
		t.Errorf("the playlist has the tags %q, expected %q", names, expected)
	}
}
