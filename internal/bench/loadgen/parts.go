package loadgen

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/media/bundle"
)

// maxCachedPartBytes bounds a partCache.
const maxCachedPartBytes = 8 << 20

// bundlePosition is a reader, and the xxHash of all parts that it has read.
type bundlePosition struct {
	reader bundle.Reader
	hash   uint64
}

// partCache shares the results of bundle.Reader.ReadPart among the viewers that have received the same bytes.
// Decoding a header costs more than all else that a viewer does with a small segment.
type partCache struct {
	parts     map[uint64]*cachedPart
	byteCount int
}

type cachedPart struct {
	nextReader bundle.Reader
	header     bundle.Header
	video      []byte
	err        error
}

// readPart is bundle.Reader.ReadPart. The caller must not modify the results.
func (c *partCache) readPart(position *bundlePosition, data []byte) (header *bundle.Header, video []byte, err error) {
	hash := xxhash.NewWithSeed(position.hash)
	_, _ = hash.Write(data) // It never fails.
	position.hash = hash.Sum64()
	part := c.parts[position.hash]
	if part == nil {
		if c.byteCount += len(data); c.parts == nil || c.byteCount > maxCachedPartBytes {
			c.parts, c.byteCount = make(map[uint64]*cachedPart), len(data)
		}
		part = &cachedPart{nextReader: position.reader}
		part.header, part.video, part.err = part.nextReader.ReadPart(data)
		// The video of a plain segment is data itself, whose buffer is reused.
		if len(part.header.Tracks) > 0 {
			c.parts[position.hash] = part
		}
	}
	position.reader = part.nextReader
	return &part.header, part.video, part.err
}
