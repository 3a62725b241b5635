package client

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
)

const (
	// tunnelQueueLength bounds the datagrams that wait for a handshake or a full
	// window. The protocol repeats every message, so the rest can be dropped.
	tunnelQueueLength = 8
	dialTimeout       = 5 * time.Second
	// An overloaded server refuses a connection by closing it, so the delay after a failed handshake doubles.
	minRedialDelay, maxRedialDelay = 250 * time.Millisecond, 4 * time.Second
	// tunnelIdleTimeout ends a tunnel that delivers nothing: the viewer no longer talks to its server, or the
	// connection has lost its path, which TCP takes minutes to notice. A working edge is never silent this long.
	tunnelIdleTimeout = 5 * time.Second
	// flushTimeout is how long a closing tunnel may take to send the viewer's last datagrams.
	flushTimeout = 200 * time.Millisecond
)

// tunnelWriter is the sending side of the tunnel to one server.
type tunnelWriter struct {
	datagrams chan []byte
	cancel    context.CancelFunc
}

func (w *tunnelWriter) enqueueDatagram(datagram []byte) {
	select {
	case w.datagrams <- slices.Clone(datagram):
	default:
	}
}

func (w *tunnelWriter) close() {
	close(w.datagrams)
	w.cancel()
}

// dialTarget makes a tunnel reach one of the steering nodes that share hostPort. It is the value of dialTargetKey in the context of a dial.
type dialTarget struct {
	hostPort string
	address  netip.AddrPort
}

type dialTargetKey struct{}

// startTunnel dials in the background. When the tunnel ends it leaves the table, so the next datagram dials again.
func (n *network) startTunnel(server *peer) *tunnelWriter {
	address, hostPort, redialDelay := server.address, server.httpsHost, max(server.redialDelay, minRedialDelay)
	ctx, cancel := context.WithCancel(context.Background())
	if !server.isEdge {
		ctx = context.WithValue(ctx, dialTargetKey{}, dialTarget{hostPort, address})
	}
	writer := &tunnelWriter{datagrams: make(chan []byte, tunnelQueueLength), cancel: cancel}
	n.stream.goroutines.Go(func() {
		defer cancel()
		if err := n.runTunnel(ctx, writer, address, hostPort); err != nil && ctx.Err() == nil {
			n.logger.Warn("HTTPS tunnel failed", "server", hostPort, "error", err)
			_ = wait.Sleep(ctx, redialDelay)
		} else {
			redialDelay = 0
		}
		n.stream.mutex.Lock()
		defer n.stream.mutex.Unlock()
		server.redialDelay = min(2*redialDelay, maxRedialDelay)
		if n.tunnels[address] == writer {
			delete(n.tunnels, address)
		}
	})
	return writer
}

// runTunnel returns an error only for a failed handshake.
func (n *network) runTunnel(ctx context.Context, writer *tunnelWriter, address netip.AddrPort, hostPort string) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := tunnel.Dial(dialContext, newTunnelClient(n.options), hostPort)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(flushTimeout, func() { _ = connection.Close() }) })()
	receiverDone := make(chan struct{})
	n.stream.goroutines.Go(func() {
		defer close(receiverDone)
		n.receiveFromTunnel(connection, address)
	})
	for {
		select {
		case datagram, isOpen := <-writer.datagrams:
			if !isOpen || connection.Send(datagram) != nil {
				return nil
			}
		case <-receiverDone:
			return nil
		}
	}
}

func (n *network) receiveFromTunnel(connection *tunnel.Conn, address netip.AddrPort) {
	idleTimer := time.AfterFunc(tunnelIdleTimeout, func() { _ = connection.Close() })
	defer idleTimer.Stop()
	buffer := make([]byte, tunnel.MaxDatagramLength)
	for {
		datagram, err := connection.Receive(buffer)
		if err != nil {
			return
		}
		idleTimer.Reset(tunnelIdleTimeout)
		n.stream.handleDatagram(time.Now(), TransportHTTPS, address, datagram)
	}
}
