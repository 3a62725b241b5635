package viewerhttp

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEndOfTheFirstSegmentKeepsAWithheldClose(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := &viewerConnection{socket: testutil.RequireValue(listener.(*net.TCPListener).SyscallConn())}
	for initial, expected := range map[int]int{tcptuning.DuplicatePriority: 0, tcprepair.WithheldClosePriority: tcprepair.WithheldClosePriority} {
		connection.setPriority(initial)
		connection.endFirstSegment()
		testutil.RequireSuccess(t, connection.socket.Control(func(descriptor uintptr) {
			if actual := testutil.RequireValue(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY)); actual != expected {
				t.Errorf("the priority %d has become %d, expected %d", initial, actual, expected)
			}
		}))
	}
}
