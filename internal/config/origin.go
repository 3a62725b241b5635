package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// minRetention is the resolution of the clock that expires segments.
	minRetention = time.Second
	// maxChannelRetentionCount bounds a clock step of the origin's log, which has them all.
	maxChannelRetentionCount = 256
	// minOriginFreeSpace leaves room for one rewrite of the log.
	minOriginFreeSpace = 16 * units.MiB
)

// OriginSettings is the `origin` section, which applies to every origin node from its next start.
type OriginSettings struct {
	// Retention is the replay window: a saved segment is kept for at least this long.
	Retention time.Duration `yaml:"retention"`
	// ChannelRetention replaces Retention for some channels. Read it with GetRetention.
	ChannelRetention map[string]time.Duration `yaml:"channel_retention,omitempty"`
	// MinFreeSpace is the free disk space below which a replica refuses uploads. Below half of it,
	// the replica also stops copying segments, so that its log and the expiry of old segments continue.
	MinFreeSpace units.Size `yaml:"min_free_space"`
	// ScrubInterval is the pause between two verifications of all of a replica's segment files.
	ScrubInterval time.Duration `yaml:"scrub_interval"`
}

func newDefaultOriginSettings() OriginSettings {
	return OriginSettings{Retention: 2 * time.Hour, MinFreeSpace: 512 * units.MiB, ScrubInterval: 10 * time.Minute}
}

// GetRetention returns the replay window of channel.
func (s *OriginSettings) GetRetention(channel string) time.Duration {
	return media.FindRetention(s.ChannelRetention, channel, s.Retention)
}

func (s *OriginSettings) validate() error {
	err := strictyaml.Require(len(s.ChannelRetention) <= maxChannelRetentionCount, "channel_retention", fmt.Sprintf("at most %d channels", maxChannelRetentionCount), len(s.ChannelRetention))
	channels := uniqueValues{}
	for _, channel := range slices.Sorted(maps.Keys(s.ChannelRetention)) {
		key, retention := "channel_retention."+channel, s.ChannelRetention[channel]
		err = cmp.Or(err, strictyaml.Prefix(key, media.ValidatePublishedChannelName(channel)), channels.addValue(key, strings.ToLower(channel)),
			strictyaml.Require(retention >= minRetention, key, "at least 1s", retention))
	}
	return cmp.Or(err,
		strictyaml.Require(s.Retention >= minRetention, "retention", "at least 1s", s.Retention),
		strictyaml.Require(s.MinFreeSpace >= minOriginFreeSpace, "min_free_space", "at least 16MiB", s.MinFreeSpace),
		strictyaml.Require(s.ScrubInterval > 0, "scrub_interval", "positive", s.ScrubInterval),
	)
}
