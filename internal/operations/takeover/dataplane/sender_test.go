package dataplane

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// setDropping makes socket drop every packet, after a Capture has seen it.
func setDropping(socket *net.TCPConn, isDropping bool) (err error) {
	controlErr := testutil.RequireValue(socket.SyscallConn()).Control(func(descriptor uintptr) {
		if isDropping {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
		} else {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	})
	return errors.Join(controlErr, err)
}

// connectClient returns the two ends of a connection to a machine, with its Capture of requests and its Sender.
func connectClient(t *testing.T) (client net.Conn, server *net.TCPConn, capture *Capture, sender *Sender) {
	router, err := lan.NewNamespace()
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	t.Cleanup(func() { router.Close() })
	network := testutil.RequireValue(lan.NewNetwork(router, lan.InterfaceName, netip.MustParsePrefix("198.18.0.99/24")))
	t.Cleanup(func() { network.Close() })
	machine, address := testutil.RequireValue(network.AddMachine(netip.MustParsePrefix("198.18.0.1/24"))), netip.MustParseAddrPort("198.18.0.1:443")
	var listener *net.TCPListener
	testutil.RequireSuccess(t, machine.CallInside(func() error {
		links := testutil.RequireValue(ListLinks())
		link := links[slices.IndexFunc(links, func(link Link) bool { return link.Name == lan.InterfaceName })]
		listener = testutil.RequireValue(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)))
		capture, sender = testutil.RequireValue(link.CaptureRequests(address)), testutil.RequireValue(OpenSender(address))
		return nil
	}))
	t.Cleanup(func() { listener.Close() })
	t.Cleanup(func() { capture.Close() })
	t.Cleanup(func() { sender.Close() })
	testutil.RequireSuccess(t, router.CallInside(func() (err error) {
		client, err = net.Dial("tcp", address.String())
		return err
	}))
	t.Cleanup(func() { client.Close() })
	server = testutil.RequireValue(listener.AcceptTCP())
	t.Cleanup(func() { server.Close() })
	return client, server, capture, sender
}

func TestProbeAcknowledgesNoPacketThatTheServerHasLost(t *testing.T) {
	client, server, capture, sender := connectClient(t)
	records := make(chan Connection, 100)
	go capture.ReadPackets(func(packet *Packet) { records <- packet.GetConnection() })

	testutil.RequireSuccess(t, setDropping(server, true))
	for _, text := range []string{"first", "second"} {
		testutil.RequireValue(io.WriteString(client, text))
		sender.ProbeConnections(t.Context(), slices.Values([]Connection{<-records}))
	}
	testutil.RequireSuccess(t, errors.Join(setDropping(server, false), server.SetDeadline(time.Now().Add(20*time.Second))))
	received := make([]byte, len("firstsecond"))
	if _, err := io.ReadFull(server, received); err != nil {
		t.Errorf("the server has received %q: %v", received, err)
	}
}
