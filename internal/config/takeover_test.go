package config

import (
	"net/netip"
	"strings"
	"testing"
)

func TestServiceAddressErrorsNameKeyAndValue(t *testing.T) {
	const secondEdge = `      - {name: edge-2, address: "192.0.2.2:4", viewer_address: "192.0.2.102:443", capacity: 1Gbps, max_viewers: 1, service_addresses: [192.0.2.102]}` + "\n"
	for _, test := range []struct{ keys, settings, expected string }{
		{"service_addresses: [192.0.2.101]", "", ""},
		{"service_addresses: [192.0.2.101]", "takeover: {routed: true, command: [move-route]}", ""},
		{"service_addresses: [192.0.2.101]", "takeover: {routed: true}", "takeover.command: must be a program that moves the route"},
		{"service_addresses: [192.0.2.101/24]", "", "edges[0].service_addresses[0]: "},
		{"service_addresses: [127.0.0.2]", "", "edges[0].service_addresses: must be unicast addresses other than loopback"},
		{"service_addresses: [192.0.2.2]", "", "edges[0].service_addresses: must be addresses that nothing else uses, but edge-2 does"},
		{"service_addresses: [192.0.2.102]", "", "edges[1].service_addresses: must be addresses that nothing else uses, but edge-1 does"},
		{"service_addresses: [192.0.2.101, 192.0.2.103]", "", "edges[0].service_addresses: must be at most one IPv4 and one IPv6 address"},
		{`service_addresses: [192.0.2.101, "2001:DB8::1"]`, "", "edges[1].service_addresses: must be of the same IP versions as those of edge-1"},
		{`service_addresses: [192.0.2.101], viewer_listen_address: ":443"`, "", "edges[0].viewer_listen_address: must be the only one of service_addresses"},
		{`service_addresses: [192.0.2.101], viewer_listen_address: "192.0.2.9:443"`, "", "edges[0].viewer_listen_address: must be the only one of service_addresses"},
	} {
		loaded, err := loadText(t, strings.Replace(minimalConfig, "2500}", "2500, "+test.keys+"}", 1)+secondEdge+test.settings)
		switch {
		case test.expected != "" && (err == nil || !strings.Contains(err.Error(), test.expected)):
			t.Errorf("with %s %s: expected %s, got %v", test.keys, test.settings, test.expected, err)
		case test.expected == "" && err != nil:
			t.Errorf("with %s %s: %v", test.keys, test.settings, err)
		case err == nil:
			if edge, _ := loaded.FindNode("edge-1"); edge.ServiceAddresses != (ServiceAddresses{IPv4: netip.MustParseAddr("192.0.2.101")}) {
				t.Errorf("with %s: got %v", test.keys, edge.ServiceAddresses)
			}
		}
	}
}
