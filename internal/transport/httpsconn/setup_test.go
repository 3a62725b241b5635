package httpsconn

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

func runWithEachServer(t *testing.T, check func(t *testing.T, usesLoop bool)) {
	t.Run("net/http", func(t *testing.T) { check(t, false) })
	t.Run("loop", func(t *testing.T) { check(t, true) })
}

func ignoreCheckpoint(*checkpoint.Checkpoint) error { return nil }

// newTestServer has timeouts that no test reaches.
func newTestServer(handler http.Handler) *http.Server {
	server := &http.Server{Handler: handler, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour, ErrorLog: log.New(io.Discard, "", 0)}
	ConfigureServer(server)
	return server
}

// singleListener returns one connection, and then waits for Close.
type singleListener struct {
	net.Listener
	connections chan net.Conn
	close       func()
}

func newSingleListener(connection net.Conn) singleListener {
	connections := make(chan net.Conn, 1)
	connections <- connection
	return singleListener{connections: connections, close: sync.OnceFunc(func() { close(connections) })}
}

func (l singleListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l singleListener) Close() error {
	l.close()
	return nil
}

// wakeConnections is what a listener does after it has closed a transport. It returns their number.
func wakeConnections(loop *Loop) int {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	for c := range loop.connections {
		c.wake()
	}
	return len(loop.connections)
}

// testSetup describes a server with one connection. Only handler is required.
type testSetup struct {
	handler   http.HandlerFunc
	store     functionStore
	usesLoop  bool
	suite     uint16
	configure func(*http.Server)
	// lingers keeps input that follows the server's close from causing a reset.
	lingers bool
	// isDraining, if not nil, implements Draining.
	isDraining func() bool
}

type drainingSocket struct {
	countingSocket
	isDraining func() bool
}

func (s drainingSocket) IsDraining() bool { return s.isDraining() }

type lingeringSocket struct{ countingSocket }

func (s lingeringSocket) Close() error {
	go func() {
		_, _ = s.CloseWrite(), s.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, s.TCPConn)
		_ = s.TCPConn.Close()
	}()
	return nil
}

func (s testSetup) dial(t *testing.T) *tls.Conn {
	tcpListener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer tcpListener.Close()
	connection := tls.Client(testutil.RequireValue(net.Dial("tcp", tcpListener.Addr().String())), newClientConfig(s.suite))
	var socket net.Conn = countingSocket{testutil.RequireValue(tcpListener.Accept()).(*net.TCPConn), new(atomic.Int64)}
	if s.lingers {
		socket = lingeringSocket{socket.(countingSocket)}
	}
	if s.isDraining != nil {
		socket = drainingSocket{socket.(countingSocket), s.isDraining}
	}
	server, options := newTestServer(s.handler), Options{TLSConfig: getServerConfig(), Lifetime: t.Context()}
	if s.configure != nil {
		s.configure(server)
	}
	if s.store != nil {
		options.Stores = []checkpoint.Store{s.store}
	}
	var listener net.Listener = newSingleListener(NewServer(options).NewConn(socket))
	if s.usesLoop {
		loop := testutil.RequireValue(NewLoop(server, listener, LoopOptions{Handler: s.handler}))
		t.Cleanup(loop.CloseConnections)
		listener = loop
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _, _, _ = connection.Close(), listener.Close(), server.Close() })
	return connection
}

// hasUnreadBytes reports whether the kernel holds received bytes.
func (c *Conn) hasUnreadBytes() bool {
	length := 0
	_ = c.socket.Control(func(descriptor uintptr) { length, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) }) // A closed socket has none.
	return length > 0
}
