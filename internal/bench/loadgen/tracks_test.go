package loadgen

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
)

func TestBundleCountsOnlyWithTheViewersAudio(t *testing.T) {
	const sequence, partLength = 7, 3000
	stream := synthetic.Stream{
		Channel: "match", Bitrates: []int64{120_000}, SegmentDuration: time.Second, MinSizeFactor: 1, MaxSizeFactor: 1,
		AudioTracks: []synthetic.AudioTrack{{Language: "en", Bitrate: 40_000}, {Language: "es", Bitrate: 40_000}},
	}
	entry := media.Entry{Renditions: []media.Rendition{{Length: 10_000}}}
	for _, track := range stream.AudioTracks {
		entry.Tracks = append(entry.Tracks, media.Track{Language: track.Language, Rendition: media.Rendition{Length: 5000}})
	}
	data, _, err := bundle.Build(&entry, 0, "audio=es", func(index int) ([]byte, error) { return stream.GenerateSegment(index, sequence), nil })
	if err != nil {
		t.Fatal(err)
	}
	references := newReferenceCache(&synthetic.Plan{Schedules: []synthetic.Schedule{{Stream: stream}}})
	published := media.ComputeDigest(stream.GenerateSegment(0, sequence))
	var parts partCache
	for track, isExpectedIntact := range []bool{false, true} {
		var prefix bundlePrefix
		playableLength := 0
		for offset := 0; offset < len(data); offset += partLength {
			part := data[offset:min(len(data), offset+partLength)]
			event := history.Event{Kind: history.KindPart, Sequence: sequence, Bitrate: 120_000, Length: len(data), PartOffset: offset, PartLength: len(part)}
			if !prefix.describeMedia(references, &parts, 0, track, &event, part) {
				continue
			}
			if event.PartOffset != playableLength || event.Length != 15_000 || (event.Digest == published) != isExpectedIntact {
				t.Fatalf("track %d, offset %d: event = %+v after %d playable bytes", track, offset, event, playableLength)
			}
			playableLength += event.PartLength
		}
		if playableLength != 15_000 {
			t.Errorf("track %d: the parts cover %d bytes, expected 15000", track, playableLength)
		}
	}
}
