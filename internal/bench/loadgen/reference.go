package loadgen

import (
	"bytes"
	"sync"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
)

// maxReferenceBytes bounds each of the two generations of a referenceCache.
const maxReferenceBytes = 128 << 20

// referenceCache regenerates the published segments, so that integrity is evaluated on every byte
// that the application receives, with nothing that a viewer computed. It is safe for concurrent use.
type referenceCache struct {
	plan *synthetic.Plan
	// isUnknown says that another publisher sends the channels, so that no digest can be checked.
	isUnknown bool

	mutex sync.Mutex
	// current replaces previous when it holds maxReferenceBytes.
	current, previous map[referenceKey]*referenceSegment
	currentBytes      int
}

type referenceKey struct {
	channel, rendition int
	sequence           uint64
}

type referenceSegment struct {
	once   sync.Once
	data   []byte
	digest media.Digest
}

func newReferenceCache(plan *synthetic.Plan) *referenceCache {
	return &referenceCache{plan: plan, current: make(map[referenceKey]*referenceSegment)}
}

// computeDigest returns the history.Event.Digest of data, which is the part or segment of event.
func (c *referenceCache) computeDigest(channel int, event *history.Event, data []byte) media.Digest {
	if c.isUnknown {
		return media.Digest{}
	}
	// Scaling can give several renditions one bitrate.
	for rendition, bitrate := range c.plan.Schedules[channel].Bitrates {
		if bitrate != event.Bitrate {
			continue
		}
		segment := c.getSegment(referenceKey{channel, rendition, event.Sequence})
		if len(segment.data) == event.Length && bytes.HasPrefix(segment.data[min(event.PartOffset, event.Length):], data) {
			return segment.digest
		}
	}
	return media.ComputeDigest(data)
}

// isPublishedAudio reports whether data is the whole segment of an audio track.
func (c *referenceCache) isPublishedAudio(channel, track int, sequence uint64, data []byte) bool {
	return bytes.Equal(data, c.getAudio(channel, track, sequence))
}

func (c *referenceCache) getAudio(channel, track int, sequence uint64) []byte {
	return c.getSegment(referenceKey{channel, len(c.plan.Schedules[channel].Bitrates) + track, sequence}).data
}

// findBitrate returns the bitrate of the rendition in which a segment has length, or else defaultBitrate.
func (c *referenceCache) findBitrate(channel int, sequence uint64, length int, defaultBitrate int64) int64 {
	stream := &c.plan.Schedules[channel].Stream
	for rendition, bitrate := range stream.Bitrates {
		if stream.GetLength(rendition, sequence) == length {
			return bitrate
		}
	}
	return defaultBitrate
}

func (c *referenceCache) getSegment(key referenceKey) *referenceSegment {
	stream := &c.plan.Schedules[key.channel].Stream
	c.mutex.Lock()
	segment := c.current[key]
	if segment == nil {
		if segment = c.previous[key]; segment == nil {
			segment = new(referenceSegment)
		}
		if c.currentBytes >= maxReferenceBytes {
			c.previous, c.current, c.currentBytes = c.current, make(map[referenceKey]*referenceSegment), 0
		}
		c.current[key] = segment
		c.currentBytes += stream.GetLength(key.rendition, key.sequence)
	}
	c.mutex.Unlock()
	segment.once.Do(func() {
		segment.data = stream.GenerateSegment(key.rendition, key.sequence)
		segment.digest = media.ComputeDigest(segment.data)
	})
	return segment
}
