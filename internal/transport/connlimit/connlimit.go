// Package connlimit bounds the open connections of a TCP listener.
package connlimit

import (
	"net"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/owners"
)

const (
	// anonymousFraction of a full listener's connections is reserved for clients that have not authenticated yet.
	anonymousFraction = 0.125
	// ipv6PrefixLength is the part of an IPv6 address that one client cannot vary.
	ipv6PrefixLength = 64
)

// NewListener returns a listener whose connections are of type *Conn. While maxCount are open it
// closes further ones at once, so that their clients turn elsewhere. netutil.LimitListener
// would leave them in the kernel's backlog until they time out.
func NewListener(listener net.Listener, maxCount int) net.Listener {
	return &limitedListener{Listener: listener, maxCount: maxCount}
}

// NewFairListener is NewListener for a public port. While maxCount connections are open, a new one replaces
// the oldest of the address or owner that holds the most, so that idle connections cannot lock others out.
func NewFairListener(listener net.Listener, maxCount int) net.Listener {
	return &limitedListener{Listener: listener, maxCount: maxCount, isFair: true}
}

type limitedListener struct {
	net.Listener
	maxCount int
	isFair   bool

	mutex sync.Mutex
	// anonymous groups connections by address, and authenticated by the argument of SetOwner.
	anonymous, authenticated owners.Index[*Conn]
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
		}
		if victim != connection {
			return connection, nil
		}
	}
}

// addConnection returns the connection to close in order to stay within maxCount, or nil.
func (l *limitedListener) addConnection(connection *Conn) *Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.moveToIndex(&l.anonymous, formatAddressOwner(connection.RemoteAddr()))
	if l.anonymous.GetTotalCount()+l.authenticated.GetTotalCount() <= l.maxCount {
		return nil
	}
	if !l.isFair {
		return connection
	}
	index := &l.anonymous
	if l.authenticated.GetTotalCount() > 0 && float64(l.anonymous.GetTotalCount()-1) <= anonymousFraction*float64(l.maxCount) {
		index = &l.authenticated
	}
	return index.GetLargest().GetOldest()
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
	// index is nil once the connection is closed. The listener's mutex guards both fields.
	index *owners.Index[*Conn]
	entry owners.Entry[*Conn]
}

// SetOwner counts the connection for an authenticated owner instead of its address, which
// thousands of viewers behind one NAT may share. Only the first call has an effect.
func (c *Conn) SetOwner(owner string) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.index == &c.listener.anonymous {
		c.moveToIndex(&c.listener.authenticated, owner)
	}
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
	c.index = index
	if index != nil {
		c.entry = index.Add(owner, c)
	}
}
