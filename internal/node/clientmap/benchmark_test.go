package clientmap_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// BenchmarkMillionPrefixes looks up random addresses in disjoint prefixes. Those of IPv6 share 8 blocks of /16, as the registries' do.
func BenchmarkMillionPrefixes(b *testing.B) {
	const prefixCount = 1_000_000
	for name, getPrefix := range map[string]func(index uint32) netip.Prefix{
		"IPv4": func(index uint32) netip.Prefix {
			var octets [4]byte
			binary.BigEndian.PutUint32(octets[:], index*13<<8)
			return netip.PrefixFrom(netip.AddrFrom4(octets), 24)
		},
		"IPv6": func(index uint32) netip.Prefix {
			octets := [16]byte{0x2a, byte(index % 8)}
			binary.BigEndian.PutUint32(octets[2:], index*4001)
			return netip.PrefixFrom(netip.AddrFrom16(octets), 48)
		},
	} {
		var text strings.Builder
		for _, index := range rand.Perm(prefixCount) {
			text.WriteString(getPrefix(uint32(index)).String() + "\n")
		}
		deployment := &config.Config{Regions: []config.Region{{Name: "isp", ClientPrefixFile: writeFile(b, text.String())}}}
		b.Run(name+"/load", func(b *testing.B) {
			for b.Loop() {
				testutil.RequireValue(clientmap.Load(deployment, nil))
			}
		})
		b.Run(name+"/lookup", func(b *testing.B) {
			clients := testutil.RequireValue(clientmap.Load(deployment, nil))
			for b.Loop() {
				if address := getPrefix(rand.Uint32N(prefixCount)).Addr().Next(); clients.FindHomeRegion("", address) != "isp" {
					b.Fatalf("%v has no region", address)
				}
			}
		})
	}
}
