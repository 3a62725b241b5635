package hlsformat

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// maxCachedVersionCount exceeds the playlists that the viewers of one channel need at once.
const maxCachedChannelCount, maxCachedVersionCount = 4096, 256

// PlaylistVersion distinguishes the media playlists that end with the same entry.
type PlaylistVersion struct {
	presentation.Version
	Track       presentation.Track
	Kind        PlaylistKind
	Options     Options
	Substitutes string
	Backlog     presentation.Backlog
	// RewindDuration is that of a RewindPlaylist, whose Version is that of the live window.
	RewindDuration time.Duration
	// FirstEntry has the InlineSegment, if there is one. It is the first of a RewindPlaylist that no longer grows.
	FirstEntry *media.Entry
}

// ComputeVersion returns the version of p, without a FirstEntry.
func (p *MediaPlaylist) ComputeVersion() PlaylistVersion {
	return PlaylistVersion{Version: p.Presentation.ComputeVersion(), Track: p.Track, Kind: p.Kind, Options: p.Options, Substitutes: string(p.Substitutes), Backlog: p.Backlog}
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
