package udp

import (
	"cmp"
	"net"
	"net/netip"
)

// ResolveAddress resolves "host:port". An empty host gives the IPv6 unspecified address.
func ResolveAddress(address string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addressPort := resolved.AddrPort()
	return netip.AddrPortFrom(cmp.Or(addressPort.Addr().Unmap(), netip.IPv6Unspecified()), addressPort.Port()), nil
}
