package bundle

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The digest derives the AES-CTR key.
func TestPlainSegmentCannotHaveTheDigestOfABundle(t *testing.T) {
	entry, getSegment := newEntry()
	entry.Tracks = nil
	data, bundleDigest, err := Build(entry, 0, FormatSelection("", ""), getSegment)
	testutil.RequireSuccess(t, err)
	header, _, _ := bytes.Cut(data, []byte(video))
	plain := slices.Concat(header[:bytes.LastIndexByte(header, '}')+1], entry.Renditions[0].Digest[:])
	entry = &media.Entry{Renditions: []media.Rendition{{Length: len(plain), Digest: media.ComputeDigest(plain)}}}
	_, plainDigest, err := Build(entry, 0, "", func(int) ([]byte, error) { return plain, nil })
	testutil.RequireSuccess(t, err)
	if plainDigest == bundleDigest {
		t.Errorf("a segment of %d bytes has the digest of a bundle of %d", len(plain), len(data))
	}
}
