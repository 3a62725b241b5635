package feed

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// FindNewestAt returns the entry of channel that was the newest at pastTime, or nil if the Window no longer holds it.
// For a time before the Window had the channel, that is the origin's newest.
func (w *Window) FindNewestAt(channel string, pastTime time.Time) *media.Entry {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	window := w.channels[channel]
	if window == nil {
		return nil
	}
	for _, record := range slices.Backward(window.records) {
		if !record.ArrivalTime.After(pastTime) || record.position == window.firstPosition && !record.SavedTime.After(pastTime) {
			return record.Entry
		}
	}
	return nil
}
