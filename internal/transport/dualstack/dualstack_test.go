package dualstack

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"

	"go.uber.org/goleak"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

func TestMain(m *testing.M) {
	testutil.InstallTestResolver()
	goleak.VerifyTestMain(m)
}

func formatName(ipv4, ipv6 string) string {
	return testutil.FormatDualStackName(netip.MustParseAddr(ipv4), netip.MustParseAddr(ipv6))
}

func TestListenerAcceptsBothFamilies(t *testing.T) {
	testutil.SkipWithoutIPv6(t)
	listener, err := ListenTCP(t.Context(), &net.ListenConfig{}, formatName("127.0.0.1", "::1")+":0")
	testutil.RequireSuccess(t, err)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, host := range []string{"127.0.0.1", "::1"} {
		client := testutil.RequireValue((&net.Dialer{}).DialContext(t.Context(), "tcp", net.JoinHostPort(host, port)))
		server := testutil.RequireValue(listener.Accept())
		if server.RemoteAddr().String() != client.LocalAddr().String() {
			t.Errorf("expected a connection from %v, got %v", client.LocalAddr(), server.RemoteAddr())
		}
		testutil.RequireSuccess(t, errors.Join(client.Close(), server.Close()))
	}
	testutil.RequireSuccess(t, listener.Close())
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("expected net.ErrClosed, got %v", err)
	}
}

// The addresses in 192.0.2.0/24 and 2001:db8::/32 are only given to bind, which refuses them.
func TestViewerSocketsFollowTheMachinesAddresses(t *testing.T) {
	testutil.SkipWithoutIPv6(t)
	both, onlyIPv4, onlyIPv6 := formatName("127.0.0.1", "::1"), formatName("127.0.0.1", "2001:db8::1"), formatName("192.0.2.201", "::1")
	neither := formatName("192.0.2.201", "2001:db8::1")
	for _, test := range []struct{ viewerHost, listenHost, expected string }{
		{both, both, "[127.0.0.1 ::1] 127.0.0.1 ::1"},
		{both, "", "[127.0.0.1 ::1] 127.0.0.1 ::1"},
		{both, "0.0.0.0", "[127.0.0.1 ::1] 127.0.0.1 ::1"},
		{both, "127.0.0.1", "[127.0.0.1] 127.0.0.1 invalid IP"},
		{onlyIPv4, onlyIPv4, "[127.0.0.1] 127.0.0.1 invalid IP"},
		{onlyIPv6, onlyIPv6, "[::1] ::1 invalid IP"},
		{onlyIPv6, "", "[0.0.0.0 ::1] 192.0.2.201 ::1"},
		{neither, "", "[::] 192.0.2.201 2001:db8::1"},
		{neither, neither, "error"},
	} {
		actual := "error"
		if bound, err := ListenForViewers(t.Context(), test.viewerHost+":443", test.listenHost+":0", 1, udp.Options{}); err == nil {
			var local []netip.Addr
			for _, socket := range bound.ListSockets() {
				local = append(local, socket.GetLocalAddress().Addr())
			}
			slices.SortFunc(local, netip.Addr.Compare)
			actual = fmt.Sprint(local, bound.Address.Addr(), bound.IPv6Address.Addr())
			bound.Close()
		}
		if actual != test.expected {
			t.Errorf("viewer host %s, listen host %q: expected %s, got %s", test.viewerHost, test.listenHost, test.expected, actual)
		}
	}
}
