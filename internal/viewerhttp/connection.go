package viewerhttp

import (
	"net"
	"net/http"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/tlsbatch"
)

// TakeRetransmittedLength returns the bytes that TCP has retransmitted on the
// request's connection since the previous call, or 0 if the kernel does not say.
func TakeRetransmittedLength(request *http.Request) int {
	connection := getConnection(request)
	if connection == nil {
		return 0
	}
	previousLength := connection.retransmittedLength
	if raw, err := connection.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // fails only on a closed connection
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				connection.retransmittedLength = info.Bytes_retrans
			}
		})
	}
	return int(connection.retransmittedLength - previousLength)
}

// getConnection returns nil for a request that did not come through Serve.
func getConnection(request *http.Request) *viewerConnection {
	connection, _ := tlsbatch.GetConnection(request).(*viewerConnection)
	return connection
}

// viewerListener accepts at most cap(slots) connections at a time. netutil.LimitListener would hide their descriptors.
type viewerListener struct {
	net.Listener
	slots chan struct{}
	done  <-chan struct{}
}

func (l *viewerListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.done:
		return nil, http.ErrServerClosed
	}
	releaseSlot := sync.OnceFunc(func() { <-l.slots })
	connection, err := l.Listener.Accept()
	if err != nil {
		releaseSlot()
		return nil, err
	}
	return &viewerConnection{Conn: connection, releaseSlot: releaseSlot}, nil
}

// viewerConnection lies below TLS, and frees its slot when closed.
type viewerConnection struct {
	net.Conn
	releaseSlot         func()
	retransmittedLength uint64
}

func (c *viewerConnection) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}
