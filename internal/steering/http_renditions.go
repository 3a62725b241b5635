package steering

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// renditionRefreshInterval is how soon a join sees a new channel or a restarted encoder's renditions.
	renditionRefreshInterval = time.Second
	// shieldTimeout covers a TLS handshake with another region.
	shieldTimeout = time.Second
	// maxShieldAttempts covers a region's three shields and one other.
	maxShieldAttempts = 4
)

// renditionCache holds each channel's renditions for multivariant playlists. Only
// joins before the first answer wait for a shield; later ones refresh it in the background.
type renditionCache struct {
	// ctx outlives the request that starts a refresh.
	ctx              context.Context
	fetchNewestEntry func(ctx context.Context, channel string) (*media.Entry, error)

	mutex    sync.Mutex
	channels map[string]*cachedRenditions
}

type cachedRenditions struct {
	renditions []media.Rendition
	// err is the last refresh's error, if none has succeeded.
	err         error
	refreshTime time.Time
	// refreshed is closed when the running refresh ends, and is nil without one.
	refreshed chan struct{}
}

func newRenditionCache(ctx context.Context, fetchNewestEntry func(context.Context, string) (*media.Entry, error)) *renditionCache {
	return &renditionCache{ctx: ctx, fetchNewestEntry: fetchNewestEntry, channels: map[string]*cachedRenditions{}}
}

func (c *renditionCache) getRenditions(ctx context.Context, channel string) ([]media.Rendition, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.findOrAddChannel(channel)
	if cached.refreshed == nil && time.Since(cached.refreshTime) > renditionRefreshInterval {
		cached.refreshed = make(chan struct{})
		go c.refreshChannel(channel, cached)
	}
	if refreshed := cached.refreshed; refreshed != nil && cached.renditions == nil {
		c.mutex.Unlock()
		select {
		case <-refreshed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	return cached.renditions, cached.err
}

// findOrAddChannel evicts an arbitrary channel when the cache is full.
func (c *renditionCache) findOrAddChannel(channel string) *cachedRenditions {
	if cached := c.channels[channel]; cached != nil {
		return cached
	}
	for name := range c.channels {
		if len(c.channels) < feed.MaxChannelCount {
			break
		}
		delete(c.channels, name)
	}
	c.channels[channel] = &cachedRenditions{err: feed.ErrUnavailable}
	return c.channels[channel]
}

func (c *renditionCache) refreshChannel(channel string, cached *cachedRenditions) {
	entry, err := c.fetchNewestEntry(c.ctx, channel)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		cached.renditions, cached.err = entry.Renditions, nil
	} else if cached.renditions == nil {
		cached.err = err
	}
	close(cached.refreshed)
	cached.refreshed, cached.refreshTime = nil, time.Now()
}

// fetchNewestEntry asks the region's shields in random order, and then those of other regions.
func (s *server) fetchNewestEntry(ctx context.Context, channel string) (*media.Entry, error) {
	var local, remote []string
	for _, region := range s.env.GetConfig().Regions {
		addresses := &remote
		if region.Name == s.env.Region {
			addresses = &local
		}
		for _, shield := range region.Shields {
			*addresses = slices.Insert(*addresses, rand.IntN(len(*addresses)+1), shield.Address)
		}
	}
	addresses := slices.Concat(local, remote)
	for _, address := range addresses[:min(len(addresses), maxShieldAttempts)] {
		attemptContext, cancel := context.WithTimeout(ctx, shieldTimeout)
		entry, err := feed.NewClient(s.env.HTTPClient, "https://"+address).FindEntry(attemptContext, channel, 0)
		cancel()
		if err == nil || feed.IsDefinite(err) {
			return entry, err
		}
	}
	return nil, feed.ErrUnavailable
}
