package connlimit

import (
	"errors"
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

// acceptFrom returns the client's and the listener's view of a new connection from address.
func acceptFrom(listener net.Listener, address string) (*addressedConn, *Conn) {
	connection, pipes := &addressedConn{address: address}, listener.(*limitedListener).Listener.(*pipeListener)
	pipes.pending = append(pipes.pending, connection)
	return connection, testutil.RequireValue(listener.Accept()).(*Conn)
}

func TestConnectionCountFollowsClosesAndTheCurrentLimit(t *testing.T) {
	maxCount := 2
	listener := NewFairListener(&pipeListener{}, func() int { return maxCount })
	oldest, _ := acceptFrom(listener, "192.0.2.1")
	_, accepted := acceptFrom(listener, "192.0.2.1")
	// A second Close must not release the other connection's slot.
	testutil.RequireSuccess(t, errors.Join(accepted.Close(), accepted.Close()))
	maxCount = 4
	for openCount := 2; openCount <= maxCount+1; openCount++ {
		if acceptFrom(listener, "192.0.2.1"); oldest.isClosed != (openCount > maxCount) {
			t.Fatalf("with %d connections and a limit of %d, the oldest has isClosed = %v", openCount, maxCount, oldest.isClosed)
		}
	}
}

func TestNewConnectionOutlastsOlderOnesOfOtherAddresses(t *testing.T) {
	const maxCount = 50
	listener := NewFairListener(&pipeListener{}, func() int { return maxCount })
	var connections []*addressedConn
	for index := range 2 * maxCount {
		connection, _ := acceptFrom(listener, "192.0.2."+strconv.Itoa(index))
		connections = append(connections, connection)
	}
	for index, connection := range connections {
		if connection.isClosed != (index < maxCount) {
			t.Fatalf("connection %d has isClosed = %v, expected only the first %d to be closed", index, connection.isClosed, maxCount)
		}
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
		listener := NewFairListener(pipes, func() int { return 1000 })
		connect := func(address, owner string) *addressedConn {
			connection, accepted := acceptFrom(listener, address)
			if owner != "" {
				accepted.SetOwner(owner)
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

func TestParallelConnectionsOutlastIdleOnesOfManyAddresses(t *testing.T) {
	const maxCount = 200
	listener := NewFairListener(&pipeListener{}, func() int { return maxCount })
	for index := range maxCount {
		acceptFrom(listener, "192.0.2."+strconv.Itoa(index))
	}
	first, _ := acceptFrom(listener, "198.51.100.1")
	for index := range 9 {
		if acceptFrom(listener, "198.51.100.1"); first.isClosed {
			t.Fatalf("connection %d of an address closed its first", index+2)
		}
	}
}
