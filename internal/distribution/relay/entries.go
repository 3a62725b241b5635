package relay

import (
	"context"
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// pageLength is the number of entries that GetEntry requests together, so that replay viewers share lookups.
	pageLength = feed.WindowLength
	// lookupLifetime bounds how long a lookup can miss an expiry.
	lookupLifetime = 4 * time.Second
	// lookupCacheCapacity counts entries: 4 complete replay windows, about 12 MiB.
	lookupCacheCapacity = 4 * feed.MaxListCount
	// maxConcurrentLookups bounds the connections that lookups can open.
	maxConcurrentLookups = 32
)

// lookupKey identifies a ListEntries call, or with count 0 a FindEntry call made when from was the newest sequence number.
type lookupKey struct {
	timelineID uint64
	epoch      uint64
	channel    string
	from       uint64
	count      int
	offset     time.Duration
}

func newLookupCache() *cache.Cache[lookupKey, []*media.Entry] {
	return cache.New[lookupKey](cache.Options[[]*media.Entry]{
		Capacity: lookupCacheCapacity,
		GetSize:  func(entries []*media.Entry) int64 { return int64(len(entries)) + 1 },
		Lifetime: lookupLifetime,
	})
}

// GetEntry returns the entry of channel at sequence, and waits for it if it is
// not saved yet. The definite errors are media.ErrExpired and media.ErrUnknownChannel.
func (r *Relay) GetEntry(ctx context.Context, channel string, sequence uint64) (*media.Entry, error) {
	if sequence == 0 {
		return nil, media.ErrExpired
	}
	for {
		changed := r.window.WatchChannel(channel)
		from, count := sequence, 1
		if recent := r.ListRecent(channel); recent != nil && sequence < recent[0].Sequence {
			from, count = sequence-(sequence-1)%pageLength, pageLength
		}
		entries, err := r.ListEntries(ctx, channel, from, count)
		if err != nil {
			return nil, err
		}
		if found := feed.ClipEntries(entries, sequence, 1); len(found) > 0 {
			return found[0], nil
		}
		if len(entries) > 0 && sequence < entries[0].Sequence {
			return nil, media.ErrExpired
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// ListEntries implements feed.Source. count is limited to feed.MaxListCount.
// The caller must not modify the result. Only a range that begins before ListRecent, as from 0 does, omits expired entries.
func (r *Relay) ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	count = min(count, feed.MaxListCount)
	if count <= 0 || from > feed.MaxSequence {
		return nil, nil
	}
	var requiredSequence uint64
	if recent := r.ListRecent(channel); recent != nil {
		if from >= recent[0].Sequence {
			return feed.ClipEntries(recent, from, count), nil
		}
		count = int(min(uint64(count), recent[len(recent)-1].Sequence+1-from))
		requiredSequence = from + uint64(count) - 1
	}
	key := lookupKey{channel: channel, from: from, count: count}
	return r.lookUpEntries(ctx, key, func(ctx context.Context, upstream *upstream, _ func()) ([]*media.Entry, error) {
		listEntries := upstream.client.ListEntries
		if r.GetStatus().IsStale(time.Now()) {
			// No quorum can confirm a gap. With the Window's revisions, the answer is as current as ListRecent.
			listEntries = upstream.client.ListUnconfirmedEntries
		}
		entries, err := listEntries(ctx, channel, from, count)
		if err == nil && getLastSequence(entries) < requiredSequence {
			// The upstream is behind this node, so its short answer is no evidence of absence.
			return nil, feed.ErrUnavailable
		}
		return entries, err
	})
}

// FindEntry implements feed.Source. A negative offset selects the newest entry.
func (r *Relay) FindEntry(ctx context.Context, channel string, offset time.Duration) (*media.Entry, error) {
	offset = max(offset, 0)
	recent := r.ListRecent(channel)
	if recent != nil {
		if entry := feed.SearchEntries(recent, offset); entry != nil {
			return entry, nil
		}
	}
	key := lookupKey{channel: channel, from: getLastSequence(recent), offset: offset}
	entries, err := r.lookUpEntries(ctx, key, func(ctx context.Context, upstream *upstream, _ func()) ([]*media.Entry, error) {
		entry, err := upstream.client.FindEntry(ctx, channel, offset)
		return []*media.Entry{entry}, err
	})
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// lookUpEntries asks the upstreams. A relay may always be behind, so it never
// derives a definite error from its own Window: each one comes from the origin.
func (r *Relay) lookUpEntries(ctx context.Context, key lookupKey, attempt attemptFunc[[]*media.Entry]) ([]*media.Entry, error) {
	if media.ValidateChannelName(key.channel) != nil {
		return nil, media.ErrUnknownChannel
	}
	key.timelineID, key.epoch = r.GetStatus().TimelineID, r.GetRevisions(key.channel).Epoch
	entries, err := r.lookups.Get(ctx, key, func() ([]*media.Entry, error) {
		if err := r.lookupLimiter.AcquireSlot(r.lifetime, 0); err != nil {
			return nil, err
		}
		defer r.lookupLimiter.ReleaseSlot(0)
		return runHedged(r.lifetime, r.orderUpstreams(ComputeSegmentKey(key.channel, 0)), lookupPolicy, r.hedgeBudget, attempt)
	})
	if errors.Is(err, media.ErrUnknownChannel) {
		if recent := r.ListRecent(key.channel); recent != nil && time.Since(r.GetSavedTime(recent[0])) < 2*lookupPolicy.timeout {
			// The shared lookup may have been answered just before the channel's first entry was saved.
			return nil, feed.ErrUnavailable
		}
	}
	if err != nil {
		return nil, err
	}
	return r.GetRevisions(key.channel).UpdateEntries(entries), nil
}

// GetRevisions returns what keeps a cached entry of channel current. It does not block.
func (r *Relay) GetRevisions(channel string) feed.Revisions { return r.window.GetRevisions(channel) }

func getLastSequence(entries []*media.Entry) uint64 {
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].Sequence
}
