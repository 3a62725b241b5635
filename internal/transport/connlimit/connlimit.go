// Package connlimit bounds the open connections of a TCP listener.
package connlimit

import (
	"net"
	"sync"
)

// NewListener returns a listener whose connections are of type *Conn. While maxCount are open
// it closes further ones at once, so that their clients turn elsewhere. netutil.LimitListener
// would leave them in the kernel's backlog until they time out.
func NewListener(listener net.Listener, maxCount int) net.Listener {
	return &limitedListener{Listener: listener, slots: make(chan struct{}, maxCount)}
}

type limitedListener struct {
	net.Listener
	slots chan struct{}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		select {
		case l.slots <- struct{}{}:
			return &Conn{Conn: connection, releaseSlot: sync.OnceFunc(func() { <-l.slots })}, nil
		default:
			_ = connection.Close() // The refusal has no caller to report to.
		}
	}
}

// Conn is an accepted connection.
type Conn struct {
	net.Conn
	releaseSlot func()
}

// Close closes the connection and makes room for another.
func (c *Conn) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}
