package feed

import (
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxDateRangeCount is the number of entries with an EXT-X-DATERANGE that a Window keeps per channel besides
// its newest entries. The tag precedes only one segment, but a live playlist needs it until its range has passed.
const maxDateRangeCount = 64

// ListDateRangeEntries returns the entries of channel that have a date range and that the Window holds, in ascending order.
func (w *Window) ListDateRangeEntries(channel string) (entries []*media.Entry) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if window := w.channels[channel]; window != nil {
		for _, record := range slices.Concat(window.dateRanges, window.records) {
			if hasDateRange(record.Entry) {
				entries = append(entries, record.Entry)
			}
		}
	}
	return entries
}

// addDateRange keeps record, whose entry precedes c.records, and reports whether it has a date range that c did not know.
func (c *channelWindow) addDateRange(record Record) bool {
	return hasDateRange(record.Entry) && insertBounded(&c.dateRanges, record, maxDateRangeCount)
}

func hasDateRange(entry *media.Entry) bool { return strings.Contains(entry.Tags, "#EXT-X-DATERANGE:") }

// IsKeptWhenOlder reports whether a Window keeps entry after WindowLength later ones.
func IsKeptWhenOlder(entry *media.Entry) bool { return entry.IsEnd || hasDateRange(entry) }
