package config

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

const (
	// minRetention is the resolution of the clock that expires segments.
	minRetention = time.Second
	// minOriginFreeSpace leaves room for one rewrite of the log.
	minOriginFreeSpace = 16 * units.MiB
)

// OriginSettings is the `origin` section, which applies to every origin node from its next start.
type OriginSettings struct {
	// Retention is the replay window: a saved segment is kept for at least this long.
	Retention time.Duration `yaml:"retention"`
	// MinFreeSpace is the free disk space below which a replica refuses uploads. Below half of it,
	// the replica also stops copying segments, so that its log and the expiry of old segments continue.
	MinFreeSpace units.Size `yaml:"min_free_space"`
	// ScrubInterval is the pause between two verifications of all of a replica's segment files.
	ScrubInterval time.Duration `yaml:"scrub_interval"`
}

func newDefaultOriginSettings() OriginSettings {
	return OriginSettings{Retention: 2 * time.Hour, MinFreeSpace: 512 * units.MiB, ScrubInterval: 10 * time.Minute}
}

func (s *OriginSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(s.Retention >= minRetention, "retention", "at least 1s", s.Retention),
		strictyaml.Require(s.MinFreeSpace >= minOriginFreeSpace, "min_free_space", "at least 16MiB", s.MinFreeSpace),
		strictyaml.Require(s.ScrubInterval > 0, "scrub_interval", "positive", s.ScrubInterval),
	)
}
