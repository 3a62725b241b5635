package bundle

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestLargestRenditionKeepsItsAudio(t *testing.T) {
	entry, _ := newEntry()
	const length, audioLength = media.MaxSegmentLength - MaxHeaderLength, media.MaxSegmentLength
	entry.Renditions[0].Length, entry.Tracks[3].Length = length, audioLength
	data, _, err := Build(entry, 0, FormatSelection("en", ""), func(index int) ([]byte, error) { return make([]byte, entry.GetSegment(index).Length), nil })
	testutil.RequireSuccess(t, err)
	header, segment, err := Split(data)
	testutil.RequireSuccess(t, err)
	if audio := header.Tracks[2].Data; len(segment) != length || len(audio) != audioLength || len(data) > media.MaxBundleLength {
		t.Errorf("got %d bytes of video and %d of audio in a bundle of %d, expected %d and %d", len(segment), len(audio), len(data), length, audioLength)
	}
}
