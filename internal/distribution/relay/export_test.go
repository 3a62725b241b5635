package relay

import "github.com/bolero-sports/spillway/internal/media"

// IsSegmentCached lets tests see the cache without starting a fetch.
func (r *Relay) IsSegmentCached(entry *media.Entry, renditionIndex int) bool {
	return r.peekSegment(entry.Renditions[renditionIndex].Digest) != nil
}
