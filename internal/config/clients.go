package config

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/language"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// UnknownCountry is the country of an address for which no database has one.
	UnknownCountry Country = "ZZ"
	// OtherChannels is the key of GeoIPSettings.ChannelCountries for the channels without their own.
	OtherChannels = "*"
)

var countryPattern = regexp.MustCompile(`^[A-Z]{2}(-[A-Z0-9]{1,3})?$`)

// Country is an ISO 3166 code in upper case: a country such as GB, or one of its subdivisions such as GB-SCT.
type Country string

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (c *Country) UnmarshalText(text []byte) error {
	code := strings.ToUpper(string(text))
	if countryPattern.MatchString(code) {
		// No database has a reserved code such as UK or EU, so it would match no viewer.
		if region, err := language.ParseRegion(code[:2]); err == nil && region.IsCountry() && region.Canonicalize() == region || Country(code) == UnknownCountry {
			*c = Country(code)
			return nil
		}
	}
	return fmt.Errorf("must be an ISO 3166 code such as GB or US-CA, got %q", text)
}

// TrimSubdivision returns the code of the whole country.
func (c Country) TrimSubdivision() Country { return c[:min(len(c), 2)] }

// ASN is the number of an autonomous system. 0 means unknown.
type ASN uint32

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *ASN) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(strings.TrimSpace(strings.TrimPrefix(strings.ToUpper(string(text)), "AS")), 10, 32)
	if err != nil || number == 0 {
		return fmt.Errorf("must be an autonomous system number such as 64500 or AS64500, got %q", text)
	}
	*a = ASN(number)
	return nil
}

// GeoIPSettings is the `geoip` section.
type GeoIPSettings struct {
	// Databases are files in the MaxMind DB format. The first that has an address's country or ASN decides it.
	Databases []string `yaml:"databases"`
	// ChannelCountries holds the only countries in which a channel may be watched.
	ChannelCountries map[string][]Country `yaml:"channel_countries,omitempty"`
}

func (s *GeoIPSettings) validate() error {
	err := cmp.Or(
		strictyaml.Require(!slices.Contains(s.Databases, ""), "databases", "a list of paths", s.Databases),
		strictyaml.Require(len(s.Databases) > 0 || len(s.ChannelCountries) == 0, "channel_countries", "empty without databases", s.ChannelCountries),
	)
	channels := uniqueValues{}
	for _, channel := range slices.Sorted(maps.Keys(s.ChannelCountries)) {
		key, countries := "channel_countries."+channel, s.ChannelCountries[channel]
		hasSubdivision := slices.ContainsFunc(countries, func(country Country) bool { return country != country.TrimSubdivision() })
		if channel != OtherChannels {
			err = cmp.Or(err, strictyaml.Prefix(key, media.ValidateChannelName(strings.ToLower(channel))))
		}
		err = cmp.Or(err, channels.addValue(key, strings.ToLower(channel)),
			strictyaml.Require(len(countries) > 0 && !hasSubdivision, key, "a list of at least 1 country, without subdivisions", countries))
	}
	return err
}

// HasViewerRules reports whether a viewer can be refused for its address.
func (c *Config) HasViewerRules() bool {
	return len(c.GeoIP.ChannelCountries) > 0 || slices.ContainsFunc(c.Regions, func(region Region) bool { return region.IsRestricted })
}

// clientOwners holds the region of each netip.Prefix, Country and ASN.
type clientOwners map[any]string

// claimClients returns an error if another region has one of the clients of region. Nested prefixes are valid: the longest wins.
func (o clientOwners) claimClients(region *Region, hasDatabase bool) (err error) {
	claimValue := func(key string, value, written any) {
		owner := cmp.Or(o[value], region.Name)
		o[value], err = owner, cmp.Or(err, strictyaml.Require(owner == region.Name, key, "in one region only, but is also in "+owner, written))
	}
	for index, prefix := range region.ClientPrefixes {
		key := strictyaml.FormatIndex("client_prefixes", index)
		err = cmp.Or(err, strictyaml.Require(prefix.IsValid() && !prefix.Addr().Is4In6(), key, "an IPv4 or IPv6 prefix such as 192.0.2.0/24", prefix))
		claimValue(key, prefix.Masked(), prefix)
	}
	for index, number := range region.ClientASNs {
		claimValue(strictyaml.FormatIndex("client_asns", index), number, number)
	}
	for index, country := range region.ClientCountries {
		claimValue(strictyaml.FormatIndex("client_countries", index), country, country)
	}
	hasClients := len(region.ClientPrefixes)+len(region.ClientASNs)+len(region.ClientCountries) > 0 || region.ClientPrefixFile != ""
	return cmp.Or(err,
		strictyaml.Require(hasDatabase || len(region.ClientASNs) == 0, "client_asns", "empty without geoip.databases", region.ClientASNs),
		strictyaml.Require(hasDatabase || len(region.ClientCountries) == 0, "client_countries", "empty without geoip.databases", region.ClientCountries),
		strictyaml.Require(hasClients || !region.IsRestricted, "restricted", "false without client_prefixes, client_prefix_file, client_asns or client_countries", true),
	)
}
