package clientmap

import (
	"net/netip"
	"runtime"
	"testing"

	"pgregory.net/rapid"
)

// drawAddress uses few values of each byte, so that prefixes often contain each other.
func drawAddress(t *rapid.T) netip.Addr {
	length := rapid.SampledFrom([]int{4, 16}).Draw(t, "length")
	address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 128, 255}), length, length).Draw(t, "octets"))
	return address.Unmap()
}

func TestTableAgreesWithLinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table prefixTable
		var addresses []netip.Addr
		values := map[netip.Prefix]uint32{}
		for index := range rapid.Uint32Range(0, 200).Draw(t, "prefix count") {
			address := drawAddress(t)
			prefix := netip.PrefixFrom(address, rapid.IntRange(0, address.BitLen()).Draw(t, "bits"))
			if values[prefix.Masked()] == 0 {
				values[prefix.Masked()] = index + 1
			}
			table.addPrefix(prefix, values[prefix.Masked()])
			addresses = append(addresses, address, address.Next(), prefix.Masked().Addr().Prev(), drawAddress(t))
		}
		if found := table.buildIndex(); found != nil {
			t.Fatalf("got the conflict %v, expected none", found)
		}
		for _, address := range addresses {
			var longest netip.Prefix
			for prefix := range values {
				if prefix.Contains(address.Unmap()) && prefix.Bits() > longest.Bits() {
					longest = prefix
				}
			}
			if value := table.findValue(address); value != values[longest] {
				t.Fatalf("%v has the value %d, expected %d of %v", address, value, values[longest], longest)
			}
		}
	})
}

func TestAggregationKeepsEveryValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table prefixTable
		values := rapid.SliceOfN(rapid.SampledFrom([]uint32{1, 1, 1, 1, 0, 2}), 64, 64).Draw(t, "values")
		for index := range 256 {
			value := uint32(3)
			if index < len(values) {
				value = values[index]
			}
			table.appendNetwork(netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(index)}), 8), value)
		}
		if found := table.buildIndex(); found != nil || table.countPrefixes() > len(values)+2 {
			t.Fatalf("got the conflict %v and %d prefixes, expected none and at most %d", found, table.countPrefixes(), len(values)+2)
		}
		for index, expected := range append(values, 3) {
			if value := table.findValue(netip.AddrFrom4([4]byte{byte(index), 1})); value != expected {
				t.Fatalf("network %d has the value %d, expected %d", index, value, expected)
			}
		}
	})
}

func TestLargeTableKeepsItsEntriesOutsideTheHeap(t *testing.T) {
	table := new(prefixTable)
	addresses := []netip.Addr{{}, netip.IPv4Unspecified(), netip.IPv6Unspecified(), netip.MustParseAddr("255.255.255.255"), netip.MustParseAddr("ffff::")}
	unlistedCount := len(addresses)
	for index := range 2 * largeTableLength {
		for _, address := range []netip.Addr{netip.AddrFrom4([4]byte{10, byte(index), byte(index >> 8)}), netip.AddrFrom16([16]byte{32, byte(index), byte(index >> 8)})} {
			table.addPrefix(netip.PrefixFrom(address, 24), uint32(len(addresses)))
			addresses = append(addresses, address)
		}
	}
	if found := table.buildIndex(); found != nil || min(cap(table.ipv4.entries), cap(table.ipv6.entries)) < MaxPrefixCount {
		t.Fatalf("got the conflict %v and a capacity of %d, expected none and %d", found, cap(table.ipv4.entries), MaxPrefixCount)
	}
	runtime.GC()
	(&Map{prefixes: table}).PrefetchAddresses(addresses)
	for index, address := range addresses {
		if value := table.findValue(address); index < unlistedCount && value != 0 || index >= unlistedCount && value != uint32(index) {
			t.Fatalf("address %d, %v, has the value %d", index, address, value)
		}
	}
}
