package client

import (
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
)

func TestHintedRegionIsAskedFirst(t *testing.T) {
	options := Options{Logger: slog.New(slog.DiscardHandler), Regions: []Region{
		{Name: "north", Steering: []string{"127.0.0.1:1", "no port"}},
		{Name: "south", Steering: []string{" 127.0.0.2:2", "[::1]:3"}},
	}}
	for hint, expected := range map[string]string{
		"":      "[[127.0.0.1:1] [127.0.0.2:2 [::1]:3]] true ",
		"South": "[[127.0.0.2:2 [::1]:3] [127.0.0.1:1]] false south",
	} {
		options.RegionHint = hint
		config, peers, err := options.resolveConfig(t.Context())
		addresses := make([][]netip.AddrPort, len(config.Steering))
		for region, nodes := range config.Steering {
			for _, node := range nodes {
				addresses[region] = append(addresses[region], peers.getPeer(node).address)
			}
		}
		if actual := fmt.Sprintf("%v %t %s", addresses, config.ChooseRegionByRTT, config.RegionHint); err != nil || actual != expected {
			t.Errorf("hint %q gives %q and error %v, expected %q", hint, actual, err, expected)
		}
	}
}

func TestOpenStreamNamesInvalidOption(t *testing.T) {
	regions := []Region{{Steering: []string{"127.0.0.1:1"}}}
	for expected, options := range map[string]Options{
		"no usable steering address": {},
		`"127.0.0.1"`:                {Regions: []Region{{Steering: []string{"127.0.0.1"}}}},
		`got "quic"`:                 {Regions: regions, Transport: "quic"},
		"token":                      {Regions: regions, Channel: "final"},
	} {
		if _, err := OpenStream(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %s", err, expected)
		}
	}
}
