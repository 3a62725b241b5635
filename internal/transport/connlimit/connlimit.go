// Package connlimit bounds the open connections of a TCP listener.
package connlimit

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bolero-sports/spillway/internal/transport/owners"
)

const (
	// anonymousFraction of a full listener's connections is reserved for clients that have not authenticated yet.
	anonymousFraction = 0.125
	// An address may hold addressFraction of the anonymous connections, such as an encoder's parallel handshakes, before it yields first.
	addressFraction = 1.0 / 16
	// ipv6PrefixLength is the part of an IPv6 address that one client cannot vary.
	ipv6PrefixLength = 64
)

// NewFairListener returns a listener whose connections are of type *Conn. While getMaxCount() connections are open, a new
// one replaces the oldest of the address or owner that holds the most, so that idle connections cannot lock others out.
// If anonymous connections are spread over many addresses, it replaces the oldest of all of them.
func NewFairListener(listener net.Listener, getMaxCount func() int) net.Listener {
	return &limitedListener{Listener: listener, getMaxCount: getMaxCount}
}

type connectionKey struct{}

// AttachConnection is the ConnContext of an http.Server that listens directly on the result of NewFairListener.
func AttachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// SetOwner calls Conn.SetOwner on the connection that AttachConnection has added to ctx, if any.
func SetOwner(ctx context.Context, owner string) {
	if connection, ok := ctx.Value(connectionKey{}).(*Conn); ok {
		connection.SetOwner(owner)
	}
}

type limitedListener struct {
	net.Listener
	getMaxCount func() int

	mutex sync.Mutex
	// anonymous groups connections by address, and authenticated by the argument of SetOwner.
	anonymous, authenticated owners.Index[*Conn]
	// anonymousByAge holds the same connections as anonymous, oldest first.
	anonymousByAge list.List
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &Conn{Conn: accepted, listener: l}
		victim := l.addConnection(connection)
		if victim != nil {
			_ = victim.Close() // The refusal has no caller to report to.
			if victim.handleReplacement != nil {
				victim.handleReplacement()
			}
		}
		if victim != connection {
			return connection, nil
		}
	}
}

// addConnection returns the connection to close in order to stay within the limit, or nil.
func (l *limitedListener) addConnection(connection *Conn) *Conn {
	maxCount := l.getMaxCount()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.moveToIndex(&l.anonymous, formatAddressOwner(connection.RemoteAddr()))
	if l.anonymous.GetTotalCount()+l.authenticated.GetTotalCount() <= maxCount {
		return nil
	}
	if l.authenticated.GetTotalCount() > 0 && float64(l.anonymous.GetTotalCount()-1) <= anonymousFraction*float64(maxCount) {
		return l.authenticated.GetLargest().GetOldest()
	}
	if largest := l.anonymous.GetLargest(); float64(largest.GetCount()) > addressFraction*float64(l.anonymous.GetTotalCount()) {
		return largest.GetOldest()
	}
	return l.anonymousByAge.Front().Value.(*Conn)
}

func formatAddressOwner(address net.Addr) string {
	tcpAddress, _ := address.(*net.TCPAddr)
	ip := tcpAddress.AddrPort().Addr().Unmap()
	if prefix, err := ip.Prefix(ipv6PrefixLength); err == nil {
		ip = prefix.Addr()
	}
	return string(ip.AsSlice())
}

// Conn is an accepted connection.
type Conn struct {
	net.Conn
	listener *limitedListener
	// hasOwner spares the further calls of SetOwner the listener's mutex.
	hasOwner atomic.Bool
	// handleReplacement is optional.
	handleReplacement func()
	// index is nil once the connection is closed. The listener's mutex guards these fields.
	index      *owners.Index[*Conn]
	entry      owners.Entry[*Conn]
	owner      string
	ageElement *list.Element
}

// SetOwner counts the connection for an authenticated owner instead of its address, which
// thousands of viewers behind one NAT may share. Only the first call has an effect.
func (c *Conn) SetOwner(owner string) {
	if c.hasOwner.Load() {
		return
	}
	defer c.hasOwner.Store(true)
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.index == &c.listener.anonymous {
		c.moveToIndex(&c.listener.authenticated, owner)
	}
}

// GetOwner returns the argument of SetOwner and true, or else an encoding of the client's address and false.
func (c *Conn) GetOwner() (owner string, isAuthenticated bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	return c.owner, c.index == &c.listener.authenticated
}

// OnReplacement makes Accept call handle after it has closed c for a newer connection. It must be called by the goroutine that calls Accept.
func (c *Conn) OnReplacement(handle func()) { c.handleReplacement = handle }

// GetSocket returns nil if the inner listener's connections are not sockets.
func (c *Conn) GetSocket() syscall.RawConn {
	connection, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return nil
	}
	socket, _ := connection.SyscallConn() // It fails only for a nil connection.
	return socket
}

// Close closes the connection and frees its slot.
func (c *Conn) Close() error {
	c.listener.mutex.Lock()
	c.moveToIndex(nil, "")
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

func (c *Conn) moveToIndex(index *owners.Index[*Conn], owner string) {
	if c.index != nil {
		c.index.Remove(c.entry)
	}
	switch &c.listener.anonymous {
	case c.index:
		c.listener.anonymousByAge.Remove(c.ageElement)
	case index:
		c.ageElement = c.listener.anonymousByAge.PushBack(c)
	}
	c.index, c.owner = index, owner
	if index != nil {
		c.entry = index.Add(owner, c)
	}
}
