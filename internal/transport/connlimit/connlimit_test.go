package connlimit

import (
	"errors"
	"io"
	"net"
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
