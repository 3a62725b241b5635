package hls

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// historyRefreshInterval bounds how long a gap outlasts a revision that was not pushed, as after a restart of the upstream.
	historyRefreshInterval = time.Minute
	// expiryLookupInterval is the longest time between two lookups of the oldest entry while a history is in use.
	expiryLookupInterval = time.Second
	// maxExpiredCount bounds the entries that a history keeps after their expiry.
	maxExpiredCount = 256
	// expiryLookupTimeout bounds the delay of a replay playlist, which keeps its oldest entries if the origin does not answer.
	expiryLookupTimeout = 500 * time.Millisecond
)

// history is a channel's replay window. Only the origin knows where that begins: an entry's SavedAt
// comes from a wall clock, and precedes the save by the length of an outage (journal/replay-window-start.md).
type history struct {
	// known is nil while the window is empty. It is read without mutex, which is held during lookups.
	known        atomic.Pointer[knownHistory]
	isRefreshing atomic.Bool

	mutex sync.Mutex
	// entries has elements that are never overwritten.
	entries []*media.Entry
	// expired holds the entries that were dropped last.
	expired []*media.Entry
	// firstSequence never decreases within an epoch, so that a cached answer cannot bring back an entry that a playlist has dropped.
	firstSequence uint64
	// epoch is the feed.Revisions.Epoch in which entries were fetched, at fetchTime.
	epoch     uint64
	fetchTime time.Time
	// lookupSequence was the newest sequence number when the origin was last asked for the first entry, at lookupTime.
	lookupSequence uint64
	lookupTime     time.Time
	// partial holds the newest part of a window whose first fetch has failed at partialTime, as a long one does at the timeout of its request.
	partial      []*media.Entry
	partialEpoch uint64
	partialTime  time.Time
}

// listHistory returns the entries of the replay window, or media.ErrExpired if it is empty.
// After the first call it extends and revises them from the pushed timeline.
func (s *store) listHistory(ctx context.Context, channel string) ([]*media.Entry, error) {
	h := s.getHistory(channel)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	epoch := s.timeline.GetRevisions(channel).Epoch
	recent, err := s.listRecent(channel)
	if err != nil {
		return nil, err
	}
	if epoch != h.epoch || recent[len(recent)-1].Sequence != h.lookupSequence || time.Since(h.lookupTime) > expiryLookupInterval {
		if err := h.updateEntries(ctx, s.timeline, recent, epoch); err != nil {
			return nil, err
		}
	}
	if h.entries = s.timeline.GetRevisions(channel).UpdateEntries(h.entries); len(h.entries) == 0 {
		h.known.Store(nil)
		return nil, media.ErrExpired
	}
	if known := h.known.Load(); known == nil || !known.lookupTime.Equal(h.lookupTime) || len(known.entries) != len(h.entries) || &known.entries[0] != &h.entries[0] {
		h.known.Store(&knownHistory{h.entries, epoch, h.lookupTime})
	}
	return h.entries, nil
}

// findListedEntry returns the entry of channel with sequence if a recent replay playlist had it, or nil.
func (s *store) findListedEntry(channel string, sequence uint64) *media.Entry {
	h := s.getHistory(channel)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if found := slices.Concat(feed.ClipEntries(h.expired, sequence, 1), feed.ClipEntries(h.entries, sequence, 1)); len(found) > 0 {
		return found[0]
	}
	return nil
}

// updateEntries sets h.entries to the retained entries up to the last of recent.
func (h *history) updateEntries(ctx context.Context, timeline Timeline, recent []*media.Entry, epoch uint64) error {
	if epoch != h.epoch {
		h.firstSequence = 0 // A restore can bring entries back.
	}
	next, newest, from := recent[0], recent[len(recent)-1], max(h.firstSequence, 1)
	olderCount := int(max(next.Sequence, from) - from)
	older := feed.ClipEntries(h.entries, from, olderCount)
	recent = feed.ClipEntries(recent, from, olderCount+len(recent))
	var entries []*media.Entry
	if len(older) == olderCount && (epoch == h.epoch || olderCount == 0) {
		entries = dropExpiredEntries(ctx, timeline, slices.Concat(older, recent), next)
	}
	isOutdated := time.Since(h.fetchTime) > historyRefreshInterval && slices.ContainsFunc(older, (*media.Entry).HasGap)
	if olderCount > 0 && (len(entries) == 0 || isOutdated) {
		if epoch != h.partialEpoch || time.Since(h.partialTime) > historyRefreshInterval {
			h.partial = nil
		}
		switch fetched, err := fetchEntriesBefore(ctx, timeline, from, next, h.partial); {
		case err != nil && len(entries) == 0:
			if len(fetched) > len(h.partial) {
				h.partial, h.partialEpoch, h.partialTime = fetched, epoch, time.Now()
			}
			return err
		case err != nil: // The entries have every revision that was pushed.
		case len(fetched) > 0:
			entries = slices.Concat(fetched, recent)
		default:
			entries = dropExpiredEntries(ctx, timeline, recent, next)
		}
		h.fetchTime, h.partial = time.Now(), nil
	}
	h.firstSequence = newest.Sequence + 1 - uint64(len(entries))
	expired := slices.Concat(h.expired, feed.ClipEntries(h.entries, 0, int(h.firstSequence)))
	h.entries, h.expired, h.epoch = entries, expired[max(0, len(expired)-maxExpiredCount):], epoch
	h.lookupSequence, h.lookupTime = newest.Sequence, time.Now()
	return nil
}

// fetchEntriesBefore returns the retained entries from sequence number from until next, exclusive. It begins later after a long loss.
// With an error, it returns the newest of them. A later call that gets those as known does not fetch them again.
func fetchEntriesBefore(ctx context.Context, timeline Timeline, from uint64, next *media.Entry, known []*media.Entry) (entries []*media.Entry, err error) {
	for end, lostCount := next.Sequence, 0; end > from && lostCount < feed.MaxLostEntryCount; {
		first := from
		if known = feed.ClipEntries(known, from, int(end-from)); len(known) > 0 {
			first = known[len(known)-1].Sequence + 1
		}
		if first == end {
			entries, end, lostCount = slices.Concat(known, entries), known[0].Sequence, lostCount+feed.CountLostEntries(known)
			continue
		}
		// Each page includes a known entry, which shows that the answer is complete.
		count := min(end-first+1, feed.MaxListCount)
		page, err := timeline.ListEntries(ctx, next.Channel, end+1-count, int(count))
		switch {
		case feed.IsDefinite(err):
			return entries, nil
		case err != nil:
			return entries, err
		case len(page) == 0 || page[len(page)-1].Sequence != end:
			return entries, feed.ErrUnavailable
		}
		entries, end = slices.Concat(page[:len(page)-1], entries), page[0].Sequence
		if lostCount += feed.CountLostEntries(page); uint64(len(page)) < count {
			break
		}
	}
	return entries, nil
}

// dropExpiredEntries asks the origin about the first feed.WindowLength of entries. It returns nil if all of those have expired.
func dropExpiredEntries(ctx context.Context, timeline Timeline, entries []*media.Entry, next *media.Entry) []*media.Entry {
	if len(entries) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, expiryLookupTimeout)
	defer cancel()
	// A relay does not ask the origin about a range that begins within ListRecent, whose first entry is next.
	retained, err := timeline.ListEntries(ctx, next.Channel, min(entries[0].Sequence, next.Sequence)-1, feed.WindowLength+1)
	switch {
	case feed.IsDefinite(err):
		return nil
	case err != nil || len(retained) == 0:
		return entries
	}
	return feed.ClipEntries(entries, max(retained[0].Sequence, entries[0].Sequence), len(entries))
}
