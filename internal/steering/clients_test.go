package steering

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
)

func TestHomeRegionComesFromHintThenLongestPrefix(t *testing.T) {
	index := newRegionIndex([]config.Region{
		{Name: "North", ClientPrefixes: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("2001:db8::/48")}},
		{Name: "south", ClientPrefixes: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}},
	})
	for _, test := range []struct{ hint, address, expected string }{
		{"", "10.2.0.1", "North"},
		{"", "10.1.0.1", "south"},
		{"", "::ffff:10.1.0.1", "south"},
		{"", "2001:db8::1", "North"},
		{"nORTH", "10.1.0.1", "North"},
		{"west", "10.1.0.1", "south"},
		{"", "192.0.2.1", ""},
	} {
		if got := index.findHomeRegion(test.hint, netip.MustParseAddr(test.address)); got != test.expected {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}

func TestClientNetworkIsTheHintOrThePrefix(t *testing.T) {
	for _, test := range []struct {
		hint, first, second string
		isSameNetwork       bool
	}{
		{"", "192.0.2.1", "::ffff:192.0.2.200", true},
		{"", "192.0.2.1", "192.0.3.1", false},
		{"", "2001:db8:1:1::1", "2001:db8:1:2::1", true},
		{"", "2001:db8:1::1", "2001:db8:2::1", false},
		{"carrier", "192.0.2.1", "2001:db8::1", true},
	} {
		first, second := computeNetworkID(test.hint, netip.MustParseAddr(test.first)), computeNetworkID(test.hint, netip.MustParseAddr(test.second))
		if (first == second) != test.isSameNetwork {
			t.Errorf("%+v: got IDs %d and %d", test, first, second)
		}
	}
}
