package hls

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// historyRefreshInterval is how soon a replay playlist lists a late segment that fills an old gap.
	historyRefreshInterval = time.Minute
	// expiryLookupTimeout bounds the delay of a replay playlist, which keeps its oldest entries if the origin does not answer.
	expiryLookupTimeout = 500 * time.Millisecond
)

// history is a channel's replay window. Only the origin knows where that begins: an entry's SavedAt
// comes from a wall clock, and precedes the save by the length of an outage (journal/replay-window-start.md).
type history struct {
	mutex sync.Mutex
	// entries has elements that are never overwritten.
	entries   []*media.Entry
	fetchTime time.Time
	// lookupSequence was the newest sequence number when the origin was last asked for the first entry.
	lookupSequence uint64
}

// listHistory returns the entries of the replay window. After the first call it extends them from the pushed timeline.
func (s *store) listHistory(ctx context.Context, channel string) ([]*media.Entry, error) {
	h := s.getHistory(channel)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recent, err := s.listRecent(channel)
	if err != nil {
		return nil, err
	}
	older, err := h.listOlderEntries(ctx, s.timeline, recent)
	if err != nil {
		return nil, err
	}
	newest := recent[len(recent)-1]
	h.entries, h.lookupSequence = slices.Concat(older, recent), newest.Sequence
	if len(older) > 0 {
		return h.entries, nil
	}
	// The timeline does not ask the origin about recent entries, but it has their saved times on the monotonic clock.
	startTime := s.timeline.GetSavedTime(newest).Add(-s.replayWindow)
	for len(recent) > 1 && s.timeline.GetSavedTime(recent[0]).Before(startTime) {
		recent = recent[1:]
	}
	return recent, nil
}

// listOlderEntries returns the retained entries that precede recent.
func (h *history) listOlderEntries(ctx context.Context, timeline Timeline, recent []*media.Entry) ([]*media.Entry, error) {
	next, newest := recent[0], recent[len(recent)-1]
	from := uint64(1)
	if len(h.entries) > 0 {
		// A cached answer must not bring back an entry that a playlist has dropped.
		from = h.entries[0].Sequence
	}
	count := int(next.Sequence - from)
	if count <= 0 {
		return nil, nil
	}
	older := feed.ClipEntries(h.entries, from, count)
	isContiguous := len(older) > 0 && older[len(older)-1].Sequence+1 == next.Sequence
	isOutdated := time.Since(h.fetchTime) > historyRefreshInterval && slices.ContainsFunc(older, (*media.Entry).HasGap)
	if isContiguous && !isOutdated {
		if h.lookupSequence == newest.Sequence {
			return older, nil
		}
		if retained := dropExpiredEntries(ctx, timeline, older); len(retained) > 0 {
			return retained, nil
		}
	}
	older, err := fetchEntriesBefore(ctx, timeline, from, next)
	if err == nil {
		h.fetchTime = time.Now()
	}
	return older, err
}

// fetchEntriesBefore returns the retained entries from sequence number from until next, exclusive.
func fetchEntriesBefore(ctx context.Context, timeline Timeline, from uint64, next *media.Entry) (entries []*media.Entry, err error) {
	for end := next.Sequence; end > from; {
		// Each page includes a known entry, which shows that the answer is complete.
		count := min(end-from+1, feed.MaxListCount)
		page, err := timeline.ListEntries(ctx, next.Channel, end+1-count, int(count))
		switch {
		case errors.Is(err, media.ErrExpired):
			return entries, nil
		case err != nil:
			return nil, err
		case len(page) == 0 || page[len(page)-1].Sequence != end:
			return nil, feed.ErrUnavailable
		}
		entries, end = slices.Concat(page[:len(page)-1], entries), page[0].Sequence
		if uint64(len(page)) < count {
			break
		}
	}
	return entries, nil
}

// dropExpiredEntries asks the origin about the first feed.WindowLength of entries. It returns nil if all of those have expired.
func dropExpiredEntries(ctx context.Context, timeline Timeline, entries []*media.Entry) []*media.Entry {
	ctx, cancel := context.WithTimeout(ctx, expiryLookupTimeout)
	defer cancel()
	retained, err := timeline.ListEntries(ctx, entries[0].Channel, entries[0].Sequence, feed.WindowLength)
	switch {
	case errors.Is(err, media.ErrExpired):
		return nil
	case err != nil || len(retained) == 0:
		return entries
	}
	return feed.ClipEntries(entries, retained[0].Sequence, len(entries))
}
