package rawsocket

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func listenUDP(t *testing.T, address string) (*net.UDPConn, netip.AddrPort) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		t.Skipf("cannot listen on %s: %v", address, err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket, netip.MustParseAddrPort(socket.LocalAddr().String())
}

func TestDatagramsKeepTheirDataAndSource(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			sender, source := listenUDP(t, address)
			receiver, destination := listenUDP(t, address)
			// The later reads of a burst take the other system call.
			const datagramCount = 2 * maxRawReadCount
			for index := range byte(datagramCount) {
				if !TrySend(sender, []byte{index, index}, destination) {
					t.Fatalf("datagram %d was not sent", index)
				}
			}
			reader, buffer := NewReader(receiver), make([]byte, 8)
			for index := range byte(datagramCount) {
				if message, err := reader.ReadMessage(buffer, nil); err != nil || message != (Message{Length: 2, Source: source}) || buffer[1] != index {
					t.Fatalf("got %+v, %v and error %v, expected datagram %d from %s", message, buffer, err, index, source)
				}
			}
			go receiver.Close()
			if _, err := reader.ReadMessage(buffer, nil); !errors.Is(err, net.ErrClosed) {
				t.Errorf("got error %v after Close, expected net.ErrClosed", err)
			}
		})
	}
}

func TestTrySendReturnsAtAFullBuffer(t *testing.T) {
	pair := testutil.RequireValue(unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	sender, receiver := os.NewFile(uintptr(pair[0]), "sender"), os.NewFile(uintptr(pair[1]), "receiver")
	defer receiver.Close()
	sentCount := 0
	for TrySend(sender, []byte("data"), netip.AddrPort{}) {
		sentCount++
	}
	sender.Close()
	reader, receivedCount := NewReader(receiver), 0
	for testutil.RequireValue(reader.ReadMessage(make([]byte, 8), nil)).Length > 0 {
		receivedCount++
	}
	if sentCount == 0 || receivedCount != sentCount {
		t.Errorf("sent %d messages, and received %d", sentCount, receivedCount)
	}
}
