package config

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// minCacheSize holds the largest segment that the origin accepts.
const minCacheSize = 16 * units.MiB

// CacheSettings is the `cache` section of shields and of edges. A change needs a restart.
type CacheSettings struct {
	// LiveSize bounds the memory for live segments.
	LiveSize units.Size `yaml:"live_size"`
	// LiveLifetime is how long a live segment is kept after its fetch.
	LiveLifetime time.Duration `yaml:"live_lifetime"`
	// ReplaySize bounds the memory for replayed segments, which never evict live ones.
	ReplaySize units.Size `yaml:"replay_size"`
	// ReplayLifetime is how long a replayed segment is kept after its fetch.
	ReplayLifetime time.Duration `yaml:"replay_lifetime"`
	// MaxReplayFetches bounds concurrent upstream fetches for replay; a full link lowers that bound. Further ones wait up to 1 s and are then refused.
	MaxReplayFetches int `yaml:"max_replay_fetches"`
	// MergeMisses makes concurrent misses of one segment share one fetch. Set it to false only to measure a stampede.
	MergeMisses bool `yaml:"merge_misses"`
}

// newDefaultEdgeCacheSettings keeps live segments for the 3 segments that a viewer may trail. An older one costs a fetch within the region.
func newDefaultEdgeCacheSettings() CacheSettings {
	return CacheSettings{
		LiveSize: 512 * units.MiB, LiveLifetime: 6 * time.Second,
		ReplaySize: 256 * units.MiB, ReplayLifetime: 30 * time.Second,
		MaxReplayFetches: 16, MergeMisses: true,
	}
}

// newDefaultShieldCacheSettings keeps live segments for as long as a playlist can list them, because a miss costs an origin fetch.
func newDefaultShieldCacheSettings() CacheSettings {
	return CacheSettings{
		LiveSize: units.GiB, LiveLifetime: 40 * time.Second,
		ReplaySize: units.GiB, ReplayLifetime: 5 * time.Minute,
		MaxReplayFetches: 32, MergeMisses: true,
	}
}

// SplitSizes returns the settings for each of the two forms in which an edge caches a segment: as fetched, and
// as encrypted datagrams. Each has half of a size, but room for the largest segment.
func (s CacheSettings) SplitSizes() CacheSettings {
	split := func(size units.Size) units.Size { return max(size/2, min(size, minCacheSize)) }
	s.LiveSize, s.ReplaySize = split(s.LiveSize), split(s.ReplaySize)
	return s
}

func (s *CacheSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(s.LiveSize >= minCacheSize, "live_size", "at least "+minCacheSize.String(), s.LiveSize),
		strictyaml.Require(s.LiveLifetime > 0, "live_lifetime", "positive", s.LiveLifetime),
		strictyaml.Require(s.ReplaySize >= minCacheSize, "replay_size", "at least "+minCacheSize.String(), s.ReplaySize),
		strictyaml.Require(s.ReplayLifetime > 0, "replay_lifetime", "positive", s.ReplayLifetime),
		strictyaml.Require(s.MaxReplayFetches > 0, "max_replay_fetches", "positive", s.MaxReplayFetches),
	)
}
