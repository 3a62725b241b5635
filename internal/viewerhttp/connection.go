package viewerhttp

import (
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/connlimit"
	"github.com/bolero-sports/spillway/internal/tlsbatch"
)

var errOverloaded = errors.New("handshake refused because the server is overloaded")

// TakeRetransmittedLength returns the bytes that TCP has retransmitted on the
// request's connection since the previous call, or 0 if the kernel does not say.
func TakeRetransmittedLength(request *http.Request) int {
	connection := getConnection(request)
	if connection == nil {
		return 0
	}
	previousLength := connection.retransmittedLength
	connection.retransmittedLength = max(previousLength, connection.getTCPInfo().Bytes_retrans)
	return int(connection.retransmittedLength - previousLength)
}

// getConnection returns nil for a request that did not come through Serve.
func getConnection(request *http.Request) *viewerConnection {
	connection, _ := tlsbatch.GetConnection(request).(*viewerConnection)
	return connection
}

// viewerListener wraps the result of connlimit.NewListener.
type viewerListener struct {
	net.Listener
	shouldShed func(queueDelay time.Duration) bool
}

func (l *viewerListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &viewerConnection{Conn: connection, socket: connection.(*connlimit.Conn).Conn.(syscall.Conn), shouldShed: l.shouldShed}, nil
}

// viewerConnection lies below TLS.
type viewerConnection struct {
	net.Conn
	socket syscall.Conn
	// shouldShed is nil after the first read.
	shouldShed          func(queueDelay time.Duration) bool
	retransmittedLength uint64
}

// Read offers the connection for shedding when its ClientHello is read, before any costly step of the handshake.
func (c *viewerConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if shouldShed := c.shouldShed; shouldShed != nil && err == nil {
		c.shouldShed = nil
		// The kernel's arrival time covers the wait in the backlog and for a core, and not the viewer's round trip.
		if shouldShed(time.Duration(c.getTCPInfo().Last_data_recv) * time.Millisecond) {
			return 0, errOverloaded
		}
	}
	return length, err
}

// getTCPInfo returns the zero value for a closed connection.
func (c *viewerConnection) getTCPInfo() (info unix.TCPInfo) {
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *current
			}
		})
	}
	return info
}
