package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

// FindEntryByPosition returns the newest entry of channel that starts at or before the media time position,
// or else the oldest retained one. Unlike FindEntry, it needs no quorum.
func (r *Relay) FindEntryByPosition(ctx context.Context, channel string, position time.Duration) (*media.Entry, error) {
	newest, err := r.FindEntry(ctx, channel, 0)
	if err != nil || newest.Start <= position {
		return newest, err
	}
	// With regular durations this estimate is the answer, which then costs one page.
	if distance := uint64((newest.Start-position-1)/newest.TargetDuration) + 1; distance < newest.Sequence {
		entry, err := r.GetEntry(ctx, channel, newest.Sequence-distance)
		if err != nil && !errors.Is(err, media.ErrExpired) || err == nil && entry.Start <= position && position < entry.GetEnd() {
			return entry, err
		}
	}
	entry, _, err := r.searchBackward(ctx, newest, func(entry *media.Entry) bool { return entry.Start <= position })
	return entry, err
}

// searchBackward returns the first entry from newest backward for which isMatch is true, or else the oldest
// retained one. It reads aligned pages of growing length, which viewers share and which make a recent entry cheap.
func (r *Relay) searchBackward(ctx context.Context, newest *media.Entry, isMatch func(*media.Entry) bool) (last *media.Entry, isFound bool, err error) {
	page, lostCount := []*media.Entry{newest}, 0
	for length := uint64(pageLength); len(page) > 0; length = min(4*length, feed.MaxListCount) {
		for _, last = range slices.Backward(page) {
			if isFound = isMatch(last); isFound || last.Sequence == 1 {
				return last, isFound, nil
			}
		}
		if lostCount += feed.CountLostEntries(page); lostCount >= feed.MaxLostEntryCount && last.Revision == feed.LostRevision {
			if last, err = r.skipLostEntries(ctx, last, isMatch); err != nil || last.Sequence == 1 {
				return last, false, err
			}
		}
		count := (last.Sequence-2)%length + 1
		if page, err = r.ListEntries(ctx, last.Channel, last.Sequence-count, int(count)); err != nil && !errors.Is(err, media.ErrExpired) {
			return nil, false, err
		}
	}
	return last, false, nil
}

// skipLostEntries returns, by bisection, the first entry of the loss of last that follows every match. The entries of one loss share their SavedAt.
func (r *Relay) skipLostEntries(ctx context.Context, last *media.Entry, isMatch func(*media.Entry) bool) (*media.Entry, error) {
	for low := uint64(1); low < last.Sequence; {
		middle := low + (last.Sequence-low)/2
		switch entry, err := r.GetEntry(ctx, last.Channel, middle); {
		case err != nil && !errors.Is(err, media.ErrExpired):
			return nil, err
		case err == nil && entry.Revision == feed.LostRevision && entry.SavedAt.Equal(last.SavedAt) && !isMatch(entry):
			last = entry
		default:
			low = middle + 1
		}
	}
	return last, nil
}
