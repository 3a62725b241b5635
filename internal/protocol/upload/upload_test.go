package upload

import (
	"bytes"
	"math"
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

func newGapTracks(file media.File) []media.Track {
	return []media.Track{{Rendition: media.Rendition{Bitrate: 1}, Files: []media.File{file}}}
}

func TestMergePrefersTheStatusOfTheGivenLog(t *testing.T) {
	newStatus := func(timelineID, lastSequence uint64) ShieldStatus {
		return ShieldStatus{Channels: map[string]ChannelStatus{"match": {LastSequence: lastSequence, TimelineID: timelineID}}}
	}
	own, foreign := newStatus(1, 10), newStatus(2, 500)
	for _, merged := range []ShieldStatus{own.Merge(foreign, 1), foreign.Merge(own, 1), newStatus(1, 5).Merge(newStatus(0, 10), 1)} {
		if !reflect.DeepEqual(merged, own) {
			t.Errorf("expected %+v, got %+v", own, merged)
		}
	}
}

func TestValidateNamesTheField(t *testing.T) {
	for expected, modify := range map[string]func(*Entry){
		`"../x"`:                      func(e *Entry) { e.Channel = "../x" },
		"sequence":                    func(e *Entry) { e.Sequence = 0 },
		"duration must":               func(e *Entry) { e.Duration = -1 },
		"target_duration":             func(e *Entry) { e.TargetDuration = time.Hour },
		"container":                   func(e *Entry) { e.Container = 9 },
		"1 to 16":                     func(e *Entry) { e.Renditions = nil },
		"ascending":                   func(e *Entry) { e.Renditions[0].Bitrate = 3 },
		"bitrate must":                func(e *Entry) { e.Renditions[0].Bitrate = 0 },
		"[1]: length":                 func(e *Entry) { e.Renditions[1].Length = media.MaxSegmentLength + 1 },
		"init_length":                 func(e *Entry) { e.Renditions[0].InitLength = 11 },
		"width and height":            func(e *Entry) { e.Renditions[0].Width = -1 },
		"codecs":                      func(e *Entry) { e.Renditions[0].Codecs = strings.Repeat("a", media.MaxTextLength+1) },
		"sequence must be in":         func(e *Entry) { e.Sequence = 1<<63 + 1 },
		"[1]: bitrate":                func(e *Entry) { e.Renditions[1].Bitrate = math.MaxInt64 },
		"target_duration must":        func(e *Entry) { e.TargetDuration = 1 },
		"frame_rate":                  func(e *Entry) { e.Renditions[0].FrameRate = math.NaN() },
		"program_time":                func(e *Entry) { e.ProgramTime = time.Unix(0, 0).In(time.FixedZone("", 24*3600)) },
		"tags: a tag must be UTF-8":   func(e *Entry) { e.Tags = "#\xff\n" },
		"omissions":                   func(e *Entry) { e.Omissions = []string{"\xff"} },
		"end requires":                func(e *Entry) { e.IsEnd = true },
		"[0]: length must be at most": func(e *Entry) { e.Tags, e.Renditions[0].Length = "#\n", media.MaxSegmentLength },
		"known: last_sequence":        func(e *Entry) { e.Known.LastSequence = math.MaxUint64 },
		"known: end":                  func(e *Entry) { e.Known.End = math.MaxInt64 },
		"known: discontinuity":        func(e *Entry) { e.Known.Discontinuity = math.MaxUint32 },
		"known: track_offsets":        func(e *Entry) { e.Known.TrackOffsets[0] = TrackOffset{NameHash: 1, Offset: -5} },
		"sequence_offset":             func(e *Entry) { e.Tracks = []media.Track{{SequenceOffset: -5}} },
		"files[0] must":               func(e *Entry) { e.Tracks = newGapTracks(media.File{Length: media.MaxSegmentLength + 1, Duration: 1}) },
		"start_offset":                func(e *Entry) { e.Tracks = newGapTracks(media.File{StartOffset: math.MinInt64, Duration: 1}) },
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

func TestShieldThatHasFollowedALogBeforeAWipeIsItsWitness(t *testing.T) {
	status := ShieldStatus{Channels: map[string]ChannelStatus{"match": {LastSequence: 10, TimelineID: 2}}, EarlierTimelineIDs: []uint64{1}}
	for logID, expected := range map[uint64]bool{1: true, 2: true, 3: false} {
		if actual := (ShieldStatus{}).Merge(status, logID).Channels["match"].BelongsTo(logID); actual != expected {
			t.Errorf("BelongsTo(%d) is %t, expected %t", logID, actual, expected)
		}
	}
}
