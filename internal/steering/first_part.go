package steering

import (
	"context"
	"maps"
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
	// firstPartFetchTimeout is about the time after which a new segment is old enough to start with.
	firstPartFetchTimeout = 2 * time.Second
)

// startCatalog holds the newest lowest-rendition segments of the channels that viewers join.
type startCatalog struct {
	// ctx ends the fetches.
	ctx    context.Context
	server *server

	mutex    sync.Mutex
	channels map[string]*startChannel
}

type startChannel struct {
	joinTime time.Time
	// segments is replaced, never modified.
	segments []firstpart.Segment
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

// listSegments returns the newest segments of a channel in ascending order. The first join of a channel starts their fetch.
func (c *startCatalog) listSegments(now time.Time, name string) []firstpart.Segment {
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
	return channel.segments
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
	entries, known := c.server.relay.ListRecent(name), channel.segments
	var segments []firstpart.Segment
	for _, entry := range entries[max(0, len(entries)-startSegmentCount):] {
		segment := firstpart.Segment{Entry: entry, DueTime: c.server.relay.GetDueTime(entry).Sub(c.server.startTime)}
		if index := slices.IndexFunc(known, func(other firstpart.Segment) bool { return other.Entry == entry }); index >= 0 {
			segment = known[index]
		} else if firstpart.CanSend(entry) {
			go c.fetchSegment(channel, entry)
		}
		segments = append(segments, segment)
	}
	channel.segments = segments
}

func (c *startCatalog) fetchSegment(channel *startChannel, entry *media.Entry) {
	ctx, cancel := context.WithTimeout(c.ctx, firstPartFetchTimeout)
	defer cancel()
	data, digest, err := bundle.Build(entry, 0, "", func(index int) ([]byte, error) { return c.server.relay.GetSegment(ctx, entry, index, relay.Live) })
	if err != nil {
		return // Viewers that would start with this segment get a ticket alone.
	}
	encoded := fec.Encode(data, c.server.getKeys().ticketCipher.DeriveSegmentKey(digest))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	segments := slices.Clone(channel.segments)
	for index := range segments {
		if segments[index].Entry == entry {
			segments[index].Encoded = encoded
		}
	}
	channel.segments = segments
}
