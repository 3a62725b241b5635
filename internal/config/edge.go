package config

import "github.com/bolero-sports/spillway/internal/strictyaml"

// EdgeSettings is the `edge` section, which applies to every edge node.
type EdgeSettings struct {
	// Cache holds the segments that the edge's viewers receive.
	Cache CacheSettings `yaml:"cache"`
}

func newDefaultEdgeSettings() EdgeSettings { return EdgeSettings{Cache: newDefaultEdgeCacheSettings()} }

func (s *EdgeSettings) validate() error { return strictyaml.Prefix("cache", s.Cache.validate()) }
