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

// ClipExpired returns recent, a result of ListRecent, without the entries that were saved more than retention before the newest.
// A Window keeps those after a long pause. Only live playlists may rely on this, because an outage extends the origin's retention.
func (w *Window) ClipExpired(recent []*media.Entry, retention time.Duration) []*media.Entry {
	if len(recent) == 0 {
		return recent
	}
	channel := recent[0].Channel
	newest, _ := w.FindRecord(channel, recent[len(recent)-1].Sequence)
	for ; len(recent) > 1; recent = recent[1:] {
		if oldest, _ := w.FindRecord(channel, recent[0].Sequence); newest.SavedTime.Sub(oldest.SavedTime) <= retention {
			break
		}
	}
	return recent
}
