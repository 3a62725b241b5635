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
type digestCache struct {
	digests map[uint64]media.Digest
	// latest is the segment of the latest call to computeDigest, and latestDigest its result.
	latest       []byte
	latestDigest media.Digest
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
	c.latest, c.latestDigest = segment, digest
	return digest
}

// takeDigest returns the digest of a delivered segment, and reads it again
// unless it is the one that a viewer has just verified.
func (c *digestCache) takeDigest(segment []byte) media.Digest {
	if len(segment) == 0 || len(segment) != len(c.latest) || &segment[0] != &c.latest[0] {
		c.computeDigest(segment)
	}
	c.latest = nil
	return c.latestDigest
}
