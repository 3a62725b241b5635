package feed

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxDiscontinuityCount is the number of discontinuities per channel whose positions a Window remembers for an origin that loses entries.
const maxDiscontinuityCount = 64

// ListDiscontinuities returns the sequence number of each of the latest discontinuities of channel, in ascending order.
func (w *Window) ListDiscontinuities(channel string) []uint64 {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		return slices.Clone(window.discontinuities)
	}
	return nil
}

// addDiscontinuities takes the successor of c's newest entry.
func (c *channelWindow) addDiscontinuities(next *media.Entry) {
	if len(c.entries) == 0 {
		return
	}
	for range min(int64(next.Discontinuity)-int64(c.entries[len(c.entries)-1].Discontinuity), maxDiscontinuityCount) {
		c.discontinuities = append(c.discontinuities[max(0, len(c.discontinuities)+1-maxDiscontinuityCount):], next.Sequence)
	}
}
