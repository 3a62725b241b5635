package feed

import (
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// ClipEntries returns the part of entries, which are contiguous and ascending,
// whose sequence numbers are in [from, from+count).
func ClipEntries(entries []*media.Entry, from uint64, count int) []*media.Entry {
	start := sort.Search(len(entries), func(index int) bool { return entries[index].Sequence >= from })
	end := sort.Search(len(entries), func(index int) bool { return entries[index].Sequence >= from+uint64(count) })
	return entries[start:max(start, end):max(start, end)]
}

// SearchEntries returns the entry that contains the media time offset before
// the end of the last of entries, or nil if that time precedes the first.
// entries is ascending and not empty.
func SearchEntries(entries []*media.Entry, offset time.Duration) *media.Entry {
	newest := entries[len(entries)-1]
	target := newest.GetEnd() - offset
	nextIndex := sort.Search(len(entries), func(index int) bool { return entries[index].Start > target })
	if nextIndex == 0 {
		return nil
	}
	return entries[nextIndex-1]
}
