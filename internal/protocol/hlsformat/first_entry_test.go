package hlsformat

import (
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

func listEntriesWithAudio() (entries []*media.Entry) {
	for sequence := uint64(7); sequence <= 9; sequence++ {
		entries = append(entries, &media.Entry{
			Sequence: sequence, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerFMP4, Renditions: []media.Rendition{{Length: 104, InitLength: 4}},
			Program: media.Program{
				ProgramTime: time.Unix(2*int64(sequence), 0), Tags: "#EXT-X-CUE-IN\n",
				Tracks: []media.Track{{Name: "en", Container: media.ContainerFMP4, Rendition: media.Rendition{Length: 6, InitLength: 3}}},
			},
		})
	}
	return entries
}

func TestInlineSegmentReplacesOnlyItsOwnURIs(t *testing.T) {
	entries := listEntriesWithAudio()
	entries[2].Discontinuity = 1
	playlist := MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{TrackID: presentation.FormatTrackID(&entries[0].Tracks[0])}, Inline: InlineSegment{Entry: entries[1], Data: []byte("abcdef")}}
	text := string(playlist.Render())
	for _, expected := range []string{`URI="data:video/mp4;base64,YWJj"`, "\n7.m4s\n", "\ndata:video/mp4;base64,ZGVm\n", `URI="init-1.mp4"`, "\n9.m4s\n"} {
		if strings.Count(text, expected) != 1 {
			t.Errorf("expected %q once in\n%s", expected, text)
		}
	}
}
