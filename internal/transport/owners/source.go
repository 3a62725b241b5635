package owners

import "net/netip"

// GetSourcePrefix returns the addresses that one sender controls: an IPv4 address, or an IPv6 /64.
func GetSourcePrefix(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // The length is valid.
	return prefix
}
