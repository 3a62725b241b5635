package overload

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// connectionCostFactor relates a new connection's cost, up to its first response, to the time of the server's first TLS flight.
const connectionCostFactor = 2

// NewListener passes each connection through the gate that selectGate returns for its client, and closes
// a refused one before its TLS handshake. Until then they wait in the kernel's backlog, at no cost.
func NewListener(listener net.Listener, selectGate func(client net.Addr) *Gate) net.Listener {
	return gatedListener{listener, selectGate}
}

type gatedListener struct {
	net.Listener
	selectGate func(net.Addr) *Gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if gated := (&Conn{Conn: connection}); gated.passGate(l.selectGate(connection.RemoteAddr())) {
			return gated, nil
		}
	}
}

// NewClassifyingListener is NewListener for a selectGate that needs the start of the ClientHello. No gate's queue delays another's.
func NewClassifyingListener(listener net.Listener, selectGate func(firstBytes []byte) *Gate) net.Listener {
	return classifyingListener{listener, selectGate}
}

type classifyingListener struct {
	net.Listener
	selectGate func([]byte) *Gate
}

func (l classifyingListener) Accept() (net.Conn, error) {
	runtime.Gosched() // A burst of connections must not become runnable at once.
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: connection, selectGate: l.selectGate}, nil
}

// Conn is an accepted connection, which charges its handshake to its gate.
type Conn struct {
	net.Conn
	// gate is nil until the first Read has called selectGate.
	gate       *Gate
	selectGate func([]byte) *Gate
	// helloTime is the end of the last Read before the first Write, as the time since processStartTime.
	helloTime  atomic.Int64
	hasWritten atomic.Bool
	// recordClose is optional.
	recordClose func()
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	if c.recordClose != nil {
		c.recordClose()
	}
	return c.Conn.Close()
}

// passGate closes the connection if gate refuses it.
func (c *Conn) passGate(gate *Gate) bool {
	if c.gate = gate; gate.Admit(time.Now().Add(-c.measureQueueDelay())) {
		return true
	}
	_ = c.Close() // The refusal has no caller to report to.
	return false
}

func (c *Conn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if c.gate == nil && length > 0 && !c.passGate(c.selectGate(buffer[:length])) {
		return 0, io.EOF
	}
	if length > 0 && !c.hasWritten.Load() {
		c.helloTime.Store(int64(time.Since(processStartTime)))
	}
	return length, err
}

func (c *Conn) Write(data []byte) (int, error) {
	length, err := c.Conn.Write(data)
	if helloTime := c.helloTime.Load(); helloTime != 0 && !c.hasWritten.Swap(true) {
		c.gate.Charge(connectionCostFactor * (time.Since(processStartTime) - time.Duration(helloTime)))
	}
	return length, err
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// measureQueueDelay returns the time since the client's last bytes arrived, which excludes its round trip, or 0 if that is unknown.
func (c *Conn) measureQueueDelay() (delay time.Duration) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return delay
}
