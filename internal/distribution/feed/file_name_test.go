package feed

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestNameDescribesARangeOfASegment(t *testing.T) {
	expected := SegmentRequest{SegmentID: SegmentID{"final", 7, 2}, Digest: media.ComputeDigest(nil), Length: 900, Bitrate: 400_000, Priority: Replay, Start: 30, End: 900}
	if actual, err := ParseSegmentName(expected.FormatName()); actual != expected || err != nil {
		t.Errorf("got %+v and %v, expected %+v", actual, err, expected)
	}
	expected.End++
	for _, name := range []string{"", "final", expected.FormatName()} {
		if _, err := ParseSegmentName(name); err == nil {
			t.Errorf("%q was accepted", name)
		}
	}
}
