package config

import "github.com/bolero-sports/spillway/internal/config/strictyaml"

// ShieldSettings is the `shield` section, which applies to every shield node.
type ShieldSettings struct {
	// Cache holds the segments that the region's edges fetch.
	Cache CacheSettings `yaml:"cache"`
	// PrefetchLowestRendition fetches the lowest rendition of every channel into the region before
	// any edge asks, so that the first viewer of a channel does not wait for the origin.
	PrefetchLowestRendition bool `yaml:"prefetch_lowest_rendition"`
}

func newDefaultShieldSettings() ShieldSettings {
	return ShieldSettings{Cache: newDefaultShieldCacheSettings(), PrefetchLowestRendition: true}
}

func (s *ShieldSettings) validate() error { return strictyaml.Prefix("cache", s.Cache.validate()) }
