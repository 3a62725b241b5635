package config

import (
	"cmp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

const maxCDNCount = 8

// OverflowSettings names the CDNs for the HLS viewers that the edges have no room for.
type OverflowSettings struct {
	// Address, unless empty, is short for an entry of CDNs without a name and with weight 1.
	Address string `yaml:"address"`
	CDNs    []CDN  `yaml:"cdns,omitempty"`
	// Share of the HLS joins goes to the CDNs even while the edges have room.
	Share units.Percentage `yaml:"share"`
}

// CDN is the entry of one CDN.
type CDN struct {
	// Name selects its key files. One CDN may have none.
	Name string `yaml:"name,omitempty"`
	// Address is its host and HTTPS port.
	Address string `yaml:"address" required:"true"`
	// Weight is its part of the viewers that go to CDNs, relative to the other working ones. With 0 it only keeps those that it has.
	Weight float64 `yaml:"weight" fraction:"true"`
}

// SetDefaults implements strictyaml.Defaulter.
func (c *CDN) SetDefaults() { c.Weight = 1 }

// ListCDNs returns CDNs, and then the one of Address.
func (s *OverflowSettings) ListCDNs() []CDN {
	if s.Address == "" {
		return s.CDNs
	}
	return append(slices.Clip(s.CDNs), CDN{Address: s.Address, Weight: 1})
}

func (s *OverflowSettings) validate() error {
	cdns, isNameUsed, addresses := s.ListCDNs(), map[string]bool{}, uniqueValues{}
	for index, cdn := range cdns {
		host, hasPort := splitAddress(cdn.Address)
		err := cmp.Or(
			strictyaml.Require(hasPort && isReachableHost(host), "address", "a host and a port, such as cdn.example.com:443", cdn.Address),
			addresses.addAddress("address", "", cdn.Address),
			strictyaml.Require(cdn.Name == "" || namePattern.MatchString(cdn.Name), "name", nameRequirement, cdn.Name),
			strictyaml.Require(cdn.Weight >= 0, "weight", "at least 0", cdn.Weight),
		)
		if index < len(s.CDNs) {
			isUnique := !isNameUsed[strings.ToLower(cdn.Name)] && (cdn.Name != "" || s.Address == "")
			err = strictyaml.Prefix(strictyaml.FormatIndex("cdns", index), cmp.Or(err, strictyaml.Require(isUnique, "name", "unique, and absent for at most 1 CDN", cdn.Name)))
		}
		if isNameUsed[strings.ToLower(cdn.Name)] = true; err != nil {
			return err
		}
	}
	return cmp.Or(
		strictyaml.Require(len(cdns) <= maxCDNCount, "cdns", "a list of at most 8 CDNs", len(cdns)),
		strictyaml.Require(s.Share >= 0 && s.Share <= 1, "share", "from 0% to 100%", s.Share),
		strictyaml.Require(s.Share == 0 || len(cdns) > 0, "share", "0% without an address or cdns", s.Share),
	)
}
