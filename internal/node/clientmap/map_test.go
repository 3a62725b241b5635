package clientmap_test

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/node/clientmap/clientmaptest"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

type network = clientmaptest.Network

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	testutil.RequireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func encodeDatabase(networks ...network) string {
	return string(testutil.RequireValue(clientmaptest.EncodeDatabase(networks...)))
}

func newDeployment(t *testing.T) *config.Config {
	return &config.Config{
		Regions: []config.Region{
			{Name: "North", ClientPrefixes: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("2001:db8::/48")}, ClientCountries: []config.Country{"GB-SCT"}},
			{Name: "south", ClientPrefixes: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16"), netip.MustParsePrefix("10.9.9.0/24")}, ClientCountries: []config.Country{"GB"}},
			{
				Name: "isp", IsRestricted: true, ClientPrefixFile: writeFile(t, "10.9.0.0/16\n2001:db8:0:9::/64\n"), ClientASNs: []config.ASN{64500},
				Edges: []config.EdgeNode{{Name: "isp-edge"}},
			},
		},
		GeoIP: config.GeoIPSettings{
			Databases: []string{
				writeFile(t, encodeDatabase(network{Prefix: "192.0.2.0/24", Country: "GB-ENG"}, network{Prefix: "192.0.2.64/26", Country: "GB-SCT"},
					network{Prefix: "198.51.100.0/24", Country: "FR"}, network{Prefix: "2001:db8:a::/48", Country: "GB"})),
				writeFile(t, encodeDatabase(network{Prefix: "192.0.2.128/25", ASN: 64500}, network{Prefix: "10.1.0.0/16", ASN: 64500}, network{Prefix: "2001:db8:b::/48", ASN: 64500})),
			},
			ChannelCountries: map[string][]config.Country{"Final": {"GB", "IE"}, "office": {config.UnknownCountry}},
		},
	}
}

func TestHomeRegionComesFromHintThenLongestPrefix(t *testing.T) {
	clients := testutil.RequireValue(clientmap.Load(newDeployment(t), nil))
	for _, test := range []struct{ hint, address, expected string }{
		{"", "10.2.0.1", "North"},
		{"", "10.1.0.1", "south"},
		{"", "::ffff:10.1.0.1", "south"},
		{"", "2001:db8::1", "North"},
		{"nORTH", "10.1.0.1", "North"},
		{"west", "10.1.0.1", "south"},
		{"", "198.51.100.1", ""},
		{"isp", "10.1.0.1", "south"},
		{"isp", "198.51.100.1", ""},
		{"ISP", "10.9.0.1", "isp"},
		{"north", "10.9.0.1", "North"},
		{"", "192.0.2.1", "south"},
		{"", "192.0.2.65", "North"},
		{"", "192.0.2.129", "isp"},
		{"", "2001:db8:a::1", "south"},
	} {
		if home := clients.FindHomeRegion(test.hint, netip.MustParseAddr(test.address)); home != test.expected {
			t.Errorf("%+v: got %q", test, home)
		}
	}
}

func TestRestrictedRegionHasOnlyTheAddressesWhoseHomeItIs(t *testing.T) {
	clients := testutil.RequireValue(clientmap.Load(newDeployment(t), nil))
	for text, expected := range map[string]bool{
		"10.9.0.1": true, "::ffff:10.9.0.1%7": true, "2001:db8:0:9::1": true, "2001:db8:b::1%7": true, "192.0.2.129": true,
		"10.9.9.1": false, "10.10.0.0": false, "2001:db8:0:a::": false, "::10.9.0.1": false, "203.0.113.1": false,
	} {
		address := netip.MustParseAddr(text)
		if clients.MayUseRegion("isp", address) != expected || clients.MayUseEdge(wire.ComputeEdgeID("isp-edge"), address) != expected || !clients.MayUseRegion("south", address) {
			t.Errorf("%s: expected %t for the restricted region and its edge, and true for another region", text, expected)
		}
	}
}

func TestChannelAllowsOnlyItsCountries(t *testing.T) {
	deployment := newDeployment(t)
	clients := testutil.RequireValue(clientmap.Load(deployment, nil))
	deployment.GeoIP.ChannelCountries[config.OtherChannels] = []config.Country{"FR"}
	withDefault := testutil.RequireValue(clientmap.Load(deployment, clients))
	for _, test := range []struct {
		channel, address              string
		expected, expectedWithDefault bool
	}{
		{"final", "192.0.2.1", true, true},
		{"final", "192.0.2.65", true, true},
		{"final", "2001:db8:a::1", true, true},
		{"FINAL", "198.51.100.1", false, false},
		{"final.missed", "198.51.100.1", false, false},
		{"final", "203.0.113.1", false, false},
		{"office", "203.0.113.1", true, true},
		{"news", "198.51.100.1", true, true},
		{"news", "192.0.2.1", true, false},
	} {
		address := netip.MustParseAddr(test.address)
		if clients.MayWatchChannel(test.channel, address) != test.expected || withDefault.MayWatchChannel(test.channel, address) != test.expectedWithDefault {
			t.Errorf("%+v: got another result", test)
		}
	}
}

func TestPrefixFileAsPeopleSaveIt(t *testing.T) {
	const text = "# Subscribers\r\n\r\n  10.9.0.7/16\t# broadband\r\n10.9.0.0/16\r\n2001:DB8:0:9::/64"
	for _, content := range []string{text, "\ufeff" + text, testutil.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))} {
		deployment := newDeployment(t)
		deployment.Regions[2].ClientPrefixFile = writeFile(t, content)
		clients := testutil.RequireValue(clientmap.Load(deployment, nil))
		if !clients.MayUseRegion("isp", netip.MustParseAddr("10.9.0.1")) || !clients.MayUseRegion("isp", netip.MustParseAddr("2001:db8:0:9::1")) {
			t.Errorf("a prefix of %q is missing", content)
		}
	}
}

func TestBadPrefixFileIsRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"10.9.0.0/16\n10.9.0.0/33":       `input: line 2 must be one IPv4 or IPv6 prefix such as 192.0.2.0/24, got "10.9.0.0/33"`,
		"::ffff:10.9.0.0/112":            "line 1 must be one",
		"10.9.0.0/16, 10.8.0.0/16":       "line 1 must be one",
		"# nothing\n":                    "input has no prefix",
		"10.9.0.0/16 # a\r10.8.0.0/16\r": "line 1 has a carriage return",
		"10.1.2.3/16":                    "client prefix 10.1.0.0/16 must be in one region only, but is in south and isp",
		"2001:db8::/48":                  "client prefix 2001:db8::/48 must be in one region only",
		strings.Repeat("1", 70_000):      "line 1: bufio.Scanner: token too long",
	} {
		deployment := newDeployment(t)
		deployment.Regions[2].ClientPrefixFile = writeFile(t, content)
		if _, err := clientmap.Load(deployment, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: got the error %v, expected %q", content, err, expected)
		}
	}
}

func TestBadDatabaseIsRejected(t *testing.T) {
	countries, asns := encodeDatabase(network{Prefix: "192.0.2.0/24", Country: "GB"}), encodeDatabase(network{Prefix: "192.0.2.0/24", ASN: 64500})
	for _, test := range []struct{ content, expected string }{
		{"", "input must be a complete, uncompressed MaxMind DB file"},
		{countries[:len(countries)/2], "input must be a complete"},
		{countries[40:], "input must be a complete"},
		{encodeDatabase(network{Prefix: "192.0.2.0/24"}), "no record has country.iso_code or autonomous_system_number"},
		{asns, "channel_countries need country.iso_code"},
		{countries, "client_asns needs autonomous_system_number"},
	} {
		deployment := newDeployment(t)
		deployment.GeoIP.Databases = []string{writeFile(t, test.content)}
		if _, err := clientmap.Load(deployment, nil); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got the error %v, expected %q", err, test.expected)
		}
	}
}

func TestOverwrittenDatabaseLeavesTheLoadedMapIntact(t *testing.T) {
	deployment, random, address := newDeployment(t), rand.New(rand.NewPCG(1, 2)), netip.MustParseAddr("192.0.2.1")
	clients, path := testutil.RequireValue(clientmap.Load(deployment, nil)), deployment.GeoIP.Databases[0]
	original, errorCount := testutil.RequireValue(os.ReadFile(path)), 0
	for range 100 {
		corrupt := slices.Clone(original)
		corrupt[random.IntN(len(corrupt))] ^= 1 << random.IntN(8)
		testutil.RequireSuccess(t, os.WriteFile(path, corrupt, 0o600))
		if _, err := clients.ReloadDatabases(); err != nil {
			errorCount++
		}
		if !clients.MayWatchChannel("final", address) {
			t.Fatal("the loaded map has changed")
		}
	}
	if errorCount == 0 {
		t.Error("no corrupt database was rejected")
	}
}

func TestDigestCoversPrefixFilesAndDatabases(t *testing.T) {
	digests := map[string]config.Digest{}
	for name, change := range map[string]func(*config.Config){
		"original": func(*config.Config) {},
		"layout": func(c *config.Config) {
			c.Regions[2].ClientPrefixFile = writeFile(t, "# sites\r\n2001:db8:0:9::/64\r\n10.9.0.0/16\r\n")
		},
		"prefix": func(c *config.Config) {
			c.Regions[2].ClientPrefixFile = writeFile(t, "10.9.0.0/17\n2001:db8:0:9::/64\n")
		},
		"database": func(c *config.Config) {
			c.GeoIP.Databases[1] = writeFile(t, encodeDatabase(network{Prefix: "192.0.2.128/25", ASN: 64501}))
		},
	} {
		deployment := newDeployment(t)
		change(deployment)
		digests[name] = testutil.RequireValue(clientmap.Load(deployment, nil)).GetDigest()
		if computed := testutil.RequireValue(clientmap.ComputeDigest(deployment)); computed != digests[name] {
			t.Errorf("%s: ComputeDigest returns %s, expected %s", name, computed, digests[name])
		}
	}
	if original := digests["original"]; digests["layout"] != original || digests["prefix"] == original || digests["database"] == original {
		t.Errorf("expected only the digest of layout to equal the original, got %v", digests)
	}
}
