package node

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

func TestRestartAbandonsAnAddressOnlyIfNobodyAnswersThere(t *testing.T) {
	newEntry := func(viewerAddress, listenAddress string) config.Node {
		return config.Node{Name: "edge-1", ViewerAddress: viewerAddress, ViewerListenAddress: listenAddress}
	}
	newServiceEntry := func(address string) config.Node {
		entry := newEntry(address, address)
		entry.ServiceAddresses.IPv4 = netip.MustParseAddrPort(address).Addr()
		return entry
	}
	plain, owner, swapped := newEntry("192.0.2.1:443", "192.0.2.1:443"), newServiceEntry("192.0.2.101:443"), newServiceEntry("192.0.2.102:443")
	named := newEntry("edge.test:443", "edge.test:443")
	namedOwner := named
	namedOwner.ServiceAddresses = owner.ServiceAddresses
	for name, test := range map[string]struct {
		current, next config.Node
		status        *loadreport.AddressStatus
		expected      bool
	}{
		"wider listener":                      {plain, newEntry("192.0.2.1:443", "0.0.0.0:443"), nil, false},
		"name with a wildcard":                {plain, newEntry("edge.test:443", ":443"), nil, false},
		"other port":                          {plain, newEntry("192.0.2.1:444", ":444"), nil, true},
		"first service address":               {plain, owner, nil, true},
		"name with its first service address": {named, namedOwner, nil, true},
		"unchanged name":                      {namedOwner, namedOwner, nil, false},
		"successor":                           {owner, swapped, &loadreport.AddressStatus{Holder: "edge-1", HasSuccessor: true}, false},
		"other holder":                        {owner, swapped, &loadreport.AddressStatus{Holder: "edge-2"}, false},
		"no successor":                        {owner, swapped, &loadreport.AddressStatus{Holder: "edge-1"}, true},
		"successor's port":                    {owner, newServiceEntry("192.0.2.101:444"), &loadreport.AddressStatus{Holder: "edge-1", HasSuccessor: true}, true},
	} {
		if actual := abandonsAddress(test.current, test.next, test.status); actual != test.expected {
			t.Errorf("%s: got %t", name, actual)
		}
	}
}

func TestOnlyPlaybackKeepsARemovedAddress(t *testing.T) {
	for path, expected := range map[string]bool{"/hls/token/final/index.m3u8": true, "/dash/token/final/index.mpd": true, "/cdn/final": true, "/readyz": false, "/": false} {
		if actual := isPlaybackPath(path); actual != expected {
			t.Errorf("%s: got %t", path, actual)
		}
	}
}
