package loadgen

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxCachedDigestCount bounds a digestCache at about 3 MiB.
const maxCachedDigestCount = 1 << 16

// digestCache maps the xxHash of a segment to its SHA-256 digest, for the viewers' own checks.
// Almost every
// delivery repeats an earlier one, and xxHash reads all of its bytes ten times
// faster. Two different segments are confused with a probability of 2^-64.
type digestCache struct {
	digests map[uint64]media.Digest
}

func (c *digestCache) computeDigest(segment []byte) media.Digest {
	key := xxhash.Sum64(segment)
	digest, isCached := c.digests[key]
	if !isCached {
		if c.digests == nil || len(c.digests) == maxCachedDigestCount {
			c.digests = make(map[uint64]media.Digest)
		}
		digest = media.ComputeDigest(segment)
		c.digests[key] = digest
	}
	return digest
}
