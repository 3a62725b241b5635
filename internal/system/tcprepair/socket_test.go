package tcprepair

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRestoredConnectionDoesNotBlockAListener(t *testing.T) {
	router, err := lan.NewNamespace()
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	defer router.Close()
	network := testutil.RequireValue(lan.NewNetwork(router, lan.InterfaceName, netip.MustParsePrefix("198.18.0.99/24")))
	defer network.Close()
	// No machine has the client's address, so no reset ends the connection.
	segment := &Segment{Server: netip.MustParseAddrPort("198.18.0.99:443"), Client: netip.MustParseAddrPort("198.18.0.1:5000"), Window: 1000}
	testutil.RequireSuccess(t, router.CallInside(func() error {
		connection, err := RestoreConnection(t.Context(), segment, Parameters{MSS: 1400}, nil, func(string, string, syscall.RawConn) error { return nil })
		if err != nil {
			return err
		}
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(segment.Server))
		if err == nil {
			listener.Close()
		}
		return errors.Join(err, connection.SetLinger(0), connection.Close())
	}))
}
