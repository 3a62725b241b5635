package hlsformat

import (
	"sync"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxCachedVersionCount exceeds the playlists that the viewers of one channel need at once.
const maxCachedChannelCount, maxCachedVersionCount = 4096, 256

// PlaylistVersion distinguishes the media playlists that end with the same entry.
type PlaylistVersion struct {
	Stream      Stream
	Kind        PlaylistKind
	Substitutes string
	// FirstEntry has the InlineSegment, if there is one.
	FirstEntry     *media.Entry
	DefersGaps     bool
	defersFirstGap bool
	repeatsInit    bool
	omitsEnds      bool
	omitsDates     bool
	hasEnded       bool
	hasVersions    bool
	sequenceOffset uint64
	// An entry's revision only increases, so these identify the listed entries.
	firstSequence, lastSequence, revisionSum uint64
}

// ComputeVersion returns the version of p, without a FirstEntry.
func (p *MediaPlaylist) ComputeVersion() PlaylistVersion {
	version := PlaylistVersion{
		Stream: p.Stream, Kind: p.Kind, Substitutes: string(p.Substitutes), DefersGaps: p.DefersGaps, defersFirstGap: p.DefersFirstGap, omitsEnds: p.OmitsEnds, hasEnded: p.hasEnded,
		repeatsInit: p.RepeatsInit, omitsDates: p.OmitsDates, sequenceOffset: p.sequenceOffset, firstSequence: p.Entries[0].Sequence, lastSequence: p.Entries[len(p.Entries)-1].Sequence,
	}
	version.hasVersions = p.HasSegmentVersions
	for _, entry := range p.Entries {
		version.revisionSum += uint64(entry.Revision)
	}
	return version
}

// Cache holds a value for each PlaylistVersion, until its channel has another newest entry.
// The zero value is empty. It is safe for concurrent use.
type Cache[Value any] struct {
	mutex    sync.Mutex
	channels map[string]cachedChannel[Value]
}

type cachedChannel[Value any] struct {
	newest *media.Entry
	slots  map[PlaylistVersion]*cacheSlot[Value]
}

type cacheSlot[Value any] struct {
	mutex sync.Mutex
	value *Value
}

// GetValue calls computeValue unless it has succeeded for newest and version. Concurrent calls for one version wait for the first.
func (c *Cache[Value]) GetValue(newest *media.Entry, version PlaylistVersion, computeValue func() (Value, error)) (Value, error) {
	slot := c.getSlot(newest, version)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.value == nil {
		value, err := computeValue()
		if err != nil {
			return value, err
		}
		slot.value = &value
	}
	return *slot.value, nil
}

func (c *Cache[Value]) getSlot(newest *media.Entry, version PlaylistVersion) *cacheSlot[Value] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channels == nil || len(c.channels) > maxCachedChannelCount {
		c.channels = map[string]cachedChannel[Value]{}
	}
	channel := c.channels[newest.Channel]
	if channel.newest != newest || len(channel.slots) > maxCachedVersionCount {
		channel = cachedChannel[Value]{newest, map[PlaylistVersion]*cacheSlot[Value]{}}
		c.channels[newest.Channel] = channel
	}
	if channel.slots[version] == nil {
		channel.slots[version] = &cacheSlot[Value]{}
	}
	return channel.slots[version]
}
