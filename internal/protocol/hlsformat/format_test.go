package hlsformat

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

func FuzzParseFile(f *testing.F) {
	f.Add("0", "17.ts")
	f.Add("audio-0123abcd", "17-2.aac")
	f.Add("1", "init-3.mp4")
	f.Fuzz(func(t *testing.T, directory, name string) {
		file, ok := ParseFile(directory, name)
		if !ok || file.IsInit || file.Playlist != "" || file.Index >= media.MaxFileCount {
			return
		}
		if reparsed, _ := ParseFile(directory, FormatSegmentName(&presentation.Segment{Entry: &media.Entry{Sequence: file.Number}, Format: &media.Rendition{}, FileIndex: int(file.Index)})); reparsed != file {
			t.Errorf("%q parses to %+v, whose name parses to %+v", name, file, reparsed)
		}
	})
}
