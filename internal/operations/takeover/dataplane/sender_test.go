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

func TestProbeAcknowledgesNoPacketThatTheServerHasLost(t *testing.T) {
	router, err := lan.NewNamespace()
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	defer router.Close()
	network := testutil.RequireValue(lan.NewNetwork(router, lan.InterfaceName, netip.MustParsePrefix("198.18.0.99/24")))
	defer network.Close()
	machine, address := testutil.RequireValue(network.AddMachine(netip.MustParsePrefix("198.18.0.1/24"))), netip.MustParseAddrPort("198.18.0.1:443")
	var listener *net.TCPListener
	var capture *Capture
	var sender *Sender
	testutil.RequireSuccess(t, machine.CallInside(func() error {
		links := testutil.RequireValue(ListLinks())
		link := links[slices.IndexFunc(links, func(link Link) bool { return link.Name == lan.InterfaceName })]
		listener = testutil.RequireValue(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)))
		capture, sender = testutil.RequireValue(link.CaptureRequests(address)), testutil.RequireValue(OpenSender(address))
		return nil
	}))
	defer listener.Close()
	defer capture.Close()
	defer sender.Close()
	var client net.Conn
	testutil.RequireSuccess(t, router.CallInside(func() (err error) {
		client, err = net.Dial("tcp", address.String())
		return err
	}))
	defer client.Close()
	server := testutil.RequireValue(listener.AcceptTCP())
	defer server.Close()
	records := make(chan Connection, 100)
	go capture.ReadPackets(func(packet *Packet) { records <- packet.GetConnection() })

	testutil.RequireSuccess(t, setDropping(server, true))
	for _, text := range []string{"first", "second"} {
		testutil.RequireValue(io.WriteString(client, text))
		sender.ProbeConnections(t.Context(), []Connection{<-records})
	}
	testutil.RequireSuccess(t, errors.Join(setDropping(server, false), server.SetDeadline(time.Now().Add(20*time.Second))))
	received := make([]byte, len("firstsecond"))
	if _, err := io.ReadFull(server, received); err != nil {
		t.Errorf("the server has received %q: %v", received, err)
	}
}
