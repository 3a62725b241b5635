package steering

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/steering/firstpart"
)

const (
	// A node holds the first parts of at most maxStartChannelCount channels, each until startChannelLifetime after its last join.
	maxStartChannelCount = 256
	startChannelLifetime = 10 * time.Minute
	// startSegmentCount is the number of newest entries among which a viewer starts.
	startSegmentCount = 3
	// maxStartEncodingCount bounds the selections of tracks that are encoded for one entry.
	maxStartEncodingCount = 64
	// firstPartFetchTimeout is about the time after which a new segment is old enough to start with.
	firstPartFetchTimeout = 2 * time.Second
)

// startCatalog holds the newest segments of each video codec's lowest rendition, of the channels that viewers join, with all their tracks.
type startCatalog struct {
	// ctx ends the fetches.
	ctx    context.Context
	server *server

	mutex    sync.Mutex
	channels map[string]*startChannel
}

type startChannel struct {
	joinTime time.Time
	entries  []*startEntry
}

// startEntry is an entry at which a viewer can start.
type startEntry struct {
	*media.Entry
	dueTime time.Duration
	// segments has the indexes of Entry.GetSegment. An element is nil until it is fetched.
	segments  [][]byte
	encodings map[bundle.Key]*fec.Encoded
	// hasSeveralCodecs is false if every viewer starts with rendition 0.
	hasSeveralCodecs bool
}

func newStartCatalog(ctx context.Context, s *server) *startCatalog {
	c := &startCatalog{ctx: ctx, server: s, channels: map[string]*startChannel{}}
	s.relay.Subscribe(func(entry *media.Entry) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if channel := c.channels[entry.Channel]; channel != nil && time.Since(channel.joinTime) < startChannelLifetime {
			c.refreshChannel(entry.Channel, channel)
		} else {
			delete(c.channels, entry.Channel)
		}
	})
	return c
}

// listSegments returns the newest segments of a channel with a selection of tracks, in ascending order. The first join of a channel starts their fetch.
func (c *startCatalog) listSegments(now time.Time, name, selection string) []firstpart.Segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	channel := c.channels[name]
	if channel == nil {
		if len(c.server.relay.ListRecent(name)) == 0 || !c.makeRoom(now) {
			return nil
		}
		channel = new(startChannel)
		c.channels[name] = channel
		c.refreshChannel(name, channel)
	}
	channel.joinTime = now
	segments := make([]firstpart.Segment, len(channel.entries))
	for index, entry := range channel.entries {
		lowest := 0
		if entry.hasSeveralCodecs {
			lowest = bundle.SelectRenditions(entry.Entry, selection, false).GetLowest()
		}
		segments[index] = firstpart.Segment{Entry: entry.Entry, RenditionIndex: lowest, DueTime: entry.dueTime, Encoded: c.getEncoding(entry, lowest, selection)}
	}
	return segments
}

// getEncoding returns nil if a selected segment is not fetched. The caller holds the mutex.
func (c *startCatalog) getEncoding(entry *startEntry, renditionIndex int, selection string) *fec.Encoded {
	key := bundle.NewKey(entry.Entry, renditionIndex, selection)
	if entry.encodings[key] == nil && entry.segments[renditionIndex] != nil && len(entry.encodings) < maxStartEncodingCount {
		if data, digest, err := bundle.Build(entry.Entry, renditionIndex, selection, func(index int) ([]byte, error) { return entry.segments[index], nil }); err == nil {
			entry.encodings[key] = fec.Encode(data, c.server.getKeys().ticketCipher.DeriveSegmentKey(digest))
		}
	}
	return entry.encodings[key]
}

// makeRoom removes the channels that have ended, if the catalog is full, and reports whether another fits.
func (c *startCatalog) makeRoom(now time.Time) bool {
	if len(c.channels) >= maxStartChannelCount {
		maps.DeleteFunc(c.channels, func(_ string, channel *startChannel) bool { return now.Sub(channel.joinTime) >= startChannelLifetime })
	}
	return len(c.channels) < maxStartChannelCount
}

// refreshChannel follows the timeline, and fetches the segments that are new. The caller holds the mutex.
func (c *startCatalog) refreshChannel(name string, channel *startChannel) {
	entries, known := c.server.relay.ListRecent(name), channel.entries
	channel.entries = nil
	for _, entry := range entries[max(0, len(entries)-startSegmentCount):] {
		if index := slices.IndexFunc(known, func(other *startEntry) bool { return other.Entry == entry }); index >= 0 {
			channel.entries = append(channel.entries, known[index])
			continue
		}
		added := &startEntry{entry, c.server.relay.GetDueTime(entry).Sub(c.server.startTime), make([][]byte, entry.CountSegments()), map[bundle.Key]*fec.Encoded{}, false}
		channel.entries = append(channel.entries, added)
		baseRenditions := bundle.SelectRenditions(entry, "", false)
		added.hasSeveralCodecs = bits.OnesCount16(uint16(baseRenditions)) < len(entry.Renditions)
		for index := range added.segments {
			isNeeded := index >= len(entry.Renditions) && firstpart.CanSend(entry, 0)
			if index < len(entry.Renditions) && (media.FindLowestOfCodec(entry.Renditions, index) == index || index == baseRenditions.GetLowest()) {
				isNeeded = firstpart.CanSend(entry, index)
			}
			if isNeeded && !entry.GetSegment(index).IsGap() {
				go c.fetchSegment(added, index)
			}
		}
	}
}

func (c *startCatalog) fetchSegment(entry *startEntry, index int) {
	ctx, cancel := context.WithTimeout(c.ctx, firstPartFetchTimeout)
	defer cancel()
	data, err := c.server.relay.GetSegment(ctx, entry.Entry, index, relay.Live)
	if err != nil {
		return // Viewers that would start with this segment get a ticket alone.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.segments[index] = data
}
