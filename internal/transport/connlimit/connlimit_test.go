package connlimit

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"strconv"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// pipeListener accepts the server ends in pending, and then fails with net.ErrClosed.
type pipeListener struct {
	net.Listener
	pending []net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if len(l.pending) == 0 {
		return nil, net.ErrClosed
	}
	next := l.pending[0]
	l.pending = l.pending[1:]
	return next, nil
}

func (l *pipeListener) connectClient() net.Conn {
	client, server := net.Pipe()
	l.pending = append(l.pending, server)
	return client
}

func TestExcessConnectionsAreClosedUntilASlotIsReleased(t *testing.T) {
	pipes := &pipeListener{}
	listener := NewListener(pipes, 2)
	pipes.connectClient()
	defer testutil.RequireValue(listener.Accept()).Close()
	for range 2 {
		pipes.connectClient()
		refused := pipes.connectClient()
		accepted := testutil.RequireValue(listener.Accept())
		if connection, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("got connection %v and error %v above the limit, expected net.ErrClosed", connection, err)
		}
		if _, err := refused.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the refused client got error %v, expected io.EOF", err)
		}
		// A second Close must not release the other connection's slot.
		testutil.RequireSuccess(t, errors.Join(accepted.Close(), accepted.Close()))
	}
}

// addressedConn is a connection that only has an address and can be closed.
type addressedConn struct {
	net.Conn
	address  string
	isClosed bool
}

func (c *addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.address), 1))
}

func (c *addressedConn) Close() error {
	c.isClosed = true
	return nil
}

func TestIdleConnectionsCannotDisplaceViewersBehindOneNAT(t *testing.T) {
	for name, getClient := range map[string]func(index int) (address, owner string){
		"one address":         func(int) (string, string) { return "192.0.2.1", "" },
		"the NAT's address":   func(int) (string, string) { return "198.51.100.1", "" },
		"many IPv6 addresses": func(index int) (string, string) { return "2001:db8:" + strconv.Itoa(index) + "::1", "" },
		"one subject":         func(int) (string, string) { return "192.0.2.1", "mallory" },
	} {
		pipes := &pipeListener{}
		listener := NewFairListener(pipes, 1000)
		connect := func(address, owner string) *addressedConn {
			connection := &addressedConn{address: address}
			pipes.pending = append(pipes.pending, connection)
			if accepted := testutil.RequireValue(listener.Accept()); owner != "" {
				accepted.(*Conn).SetOwner(owner)
			}
			return connection
		}
		var viewers []*addressedConn
		for index := range 5000 {
			connect(getClient(index))
			if index%7 == 0 {
				viewers = append(viewers, connect("198.51.100.1", strconv.Itoa(len(viewers)/2)))
			}
		}
		for index, viewer := range viewers {
			if viewer.isClosed {
				t.Fatalf("%s: connection %d of the %d behind the NAT was closed", name, index, len(viewers))
			}
		}
	}
}
