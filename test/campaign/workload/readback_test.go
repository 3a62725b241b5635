package workload

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestReadbackAcceptsFillerOnlyForAnUploadWithoutMedia(t *testing.T) {
	const fillerTag, gapTag = "#EXT-X-SPILLWAY-FILLER", "#EXT-X-GAP"
	media, filler, gap := record.Rendition{Length: 1}, record.Rendition{Length: 1, IsFiller: true}, record.Rendition{}
	for _, test := range []struct {
		uploaded record.Rendition
		tag      string
		expected bool
	}{
		{media, "", true}, {media, fillerTag, false}, {media, gapTag, false},
		{filler, "", true}, {filler, fillerTag, true}, {filler, gapTag, false},
		{gap, "", true}, {gap, gapTag, true},
	} {
		entries := testutil.RequireValue(parseEntries([]byte("#EXT-X-MEDIA-SEQUENCE:6\n6.ts\n" + test.tag + "\n7.ts\n8.ts\n")))
		if actual := hasEntry(entries, record.Upload{Sequence: 7, Renditions: []record.Rendition{test.uploaded}}); actual != test.expected {
			t.Errorf("upload %+v, listed with the tag %q: hasEntry is %t", test.uploaded, test.tag, actual)
		}
	}
}
