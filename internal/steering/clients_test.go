package steering

import (
	"net/netip"
	"testing"
)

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
		first, second := computeNetworkID(test.hint, 0, netip.MustParseAddr(test.first)), computeNetworkID(test.hint, 0, netip.MustParseAddr(test.second))
		if (first == second) != test.isSameNetwork {
			t.Errorf("%+v: got IDs %d and %d", test, first, second)
		}
	}
}

func TestClientNetworkIsTheASNIfKnown(t *testing.T) {
	ipv4, ipv6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	id := computeNetworkID("", 64500, ipv4)
	if id != computeNetworkID("", 64500, ipv6) || id == computeNetworkID("", 64501, ipv4) || id == computeNetworkID("carrier", 64500, ipv4) {
		t.Error("expected one network for each ASN, unless the viewer has a hint")
	}
}
