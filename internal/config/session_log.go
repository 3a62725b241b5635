package config

import (
	"cmp"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// SessionLogSettings controls the log line that an edge writes when a session ends.
type SessionLogSettings struct {
	// Sample is the share of token subjects whose sessions are logged. All edges choose the same subjects.
	Sample units.Percentage `yaml:"sample"`
	// IPv4PrefixLength and IPv6PrefixLength are how many leading bits of a viewer's address are logged.
	IPv4PrefixLength int `yaml:"ipv4_prefix_length"`
	IPv6PrefixLength int `yaml:"ipv6_prefix_length"`
}

func newDefaultSessionLogSettings() SessionLogSettings {
	return SessionLogSettings{Sample: 1, IPv4PrefixLength: 24, IPv6PrefixLength: 48}
}

func (s *SessionLogSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(s.Sample >= 0 && s.Sample <= 1, "sample", "from 0% to 100%", s.Sample),
		strictyaml.Require(s.IPv4PrefixLength >= 0 && s.IPv4PrefixLength <= 32, "ipv4_prefix_length", "from 0 to 32", s.IPv4PrefixLength),
		strictyaml.Require(s.IPv6PrefixLength >= 0 && s.IPv6PrefixLength <= 128, "ipv6_prefix_length", "from 0 to 128", s.IPv6PrefixLength),
	)
}
