// Package clientmap maps a viewer's address to its home region, country and
// autonomous system, and decides which regions and channels it may use.
package clientmap

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Map is immutable. MayUseRegion, MayUseEdge and MayWatchChannel accept a nil Map, which has no rules.
type Map struct {
	deployment   *config.Config
	prefixes     *prefixTable
	databases    []*database
	prefixDigest uint64

	// The keys of regionNames and channelCountries are in lower case.
	regionNames  map[string]string
	isRestricted map[string]bool
	// restrictedEdges holds the region of each edge in a restricted one.
	restrictedEdges  map[wire.EdgeID]string
	channelCountries map[string][]config.Country
	regionsByASN     map[config.ASN]string
	regionsByCountry map[config.Country]string
	subdivisions     []config.Country
}

// Load reads the prefix files and databases of deployment. It takes unchanged databases from previous, which may be nil.
func Load(deployment *config.Config, previous *Map) (*Map, error) {
	prefixes, err := loadPrefixes(deployment.Regions)
	if err != nil {
		return nil, err
	}
	m := &Map{
		deployment: deployment, prefixes: prefixes, regionNames: map[string]string{}, isRestricted: map[string]bool{}, channelCountries: map[string][]config.Country{},
		prefixDigest: prefixes.computeDigest(), restrictedEdges: map[wire.EdgeID]string{}, regionsByASN: map[config.ASN]string{}, regionsByCountry: map[config.Country]string{},
	}
	for _, region := range deployment.Regions {
		if m.regionNames[strings.ToLower(region.Name)] = region.Name; region.IsRestricted {
			m.isRestricted[region.Name] = true
			for _, edge := range region.Edges {
				m.restrictedEdges[wire.ComputeEdgeID(edge.Name)] = region.Name
			}
		}
		for _, number := range region.ClientASNs {
			m.regionsByASN[number] = region.Name
		}
		for _, country := range region.ClientCountries {
			if m.regionsByCountry[country] = region.Name; country != country.TrimSubdivision() {
				m.subdivisions = append(m.subdivisions, country)
			}
		}
	}
	for channel, countries := range deployment.GeoIP.ChannelCountries {
		m.channelCountries[strings.ToLower(channel)] = countries
	}
	if previous != nil {
		m.databases = previous.databases
	}
	return m.ReloadDatabases()
}

// ReloadDatabases returns a copy of m with the current content of the database files.
func (m *Map) ReloadDatabases() (*Map, error) {
	next, paths := *m, m.deployment.GeoIP.Databases
	next.databases = nil
	var countryCount, asnCount int
	for _, path := range paths {
		loaded, err := loadDatabase(path, m.subdivisions, m.databases)
		if err != nil {
			return nil, fmt.Errorf("geoip.databases: %w", err)
		}
		next.databases, countryCount, asnCount = append(next.databases, loaded), countryCount+len(loaded.codes), asnCount+loaded.asns.countPrefixes()
	}
	if countryCount == 0 && len(m.regionsByCountry)+len(m.channelCountries) > 0 {
		return nil, fmt.Errorf("geoip.databases: client_countries and channel_countries need country.iso_code, which no record of %v has", paths)
	}
	if asnCount == 0 && len(m.regionsByASN) > 0 {
		return nil, fmt.Errorf("geoip.databases: client_asns needs autonomous_system_number, which no record of %v has", paths)
	}
	return &next, nil
}

// FindASN returns the autonomous system of address, or 0.
func (m *Map) FindASN(address netip.Addr) config.ASN {
	for _, source := range m.databases {
		if number := source.asns.findValue(address); number != 0 {
			return config.ASN(number)
		}
	}
	return 0
}

// findCountry returns a subdivision only if a region lists it.
func (m *Map) findCountry(address netip.Addr) config.Country {
	for _, source := range m.databases {
		if value := source.countries.findValue(address); value != 0 {
			return source.codes[value-1]
		}
	}
	return config.UnknownCountry
}

// findRegion returns the region with the longest prefix of address, or else with its ASN, subdivision or country, or else "".
func (m *Map) findRegion(address netip.Addr) (name string) {
	if value := m.prefixes.findValue(address); value != 0 {
		return m.deployment.Regions[value-1].Name
	}
	if len(m.regionsByASN) > 0 {
		name = m.regionsByASN[m.FindASN(address)]
	}
	if name == "" && len(m.regionsByCountry) > 0 {
		country := m.findCountry(address)
		name = cmp.Or(m.regionsByCountry[country], m.regionsByCountry[country.TrimSubdivision()])
	}
	return name
}

// FindHomeRegion returns the region that hint names unless it is restricted, or else the region of address, or else "".
func (m *Map) FindHomeRegion(hint string, address netip.Addr) string {
	if name, isKnown := m.regionNames[strings.ToLower(hint)]; isKnown && !m.isRestricted[name] {
		return name
	}
	return m.findRegion(address)
}

// MayUseRegion is false if the named region is restricted, and is not the region of address.
func (m *Map) MayUseRegion(region string, address netip.Addr) bool {
	return m == nil || !m.isRestricted[region] || m.findRegion(address) == region
}

// MayUseEdge is MayUseRegion for the region of the edge with id. An edge that the configuration lacks must check for itself.
func (m *Map) MayUseEdge(id wire.EdgeID, address netip.Addr) bool {
	return m == nil || m.MayUseRegion(m.restrictedEdges[id], address)
}

// MayWatchChannel is false if channel is limited to countries other than that of address.
func (m *Map) MayWatchChannel(channel string, address netip.Addr) bool {
	if m == nil || len(m.channelCountries) == 0 {
		return true
	}
	countries, isLimited := m.channelCountries[strings.ToLower(media.TrimMissedSuffix(channel))]
	if !isLimited {
		countries, isLimited = m.channelCountries[config.OtherChannels]
	}
	return !isLimited || slices.Contains(countries, m.findCountry(address).TrimSubdivision())
}
