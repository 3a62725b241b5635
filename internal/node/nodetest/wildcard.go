package nodetest

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// These ports lie above those of the deployments and below the ephemeral ones, which any socket could take before the node does.
const firstWildcardPort, wildcardPortCount = 24000, 8000

// FindWildcardAddress returns address with a TCP and UDP port that is free on every interface, and the IPv4 wildcard address with that port.
func FindWildcardAddress(t testing.TB, address string) (specific, wildcard string) {
	t.Helper()
	var port int
	testutil.WaitUntil(t, "a port is free", func() bool {
		port = firstWildcardPort + rand.N(wildcardPortCount)
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{Port: port})
		if err != nil {
			return false
		}
		defer listener.Close()
		socket, err := net.ListenUDP("udp", &net.UDPAddr{Port: port})
		return err == nil && socket.Close() == nil
	})
	return netip.AddrPortFrom(netip.MustParseAddrPort(address).Addr(), uint16(port)).String(), netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(port)).String()
}
