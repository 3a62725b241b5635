package edge

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// fetchTimeout ends a load that the relay could not finish with any shield.
	fetchTimeout = 10 * time.Second
	// maxOlderEntryCount bounds the entries kept for replay.
	maxOlderEntryCount = 8192
	// maxTagBatchCount bounds the cached results of GetTagBatch.
	maxTagBatchCount = 1024
	// tagFetchEntryCount is the length and the alignment of the lists that GetTagBatch fetches, so that the relay caches them for all viewers.
	tagFetchEntryCount = feed.MaxListCount / 8
	// liveSegmentCount is how many of a channel's newest segments a live viewer can ask for.
	liveSegmentCount = media.MaxLiveLagSegments + 1
)

var errTimelineStale = errors.New("timeline is not confirmed by the origin")

// catalog implements delivery.Catalog on a relay. It encrypts each segment once, for all viewers.
type catalog struct {
	relay   *relay.Relay
	shared  *delivery.Shared
	workers []*worker
	// Live and replay have separate caches, so that replay evicts nothing live. A nil value is an expired one.
	liveEncodings, replayEncodings *cache.Cache[encodingKey, *fec.Encoded]
	olderEntries                   *cache.Cache[segmentKey, *media.Entry]
	tagBatches                     *cache.Cache[segmentKey, *wire.TagList]
	fetches                        sync.WaitGroup

	mutex sync.Mutex
	// channels is bounded by the origin's limit on channel names.
	channels map[string]*catalogChannel
}

// encodingKey names the entry too, because another entry can have the same bytes as one that has expired.
type encodingKey struct {
	bundle.Key
	channel  string
	sequence uint64
}

func newEncodingKey(entry *media.Entry, rendition int, tracks string) encodingKey {
	return encodingKey{bundle.NewKey(entry, rendition, tracks), entry.Channel, entry.Sequence}
}

// segmentKey identifies a search by one of sequence, position and programTime, which is in Unix milliseconds.
type segmentKey struct {
	timelineID, epoch uint64
	channel           string
	sequence          uint64
	position          time.Duration
	programTime       int64
	// newestSequence and discontinuity describe the live point as far as the result for programTime depends on it.
	newestSequence uint64
	discontinuity  uint32
	isByTime       bool
}

// catalogChannel implements delivery.Channel.
type catalogChannel struct {
	*catalog
	name   string
	recent atomic.Pointer[[]*delivery.Segment]

	demandMutex sync.Mutex
	demands     map[demandKey]demand
}

type demandKey struct {
	rendition int
	contents  bundle.Contents
}

// demand is the newest live sequence number that a viewer asked for, with that viewer's selection of tracks.
type demand struct {
	sequence uint64
	tracks   string
}

func newCatalog(source *relay.Relay, settings config.CacheSettings, shared *delivery.Shared, workers []*worker) *catalog {
	getEncodingSize := func(encoding *fec.Encoded) int64 {
		if !hasBytes(encoding) {
			return fec.MaxSymbolSize
		}
		return int64(encoding.GetLayout().GetSourceLength())
	}
	c := &catalog{
		relay: source, shared: shared, workers: workers, channels: map[string]*catalogChannel{},
		liveEncodings: cache.New[encodingKey](cache.Options[*fec.Encoded]{
			Capacity: int64(settings.LiveSize), Lifetime: settings.LiveLifetime, GetSize: getEncodingSize, IsAbsence: isLost,
		}),
		replayEncodings: cache.New[encodingKey](cache.Options[*fec.Encoded]{
			Capacity: int64(settings.ReplaySize), Lifetime: settings.ReplayLifetime, GetSize: getEncodingSize, IsAbsence: isLost,
		}),
		olderEntries: cache.New[segmentKey](cache.Options[*media.Entry]{
			Capacity: maxOlderEntryCount, Lifetime: settings.ReplayLifetime, GetSize: func(*media.Entry) int64 { return 1 },
		}),
		tagBatches: cache.New[segmentKey](cache.Options[*wire.TagList]{
			Capacity: maxTagBatchCount, Lifetime: settings.LiveLifetime, GetSize: func(*wire.TagList) int64 { return 1 },
		}),
	}
	source.Subscribe(c.handleEntry)
	return c
}

// GetChannel implements delivery.Catalog.
func (c *catalog) GetChannel(name string) (delivery.Channel, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if channel := c.channels[name]; channel != nil {
		return channel, nil
	}
	channel := &catalogChannel{catalog: c, name: name, demands: map[demandKey]demand{}}
	if !channel.refreshEntries() {
		if c.relay.GetStatus().IsStale(time.Now()) {
			return nil, errTimelineStale
		}
		return nil, media.ErrUnknownChannel
	}
	c.channels[name] = channel
	return channel, nil
}

func (c *catalog) handleEntry(entry *media.Entry) {
	c.mutex.Lock()
	channel := c.channels[entry.Channel]
	isRefreshed := channel != nil && channel.refreshEntries()
	c.mutex.Unlock()
	if isRefreshed {
		channel.prefetchRenditions()
		postCall(c.workers, func(engine *delivery.Engine, now time.Duration) { engine.HandleEntry(now, entry.Channel) })
	}
}

func (c *catalog) clearChannels() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.channels)
}

func (c *catalog) removeExpired() {
	c.liveEncodings.RemoveExpired()
	c.replayEncodings.RemoveExpired()
	c.olderEntries.RemoveExpired()
	c.tagBatches.RemoveExpired()
}

func (c *catalog) waitForFetches() { c.fetches.Wait() }

// refreshEntries copies the relay's recent entries, and returns false if there are none. The caller holds the mutex.
func (c *catalogChannel) refreshEntries() bool {
	entries := c.relay.ListRecent(c.name)
	if len(entries) == 0 {
		return false
	}
	known := map[*media.Entry]*delivery.Segment{}
	// previous carries the mean sizes across a backlog that replaces all recent entries.
	var previous *delivery.Segment
	if recent := c.recent.Load(); recent != nil {
		for _, segment := range *recent {
			known[segment.Entry] = segment
			if segment.Sequence < entries[0].Sequence {
				previous = segment
			}
		}
	}
	recent := make([]*delivery.Segment, len(entries))
	for index, entry := range entries {
		if recent[index] = known[entry]; recent[index] == nil {
			recent[index] = delivery.NewSegment(entry, c.relay.GetSavedTime(entry).Sub(c.shared.Epoch), c.relay.GetDueTime(entry).Sub(c.shared.Epoch), previous)
			recent[index].TimelineID = c.relay.GetStatus().TimelineID
		}
		previous = recent[index]
	}
	c.recent.Store(&recent)
	return true
}

// prefetchRenditions loads the newest segment in the renditions and with the tracks with which the one before it
// was sent, and in the lowest, which every join needs, while the channel has viewers.
func (c *catalogChannel) prefetchRenditions() {
	recent := c.ListRecent()
	newest := recent[len(recent)-1]
	c.demandMutex.Lock()
	maps.DeleteFunc(c.demands, func(_ demandKey, last demand) bool { return last.sequence+feed.WindowLength < newest.Sequence })
	demands := maps.Clone(c.demands)
	c.demandMutex.Unlock()
	for key, last := range demands {
		lowest := bundle.SelectRenditions(newest.Entry, last.tracks, false).GetLowest()
		for rendition := range newest.Renditions {
			if (rendition == key.rendition && last.sequence+1 >= newest.Sequence || rendition == lowest) && !newest.Renditions[rendition].IsGap() {
				_, _ = c.loadEncoding(newest, rendition, last.tracks, relay.Live)
			}
		}
	}
}

// ListRecent implements delivery.Channel.
func (c *catalogChannel) ListRecent() []*delivery.Segment { return *c.recent.Load() }

// GetOlder implements delivery.Channel.
func (c *catalogChannel) GetOlder(sequence uint64) (*delivery.Segment, error) {
	return c.findOlder(segmentKey{sequence: sequence}, func(ctx context.Context) (*media.Entry, error) {
		return c.relay.GetEntry(ctx, c.name, sequence)
	})
}

// GetTagBatch implements delivery.Channel.
func (c *catalogChannel) GetTagBatch(first uint64) *wire.TagList {
	key := segmentKey{timelineID: c.relay.GetStatus().TimelineID, channel: c.name, sequence: first}
	tags, _ := getOrFetch(c.catalog, c.tagBatches, key, func(ctx context.Context) (*wire.TagList, error) {
		from := (max(first, 1)-1)/tagFetchEntryCount*tagFetchEntryCount + 1
		last := min(from+tagFetchEntryCount, c.ListRecent()[0].Sequence) - 1
		entries, err := c.relay.ListEntries(ctx, c.name, from, tagFetchEntryCount)
		if err != nil && !feed.IsDefinite(err) {
			return nil, err
		}
		return new(delivery.BuildTagBatch(entries, first, last)), nil
	})
	return tags
}

// FindAt implements delivery.Channel.
func (c *catalogChannel) FindAt(programTime time.Time) (*delivery.Segment, error) {
	recent := c.ListRecent()
	newest := recent[len(recent)-1]
	key := segmentKey{isByTime: true, programTime: programTime.UnixMilli(), discontinuity: newest.Discontinuity}
	if !programTime.Before(newest.GetProgramTime()) {
		key.newestSequence = newest.Sequence
	}
	return c.findOlder(key, func(ctx context.Context) (*media.Entry, error) {
		return c.relay.FindEntryAt(ctx, c.name, programTime)
	})
}

// FindByPosition implements delivery.Channel.
func (c *catalogChannel) FindByPosition(position time.Duration) (*delivery.Segment, error) {
	return c.findOlder(segmentKey{position: position}, func(ctx context.Context) (*media.Entry, error) {
		entry, err := c.relay.FindEntryByPosition(ctx, c.name, position)
		if err == nil && position < entry.Start {
			return nil, media.ErrExpired
		}
		return entry, err
	})
}

func (c *catalogChannel) findOlder(key segmentKey, findEntry func(context.Context) (*media.Entry, error)) (*delivery.Segment, error) {
	revisions := c.relay.GetRevisions(c.name)
	key.timelineID, key.epoch, key.channel = c.relay.GetStatus().TimelineID, revisions.Epoch, c.name
	entry, err := getOrFetch(c.catalog, c.olderEntries, key, findEntry)
	if entry == nil {
		return nil, err
	}
	savedTime := entry.SavedAt.Sub(c.shared.Epoch)
	segment := delivery.NewSegment(revisions.GetLatest(entry), savedTime, savedTime, nil)
	segment.TimelineID = key.timelineID
	return segment, nil
}

// GetEncoding implements delivery.Channel.
func (c *catalogChannel) GetEncoding(segment *delivery.Segment, rendition int, tracks string) (*fec.Encoded, error) {
	isLive, key := c.isLive(segment), newEncodingKey(segment.Entry, rendition, tracks)
	if isLive {
		c.demandMutex.Lock()
		if asked := (demandKey{rendition, key.Contents}); c.demands[asked].sequence < segment.Sequence {
			c.demands[asked] = demand{segment.Sequence, tracks}
		}
		c.demandMutex.Unlock()
	}
	if encoding, _ := c.liveEncodings.Peek(key); hasBytes(encoding) {
		return encoding, nil
	}
	if isLive {
		return c.loadEncoding(segment, rendition, tracks, relay.Live)
	}
	return c.loadEncoding(segment, rendition, tracks, relay.Replay)
}

// HasEncoding implements delivery.Channel.
func (c *catalogChannel) HasEncoding(segment *delivery.Segment, rendition int, tracks string) bool {
	key := newEncodingKey(segment.Entry, rendition, tracks)
	live, _ := c.liveEncodings.Peek(key)
	replay, _ := c.replayEncodings.Peek(key)
	return hasBytes(live) || hasBytes(replay)
}

// CanFetchInTime implements delivery.Channel.
func (c *catalogChannel) CanFetchInTime(segment *delivery.Segment, rendition int, tracks string) bool {
	return c.isLive(segment) || float64(segment.Renditions[rendition].Bitrate) <= c.relay.GetMaxReplayBitrate(time.Now()) || c.HasEncoding(segment, rendition, tracks)
}

func (c *catalogChannel) isLive(segment *delivery.Segment) bool {
	recent := c.ListRecent()
	return segment.Sequence+liveSegmentCount > recent[len(recent)-1].Sequence
}

// lostEncoding stands in a cache for a segment that the origin has lost, or that is too long to send. nil stands for an expired one.
var lostEncoding = new(fec.Encoded)

func isLost(encoding *fec.Encoded) bool { return encoding == lostEncoding }

func hasBytes(encoding *fec.Encoded) bool { return encoding != nil && encoding != lostEncoding }

func (c *catalog) loadEncoding(segment *delivery.Segment, rendition int, tracks string, priority feed.Priority) (*fec.Encoded, error) {
	encodings := c.liveEncodings
	if priority == relay.Replay {
		encodings = c.replayEncodings
	}
	encoding, err := getOrFetch(c, encodings, newEncodingKey(segment.Entry, rendition, tracks), func(ctx context.Context) (*fec.Encoded, error) {
		plaintext, digest, err := bundle.Build(segment.Entry, rendition, tracks, func(index int) ([]byte, error) {
			return c.relay.GetSegment(ctx, segment.Entry, index, priority)
		})
		if errors.Is(err, media.ErrLost) || len(plaintext) > media.MaxBundleLength {
			return lostEncoding, nil
		}
		if err != nil {
			return nil, err
		}
		layout := fec.NewLayout(len(plaintext))
		buffer, owner := udp.AllocatePages(layout.GetEncodedLength(), layout.GetSourceLength())
		return fec.EncodeInto(buffer, owner, plaintext, c.shared.Tickets.Load().DeriveSegmentKey(digest)), nil
	})
	if encoding == lostEncoding {
		return nil, media.ErrLost
	}
	return encoding, err
}

// getOrFetch returns the cached value of key, or starts one fetch and returns nil.
// A successful fetch wakes the workers; after a failed one their sessions ask again.
func getOrFetch[K comparable, V any](c *catalog, values *cache.Cache[K, *V], key K, fetch func(context.Context) (*V, error)) (*V, error) {
	value, isCached := values.Peek(key)
	if isCached && value == nil {
		return nil, media.ErrExpired
	}
	if isCached || values.Contains(key) {
		return value, nil
	}
	load := func() (*V, error) {
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		value, err := fetch(ctx)
		// The origin forgets a channel only after all of its entries have expired.
		if feed.IsDefinite(err) {
			err = nil
		}
		return value, err
	}
	// A cancelled caller only registers the load, so that the next session finds it under way.
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	_, _ = values.Get(cancelled, key, load)
	c.fetches.Go(func() {
		if _, err := values.Get(context.Background(), key, load); err == nil {
			postCall(c.workers, (*delivery.Engine).HandleFetch)
		}
	})
	return nil, nil
}
