package clientmap

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/oschwald/maxminddb-golang/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
)

const (
	maxDatabaseSize = units.GiB
	// maxNetworkCount ends the traversal of a corrupt search tree whose nodes have several parents.
	maxNetworkCount = 64_000_000
)

// database holds the countries and ASNs of one MaxMind DB file. It has no reference to the file, which may therefore be overwritten.
type database struct {
	// digest covers the file and the subdivisions that were kept.
	digest, fileDigest uint64
	// The values of countries are one more than the indexes of codes.
	countries, asns prefixTable
	codes           []config.Country
}

type area struct {
	Code string `maxminddb:"iso_code"`
}

// record has the fields of the GeoIP2 and GeoLite2 databases Country, City, Enterprise, ASN and ISP.
type record struct {
	Country      area   `maxminddb:"country"`
	Subdivisions []area `maxminddb:"subdivisions"`
	ASN          uint32 `maxminddb:"autonomous_system_number"`
	Traits       struct {
		ASN uint32 `maxminddb:"autonomous_system_number"`
	} `maxminddb:"traits"`
}

// recordValues is a record as values of the two tables.
type recordValues struct{ country, asn uint32 }

func readDatabaseFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > int64(maxDatabaseSize)) {
		return nil, fmt.Errorf("%s must be a regular file of at most %v", path, maxDatabaseSize)
	}
	return os.ReadFile(path)
}

// loadDatabase returns the one of loaded that has the same content, if any. Of the file's subdivisions it keeps only the listed ones.
func loadDatabase(path string, subdivisions []config.Country, loaded []*database) (*database, error) {
	data, err := readDatabaseFile(path)
	if err != nil {
		return nil, err
	}
	result := &database{fileDigest: xxhash.Sum64(data)}
	result.digest = result.fileDigest ^ xxhash.Sum64String(fmt.Sprint(subdivisions))
	if index := slices.IndexFunc(loaded, func(other *database) bool { return other.digest == result.digest }); index >= 0 {
		return loaded[index], nil
	}
	reader, err := maxminddb.OpenBytes(data)
	if err == nil {
		err = result.addNetworks(reader, subdivisions)
	}
	if err != nil {
		return nil, fmt.Errorf("%s must be a complete, uncompressed MaxMind DB file of countries or ASNs: %w", path, err)
	}
	return result, nil
}

func (d *database) addNetworks(reader *maxminddb.Reader, subdivisions []config.Country) error {
	valuesByOffset, networkCount := map[uintptr]recordValues{}, 0
	for network := range reader.Networks(maxminddb.IncludeNetworksWithoutData()) {
		if networkCount++; networkCount > maxNetworkCount || max(d.countries.countPrefixes(), d.asns.countPrefixes()) > MaxPrefixCount {
			return fmt.Errorf("it exceeds the limit of %d networks, or %d after aggregation", maxNetworkCount, MaxPrefixCount)
		}
		if err := network.Err(); err != nil {
			return err
		}
		if !network.Found() {
			continue
		}
		values, isDecoded := valuesByOffset[network.Offset()]
		if !isDecoded {
			var decoded record
			if err := network.Decode(&decoded); err != nil {
				return fmt.Errorf("record of %v: %w", network.Prefix(), err)
			}
			values = recordValues{d.internCountry(&decoded, subdivisions), cmp.Or(decoded.ASN, decoded.Traits.ASN)}
			valuesByOffset[network.Offset()] = values
		}
		d.countries.appendNetwork(network.Prefix(), values.country)
		d.asns.appendNetwork(network.Prefix(), values.asn)
	}
	if d.countries.countPrefixes()+d.asns.countPrefixes() == 0 {
		return errors.New("no record has country.iso_code or autonomous_system_number")
	}
	if found := cmp.Or(d.countries.buildIndex(), d.asns.buildIndex()); found != nil {
		return fmt.Errorf("%v has two records", found.prefix)
	}
	return nil
}

// internCountry returns the value of decoded in d.countries, or 0 if it has no country code.
func (d *database) internCountry(decoded *record, subdivisions []config.Country) uint32 {
	code := config.Country(strings.ToUpper(decoded.Country.Code))
	if len(code) != len(config.UnknownCountry) {
		return 0
	}
	for _, subdivision := range decoded.Subdivisions { // The smallest is last.
		if full := code.TrimSubdivision() + config.Country("-"+strings.ToUpper(subdivision.Code)); slices.Contains(subdivisions, full) {
			code = full
		}
	}
	if !slices.Contains(d.codes, code) {
		d.codes = append(d.codes, code)
	}
	return uint32(slices.Index(d.codes, code) + 1)
}
