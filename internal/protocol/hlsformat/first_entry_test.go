package hlsformat

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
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

func TestHeadDividesOneSegmentAndKeepsTheLaterSequenceNumbers(t *testing.T) {
	entries := listEntriesWithAudio()
	text := string((&MediaPlaylist{Entries: entries, Head: Head{Entry: entries[1], Length: 30, Duration: 600 * time.Millisecond}}).Render())
	const expected = "00:00:16.000Z\n#EXT-X-CUE-IN\n#EXTINF:0.600,\n#EXT-X-BYTERANGE:30@0\n8.m4s\n" +
		"#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:16.600Z\n#EXTINF:1.400,\n#EXT-X-BYTERANGE:70@30\n8.m4s\n"
	if !strings.Contains(text, expected) || !strings.Contains(text, "MEDIA-SEQUENCE:6\n") || strings.Count(text, "#EXTINF") != 4 || strings.Contains(text, "INDEPENDENT") {
		t.Errorf("expected four entries from number 6, with %q; got\n%s", expected, text)
	}
}

func TestInlineSegmentReplacesOnlyItsOwnURIs(t *testing.T) {
	entries := listEntriesWithAudio()
	entries[2].Discontinuity = 1
	playlist := MediaPlaylist{Entries: entries, Stream: Stream{TrackID: FormatTrackID(&entries[0].Tracks[0])}, Inline: InlineSegment{Entry: entries[1], Data: []byte("abcdef")}}
	text := string(playlist.Render())
	for _, expected := range []string{`URI="data:video/mp4;base64,YWJj"`, "\n7.m4s\n", "\ndata:video/mp4;base64,ZGVm\n", `URI="init-1.mp4"`, "\n9.m4s\n"} {
		if strings.Count(text, expected) != 1 {
			t.Errorf("expected %q once in\n%s", expected, text)
		}
	}
}

func TestSegmentsBeforeAHeadKeepTheirSequenceNumbers(t *testing.T) {
	testutil.ExpectFailure(t, "start-pathway-numbering", func() error {
		entries := listEntriesWithAudio()
		if text := (&MediaPlaylist{Entries: entries, Head: Head{Entry: entries[1], Length: 30, Duration: time.Second}}).Render(); !strings.Contains(string(text), "MEDIA-SEQUENCE:7\n") {
			return errors.New("segment 7 has another media sequence number than on an edge")
		}
		return nil
	})
}
