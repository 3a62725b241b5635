package feed

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

var sampleEntry = &media.Entry{
	Channel: "final", Sequence: 1 << 40, Revision: 2, Duration: 2_005_333_333, Start: 1000 * time.Hour, HoldDuration: time.Second,
	TargetDuration: 2 * time.Second, SavedAt: time.Unix(1_800_000_000, 123).UTC(), Discontinuity: 3, Container: media.ContainerFMP4,
	ContainerChange: media.ContainerChange{End: time.Hour, Discontinuity: 1},
	TimeOrigin:      media.TimeOrigin{Sequence: 3, SavedUnixMicros: 1_800_000_000_000_000, Start: time.Minute, Timestamp: 1_800_000_000 * time.Second},
	Renditions: []media.Rendition{
		{
			Bitrate: 400_000, Codecs: "avc1.42c015,mp4a.40.2", Width: 426, Height: 240, FrameRate: 29.97, AudioGroup: "stereo",
			Attributes: "VIDEO-RANGE=PQ", Length: 100_000, Digest: media.Digest{1, 2}, InitLength: 800, Late: true, Layout: 9,
			Keys: "#EXT-X-KEY:METHOD=AES-128,IV=0x2\n", InitKeys: "#EXT-X-KEY:METHOD=AES-128,IV=0x1\n",
			FirstTimestamp: 1 << 40, TimeScale: 90_000, IsFiller: true, ReplacedFiller: &media.ReplacedFiller{
				Rendition: media.Rendition{Length: 9, Digest: media.Digest{4}, FirstTimestamp: 5, TimeScale: 6, IsFiller: true}, Files: []media.File{{Length: 9, IsFiller: true}},
			},
		},
		{Bitrate: 8_000_000},
	},
	Program: media.Program{
		ProgramTime: time.Unix(1_799_999_998, 456).UTC(), Tags: "#EXT-X-CUE-OUT:30\n", Declarations: "#EXT-X-INDEPENDENT-SEGMENTS\n", IsEncrypted: true, IsEnd: true, BeginsEncoder: true,
		Tracks: []media.Track{{
			Kind: media.TrackSubtitles, Group: "text", Name: "Español", Language: "es", IsDefault: true, IsEmbedded: true,
			Container: media.ContainerWebVTT, Rendition: media.Rendition{Bitrate: 1, Length: 7, Digest: media.Digest{3}},
			Files: []media.File{{Length: 7, StartOffset: -time.Second, Duration: time.Second, Keys: "#EXT-X-KEY:METHOD=SAMPLE-AES\n", IsFiller: true}}, IsDeferred: true, SequenceOffset: -3,
		}},
	},
}

func TestEntriesRoundTripEveryField(t *testing.T) {
	for _, sample := range []any{*sampleEntry, sampleEntry.Renditions[0], sampleEntry.Program, sampleEntry.Tracks[0], sampleEntry.Tracks[0].Files[0]} {
		for field, value := range reflect.ValueOf(sample).Fields() {
			if value.IsZero() {
				t.Errorf("sampleEntry does not set %s, so its encoding is untested", field.Name)
			}
		}
	}
	payload, err := readFrame(bytes.NewReader(encodeEntriesFrame([]*media.Entry{sampleEntry})))
	if err != nil {
		t.Fatal(err)
	}
	if entries, err := parseEntries(payload); err != nil || !reflect.DeepEqual(entries, []*media.Entry{sampleEntry}) {
		t.Errorf("parseEntries returned %+v and %v, expected %+v", entries, err, sampleEntry)
	}
}

func TestFrameWithoutItsExtensionsIsRefused(t *testing.T) {
	truncated := appendEntry([]byte{1}, sampleEntry)
	if !bytes.HasPrefix(encodeEntriesFrame([]*media.Entry{sampleEntry})[frameHeaderLength:], truncated) {
		t.Error("a frame does not begin with its entries")
	}
	if _, err := parseEntries(truncated); err == nil {
		t.Error("parseEntries accepted an entry without its timestamps and filler marks")
	}
}

func TestUpdateTimesDoNotDependOnTheSendersClock(t *testing.T) {
	senderTime, receiverTime := time.Unix(1000, 0), time.Unix(900_000, 0)
	sent := Update{Status{7, 9, senderTime.Add(-time.Second)}, []Record{{Entry: sampleEntry, SavedTime: senderTime.Add(-time.Minute), DueTime: senderTime.Add(-time.Hour)}}}
	expected := Update{Status{7, 9, receiverTime.Add(-time.Second)}, []Record{{Entry: sampleEntry, SavedTime: receiverTime.Add(-time.Minute), DueTime: receiverTime.Add(-time.Hour)}}}
	for _, pair := range [][2]Update{{sent, expected}, {}} {
		payload := appendUpdateFrame(nil, pair[0], senderTime, 0)[frameHeaderLength:]
		update, err := parseUpdate(payload, func(time.Duration) time.Time { return receiverTime })
		if err != nil || !reflect.DeepEqual(update, pair[1]) {
			t.Errorf("parseUpdate returned %+v and %v, expected %+v", update, err, pair[1])
		}
	}
}

func TestOversizedFrameIsRefused(t *testing.T) {
	if payload, err := readFrame(bytes.NewReader([]byte{0xff, 0, 0, 0})); err == nil || payload != nil {
		t.Errorf("readFrame returned %d bytes and %v, expected only an error", len(payload), err)
	}
}

func TestStreamClockRemovesQueueingDelay(t *testing.T) {
	var clock feedClock
	startTime := time.Unix(1000, 0)
	for _, frame := range []struct{ sendOffset, readOffset, expected time.Duration }{
		{0, 80 * time.Millisecond, 80 * time.Millisecond},
		{time.Second, 1020 * time.Millisecond, 1020 * time.Millisecond},
		{2 * time.Second, 9 * time.Second, 2021 * time.Millisecond},
		{9 * time.Second, 9020 * time.Millisecond, 9020 * time.Millisecond},
	} {
		if offset := clock.estimateSendTime(startTime.Add(frame.readOffset), frame.sendOffset).Sub(startTime); offset != frame.expected {
			t.Errorf("frame %+v: estimate is %v", frame, offset)
		}
	}
}

func FuzzParseUpdate(f *testing.F) {
	now := time.Unix(1_800_000_000, 0)
	f.Add(appendUpdateFrame(nil, Update{Status{1, 2, now}, []Record{{Entry: sampleEntry, SavedTime: now}}}, now, 0)[frameHeaderLength:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		update, err := parseUpdate(payload, func(time.Duration) time.Time { return now })
		if err != nil {
			return
		}
		for _, entry := range NewWindow().Apply(update) {
			entries, err := parseEntries(encodeEntriesFrame([]*media.Entry{entry})[frameHeaderLength:])
			if err != nil || !reflect.DeepEqual(entries[0], entry) {
				t.Errorf("entry %+v came back as %+v and %v", entry, entries, err)
			}
		}
	})
}
