package joinrate

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/config"
)

// prefixCount prefixes of prefixLength cover 127.0.0.0/8.
const prefixCount, prefixLength = 1 << 20, 28

func getLoopbackAddress(prefixIndex int) netip.Addr {
	offset := prefixIndex<<(32-prefixLength) + 1
	return netip.AddrFrom4([4]byte{127, byte(offset >> 16), byte(offset >> 8), byte(offset)})
}

// listClientMapContenders returns steering without prefixes, with prefixCount of them, and with the databases too.
func (c *comparison) listClientMapContenders() ([]testbed.Contender, error) {
	var text []byte
	for _, index := range rand.Perm(prefixCount) {
		text = append(netip.PrefixFrom(getLoopbackAddress(index), prefixLength).AppendTo(text), '\n')
	}
	newContender := func(name, prefixFile string, geoIP config.GeoIPSettings) testbed.Contender {
		return testbed.Contender{Name: name, Measure: func(ctx context.Context) (testbed.Figures, error) {
			deployment := *c.cluster.Config
			deployment.Regions = slices.Clone(deployment.Regions)
			deployment.Regions[0].ClientPrefixFile, deployment.GeoIP = prefixFile, geoIP
			deployment.Regions[0].IsRestricted = prefixFile != ""
			if err := config.Write(c.cluster.GetConfigPath(), &deployment); err != nil {
				return nil, err
			}
			return c.measureSteering(ctx)
		}}
	}
	path := filepath.Join(c.cluster.GetDirectory(), "prefixes.txt")
	contenders := []testbed.Contender{newContender("no prefixes", "", config.GeoIPSettings{}), newContender("prefixes", path, config.GeoIPSettings{})}
	if len(c.Databases) > 0 {
		countries := map[string][]config.Country{channelName: {"GB", "IE", "FR", "DE", "ES", "NO", "SE", "US", config.UnknownCountry}}
		contenders = append(contenders, newContender("prefixes and databases", path, config.GeoIPSettings{Databases: c.Databases, ChannelCountries: countries}))
	}
	return contenders, os.WriteFile(path, text, 0o600)
}
