package tunnels

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

var (
	loopback      = netip.MustParseAddrPort("127.0.0.1:0")
	viewerAddress = netip.MustParseAddr("192.0.2.7")
)

// startRouter returns the ports of workerCount workers, and a function that opens a tunnel from viewerAddress.
func startRouter(t *testing.T, workerCount int, waitToSend WaitFunc) (ports []*Port, dial func() *tunnel.Conn) {
	router := new(Router)
	for _, socket := range testutil.RequireValue(udp.ListenGroup(loopback, workerCount, udp.Options{})) {
		t.Cleanup(func() { _ = socket.Close() })
		ports = append(ports, router.NewPort(socket, socket.NewSender(), true))
	}
	server := httptest.NewTLSServer(tunnel.NewHandler(time.Minute, func(_ *http.Request, conn *tunnel.Conn) {
		_ = router.Serve(conn, viewerAddress, audience.Client{}, waitToSend, nil)
	}))
	t.Cleanup(server.Close)
	client := tunnel.NewClient(server.Client().Transport.(*http.Transport).TLSClientConfig)
	return ports, func() *tunnel.Conn {
		conn := testutil.RequireValue(tunnel.Dial(t.Context(), client, server.Listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func sendAtOnce(int, int, time.Time, *atomic.Int64) error { return nil }

// exchangeDatagram sends datagram on conn, and returns the address from which port receives it.
func exchangeDatagram(t *testing.T, conn *tunnel.Conn, port *Port, datagram []byte) netip.AddrPort {
	t.Helper()
	testutil.RequireSuccess(t, conn.Send(datagram))
	for deadline := time.Now().Add(time.Minute); port.Wait(deadline) == nil && time.Now().Before(deadline); {
		if messages := port.Poll(1); len(messages) > 0 && bytes.Equal(messages[0].Data, datagram) {
			return messages[0].From
		}
	}
	t.Fatalf("datagram %x did not wake the worker", datagram)
	return netip.AddrPort{}
}

func expectDatagrams(t *testing.T, conn *tunnel.Conn, datagrams ...[]byte) {
	t.Helper()
	for index, expected := range datagrams {
		if actual, err := conn.Receive(make([]byte, tunnel.MaxDatagramLength)); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("datagram %d is %x with error %v, expected %x", index, actual, err, expected)
		}
	}
}

func TestConnectionsFromOneAddressGetTheirOwnDatagrams(t *testing.T) {
	ports, dial := startRouter(t, 1, sendAtOnce)
	port, first, second := ports[0], dial(), dial()
	firstAddress := exchangeDatagram(t, first, port, bytes.Repeat([]byte{2}, wire.MaxDatagramSize))
	secondAddress := exchangeDatagram(t, second, port, []byte{1})
	if address := firstAddress.Addr().WithZone("").Unmap(); address != viewerAddress {
		t.Errorf("the worker sees address %s, expected %s", address, viewerAddress)
	}
	port.Begin(firstAddress, 3)
	copy(port.Reserve(1), "a")
	port.AppendShared([]byte("bcdef"), nil)
	copy(port.Reserve(2), "gh")
	port.Add(port.socket.GetLocalAddress(), []byte("udp"))
	port.Add(secondAddress, []byte("second"))
	port.Flush()
	expectDatagrams(t, first, []byte("abc"), []byte("def"), []byte("gh"))
	expectDatagrams(t, second, []byte("second"))
	receiver := port.socket.NewReceiver(1, 16)
	testutil.WaitUntil(t, "the UDP datagram arrives", func() bool {
		return slices.ContainsFunc(testutil.RequireValue(receiver.Poll()), func(message udp.Message) bool { return string(message.Data) == "udp" })
	})
}

func TestSessionHasTheSameWorkerOnBothTransports(t *testing.T) {
	ports, dial := startRouter(t, 3, sendAtOnce)
	conn := dial()
	for range 30 {
		datagram := make([]byte, wire.HeaderSize)
		rand.Read(datagram)
		ports[0].socket.Send(ports[0].socket.GetLocalAddress(), datagram)
		index := -1
		testutil.WaitUntil(t, "the UDP datagram arrives", func() bool {
			index = slices.IndexFunc(ports, func(port *Port) bool { return len(testutil.RequireValue(port.socket.NewReceiver(1, 16).Poll())) > 0 })
			return index >= 0
		})
		exchangeDatagram(t, conn, ports[index], datagram)
	}
}

func TestSlowConnectionDropsMessagesWithoutBlockingTheWorker(t *testing.T) {
	blocked, released := make(chan struct{}, maxQueuedCount), make(chan struct{})
	ports, dial := startRouter(t, 1, func(int, int, time.Time, *atomic.Int64) error {
		blocked <- struct{}{}
		<-released
		return nil
	})
	port, conn, datagram := ports[0], dial(), make([]byte, tunnel.MaxDatagramLength)
	address := exchangeDatagram(t, conn, port, []byte{1})
	port.Add(address, datagram)
	port.Flush()
	<-blocked
	for range 1000 {
		port.Add(address, datagram)
	}
	port.Add(address, []byte("last"))
	port.Flush()
	close(released)
	expectDatagrams(t, conn, append(slices.Repeat([][]byte{datagram}, 1+maxQueuedLength/len(datagram)), []byte("last"))...)
}
