package bundle

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestLargestRenditionKeepsItsAudio(t *testing.T) {
	entry, _ := newEntry()
	const length, audioLength = media.MaxSegmentLength - MaxHeaderLength, 5 << 20
	entry.Renditions[0].Length, entry.Tracks[3].Length = length, audioLength
	data, _, err := Build(entry, 0, FormatSelection("en", ""), func(index int) ([]byte, error) { return make([]byte, entry.GetSegment(index).Length), nil })
	testutil.RequireSuccess(t, err)
	header, segment, err := Split(data)
	testutil.RequireSuccess(t, err)
	if audio := header.Tracks[2].Data; len(segment) != length || len(audio) != audioLength || len(data) > media.MaxBundleLength {
		t.Errorf("got %d bytes of video and %d of audio in a bundle of %d, expected %d and %d", len(segment), len(audio), len(data), length, audioLength)
	}
}

func TestSelectedTrackBeyondTheBundleLimit(t *testing.T) {
	entry, _ := newEntry()
	const audioLength = 6 << 20
	entry.Renditions[0].Length, entry.Tracks[3].Length = media.MaxSegmentLength-MaxHeaderLength, audioLength
	header, _ := newHeader(entry, 0, 1<<3)
	testutil.ExpectFailure(t, "largest-bundle-omits-tracks", func() error {
		if audio := header.Tracks[2]; audio.IsSelected && audio.Length != audioLength {
			return fmt.Errorf("the selected audio has %d bytes, expected %d", audio.Length, audioLength)
		}
		return nil
	})
}
