package loadgen

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxCachedDigestCount bounds a digestCache at about 3 MiB.
const maxCachedDigestCount = 1 << 16

// digestCache maps the xxHash of a segment to its SHA-256 digest. Almost every
// delivery repeats an earlier one, and xxHash reads all of its bytes ten times
// faster. Two different segments are confused with a probability of 2^-64.
type digestCache map[uint64]media.Digest

func (c digestCache) computeDigest(segment []byte) media.Digest {
	key := xxhash.Sum64(segment)
	digest, isCached := c[key]
	if !isCached {
		if len(c) == maxCachedDigestCount {
			clear(c)
		}
		digest = media.ComputeDigest(segment)
		c[key] = digest
	}
	return digest
}
