package nodetest

import (
	"net"
	"net/netip"
	"testing"
)

// FindWildcardAddress returns address with a TCP port that is free on every interface, and the IPv4 wildcard address with that port.
func FindWildcardAddress(t testing.TB, address string) (specific, wildcard string) {
	t.Helper()
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp4", ":0")
	requireSuccess(t, err)
	wildcard = listener.Addr().String()
	requireSuccess(t, listener.Close())
	return netip.AddrPortFrom(netip.MustParseAddrPort(address).Addr(), netip.MustParseAddrPort(wildcard).Port()).String(), wildcard
}
