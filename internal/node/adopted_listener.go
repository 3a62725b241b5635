package node

import (
	"net"
	"sync"
	"syscall"

	"github.com/bolero-sports/spillway/internal/system/supervision"
)

// adoptedBacklog is the default of net.core.somaxconn. The supervisor's listener has a backlog behind it.
const adoptedBacklog = 4096

// adoptedListener returns the connections that the supervisor has accepted on other nodes' service addresses. They wait in
// its own queue, so that a busy server delays no other message of the supervisor.
type adoptedListener struct {
	channel     *supervision.Channel
	connections chan adoptedConnection
	closed      chan struct{}
	closeOnce   sync.Once
}

type adoptedConnection struct {
	net.Conn
	// mayReturn is supervision.Notice.MayReturn.
	mayReturn bool
}

func newAdoptedListener(channel *supervision.Channel) *adoptedListener {
	return &adoptedListener{channel: channel, connections: make(chan adoptedConnection, adoptedBacklog), closed: make(chan struct{})}
}

// addConnection waits only while the backlog is full.
func (l *adoptedListener) addConnection(connection adoptedConnection) {
	l.connections <- connection
	select {
	case <-l.closed:
		l.returnConnections()
	default:
	}
}

// returnConnections leaves the queue to the node's next process.
func (l *adoptedListener) returnConnections() {
	for {
		select {
		case connection := <-l.connections:
			if connection.mayReturn {
				_ = l.channel.SendMessage(supervision.Heartbeat{ReturnsConnection: true}, connection.Conn.(syscall.Conn)) // After a failure, the connection ends.
			}
			connection.Close()
		default:
			return
		}
	}
}

func (l *adoptedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection.Conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *adoptedListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *adoptedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	l.returnConnections()
	return nil
}
