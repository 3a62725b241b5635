package config

import (
	"cmp"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// OverflowSettings names a CDN for the HLS viewers that the edges have no room for.
type OverflowSettings struct {
	// Address is the host and HTTPS port of the CDN, or empty without one.
	Address string `yaml:"address"`
	// Share of the HLS joins goes to the CDN even while the edges have room.
	Share units.Percentage `yaml:"share"`
}

func (s *OverflowSettings) validate() error {
	host, hasPort := splitAddress(s.Address)
	return cmp.Or(
		strictyaml.Require(s.Address == "" || hasPort && isReachableHost(host), "address", "a host and a port, such as cdn.example.com:443", s.Address),
		strictyaml.Require(s.Share >= 0 && s.Share <= 1, "share", "from 0% to 100%", s.Share),
		strictyaml.Require(s.Share == 0 || s.Address != "", "share", "0% without an address", s.Share),
	)
}
