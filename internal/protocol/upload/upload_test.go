package upload

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func newValidEntry() Entry {
	return Entry{
		Channel: "match", Sequence: 1, Duration: time.Second, TargetDuration: time.Second,
		Renditions: []media.Rendition{{Bitrate: 1, Length: 10}, {Bitrate: 2}},
	}
}

func TestValidateNamesTheField(t *testing.T) {
	for expected, modify := range map[string]func(*Entry){
		`"../x"`:           func(e *Entry) { e.Channel = "../x" },
		"sequence":         func(e *Entry) { e.Sequence = 0 },
		"duration must":    func(e *Entry) { e.Duration = -1 },
		"target_duration":  func(e *Entry) { e.TargetDuration = time.Hour },
		"container":        func(e *Entry) { e.Container = 9 },
		"1 to 8":           func(e *Entry) { e.Renditions = nil },
		"ascending":        func(e *Entry) { e.Renditions[0].Bitrate = 3 },
		"bitrate must":     func(e *Entry) { e.Renditions[0].Bitrate = 0 },
		"[1]: length":      func(e *Entry) { e.Renditions[1].Length = media.MaxSegmentLength + 1 },
		"init_length":      func(e *Entry) { e.Renditions[0].InitLength = 11 },
		"width and height": func(e *Entry) { e.Renditions[0].Width = -1 },
		"codecs":           func(e *Entry) { e.Renditions[0].Codecs = strings.Repeat("a", media.MaxTextLength+1) },
	} {
		entry := newValidEntry()
		modify(&entry)
		if err := entry.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
	}
}

func FuzzReadManifest(f *testing.F) {
	manifest, err := EncodeManifest([]Entry{newValidEntry()})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(manifest)
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := ReadManifest(bytes.NewReader(data))
		if err != nil {
			return
		}
		encoded, err := EncodeManifest(entries)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := ReadManifest(bytes.NewReader(encoded)); err != nil || !reflect.DeepEqual(decoded, entries) {
			t.Errorf("expected %+v after a round trip, got %+v and %v", entries, decoded, err)
		}
	})
}
