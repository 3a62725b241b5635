package config

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// SessionLogSettings controls the log lines that an edge writes during a session and at its end.
type SessionLogSettings struct {
	// Sample is the share of token subjects whose sessions are logged. All edges choose the same subjects.
	Sample units.Percentage `yaml:"sample"`
	// Interval is the time between two records of a session, and so what a crash can lose. 0 leaves only the last.
	Interval time.Duration `yaml:"interval"`
	// IPv4PrefixLength and IPv6PrefixLength are how many leading bits of a viewer's address are logged.
	IPv4PrefixLength int `yaml:"ipv4_prefix_length"`
	IPv6PrefixLength int `yaml:"ipv6_prefix_length"`
}

func newDefaultSessionLogSettings() SessionLogSettings {
	return SessionLogSettings{Sample: 1, Interval: time.Minute, IPv4PrefixLength: 24, IPv6PrefixLength: 48}
}

func (s *SessionLogSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(s.Sample >= 0 && s.Sample <= 1, "sample", "from 0% to 100%", s.Sample),
		strictyaml.Require(s.Interval == 0 || s.Interval >= time.Second, "interval", "0s or at least 1s", s.Interval),
		strictyaml.Require(s.IPv4PrefixLength >= 0 && s.IPv4PrefixLength <= 32, "ipv4_prefix_length", "from 0 to 32", s.IPv4PrefixLength),
		strictyaml.Require(s.IPv6PrefixLength >= 0 && s.IPv6PrefixLength <= 128, "ipv6_prefix_length", "from 0 to 128", s.IPv6PrefixLength),
	)
}
