package nodetest

import (
	"net"
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// FindWildcardAddress returns address with a TCP port that is free on every interface, and the IPv4 wildcard address with that port.
func FindWildcardAddress(t testing.TB, address string) (specific, wildcard string) {
	t.Helper()
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp4", ":0")
	testutil.RequireSuccess(t, err)
	wildcard = listener.Addr().String()
	testutil.RequireSuccess(t, listener.Close())
	return netip.AddrPortFrom(netip.MustParseAddrPort(address).Addr(), netip.MustParseAddrPort(wildcard).Port()).String(), wildcard
}
