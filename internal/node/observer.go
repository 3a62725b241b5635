package node

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// SetWriteObserver makes each write to a TCP connection of HTTPClient or of the node's listener call observe, which must not block.
// So does the supervisor's traffic for service addresses.
func (e *Environment) SetWriteObserver(observe func(byteCount int)) { e.writeObserver.Store(&observe) }

func (e *Environment) observeWrite(byteCount int) {
	if observe := e.writeObserver.Load(); observe != nil {
		(*observe)(byteCount)
	}
}

// StopObservingWrites exempts an accepted connection from SetWriteObserver.
func StopObservingWrites(connection net.Conn) {
	if gated, ok := connection.(*overload.Conn); ok {
		connection = gated.Conn
	}
	if observed, ok := connection.(*observedConnection); ok {
		observed.isExempt.Store(true)
	}
}

// observeWrites returns a nil or emulated connection unchanged.
func (e *Environment) observeWrites(connection net.Conn) net.Conn {
	if socket, ok := connection.(*net.TCPConn); ok {
		return &observedConnection{TCPConn: socket, env: e}
	}
	return connection
}

type observedConnection struct {
	*net.TCPConn
	env      *Environment
	isExempt atomic.Bool
}

func (c *observedConnection) Write(data []byte) (int, error) {
	if observe := c.env.writeObserver.Load(); observe != nil && !c.isExempt.Load() {
		(*observe)(len(data))
	}
	return c.TCPConn.Write(data)
}

type observedListener struct {
	net.Listener
	env *Environment
}

func (l observedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return l.env.observeWrites(connection), err
}

type observedDialer struct {
	Network
	env *Environment
}

func (d observedDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := d.Network.DialContext(ctx, network, address)
	return d.env.observeWrites(connection), err
}
