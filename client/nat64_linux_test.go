package client

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const namespaceVariable = "SPILLWAY_TEST_IN_NAMESPACE"

// The test repeats itself in a network namespace, in which only the translated address has a route.
func TestIPv4ServerIsReachedThroughNAT64(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		t.Parallel()
		testutil.SkipWithoutIPv6(t)
		testutil.SkipWithoutPrograms(t, "ip")
		command := exec.Command("sh", "-c", `ip link set lo up && ip address add 64:ff9b::198.51.100.7 dev lo nodad && exec "$0" -test.run "$1"`, os.Args[0], t.Name())
		command.Env, command.SysProcAttr = append(os.Environ(), namespaceVariable+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if output, err := command.CombinedOutput(); command.Process == nil {
			testutil.SkipOutsideCI(t, fmt.Sprintf("the test needs the privilege to create a network namespace: %v", err))
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	testutil.InstallTestResolver()
	cluster := startCluster(t)
	translator := testutil.RequireValue(net.ListenUDP("udp", &net.UDPAddr{Port: 7000}))
	context.AfterFunc(t.Context(), func() { translator.Close() })
	go translateDatagrams(translator, netip.MustParseAddrPort(cluster.options.Regions[0].Steering[0]))
	cluster.options.Transport, cluster.options.Regions = TransportUDP, []Region{{Steering: []string{"198.51.100.7:7000"}}}
	cluster.openViewer(passAll).readSegments(2)
}

// translateDatagrams forwards between one IPv6 client and an IPv4 server.
func translateDatagrams(translator *net.UDPConn, server netip.AddrPort) {
	var client netip.AddrPort
	for buffer := make([]byte, wire.MaxDatagramSize); ; {
		length, from, err := translator.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		to := client
		if !from.Addr().Unmap().Is4() {
			client, to = from, server
		}
		_, _ = translator.WriteToUDPAddrPort(buffer[:length], to)
	}
}
