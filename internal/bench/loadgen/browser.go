package loadgen

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/webtransport/webtransporttest"
)

const (
	// browserBatchInterval is how long a browser's packets collect before its QUIC connection reads them. The
	// connection acknowledges each batch, which gives the servers about as many packets as Chromium does (journal/browser-transport.md).
	browserBatchInterval = 2 * time.Millisecond
	// browserPacketQueueLength and browserDatagramQueueLength bound what waits for a session's goroutines. The rest is dropped.
	browserPacketQueueLength, browserDatagramQueueLength = 1024, 4
	// browserOutputQueueLength bounds the output of all sessions that waits for their shard.
	browserOutputQueueLength = 1 << 14
)

var errBrowserAddress = errors.New("webtransport_share needs an address for each viewer, which a run on several machines does not have")

// browserConnection is the WebTransport session of an emulated browser with one server. It is also the net.PacketConn of
// that session's QUIC connection, whose packets cross the viewer's link. The connection runs in real time.
type browserConnection struct {
	net.PacketConn // nil; QUIC calls only the methods below
	viewer         *emulatedViewer
	server         *server
	ctx            context.Context
	cancel         context.CancelFunc
	// batch holds the packets that have crossed the link since the viewer last ran. Only the shard uses it.
	batch [][]byte
	// batches is for ReadFrom, which has not returned unreadPackets yet.
	batches       chan [][]byte
	unreadPackets [][]byte
	datagrams     chan []byte
}

// browserOutput is a QUIC packet for the link, or a datagram for the viewer that arrived at arrival.
type browserOutput struct {
	session  *browserConnection
	data     []byte
	arrival  time.Duration
	isPacket bool
}

// sendOverSession opens a session with server unless the viewer has one, and queues a copy of datagram.
func (v *emulatedViewer) sendOverSession(server *server, datagram []byte) {
	session := v.browserConnections[server]
	if session == nil || session.ctx.Err() != nil {
		session = &browserConnection{
			viewer: v, server: server, batches: make(chan [][]byte, browserPacketQueueLength), datagrams: make(chan []byte, browserDatagramQueueLength),
		}
		session.ctx, session.cancel = context.WithCancel(v.shard.browserContext)
		v.browserConnections[server] = session
		go session.forwardDatagrams()
	}
	select {
	case session.datagrams <- slices.Clone(datagram):
	default:
	}
}

// flushBrowserPackets passes the packets that have arrived to the viewer's connections.
func (v *emulatedViewer) flushBrowserPackets() {
	for _, session := range v.browserConnections {
		if len(session.batch) > 0 && len(session.batches) < cap(session.batches) {
			session.batches <- session.batch
		}
		session.batch = nil
	}
}

// handleBrowserOutputs puts the sessions' packets on their links, and their datagrams into the viewers' inboxes.
func (s *shard) handleBrowserOutputs() {
	for range len(s.browserOutputs) {
		output := <-s.browserOutputs
		v := output.session.viewer
		if output.isPacket {
			v.passUpstream(max(v.clock, output.arrival), output.session.server, output.data)
		} else if _, isPresent := s.viewers[v]; isPresent {
			v.inbox.pushPacket(packet{arrival: output.arrival, message: s.copyMessage(output.session.server, output.data), length: uint16(len(output.data))})
			v.scheduleWakeUp(output.arrival)
		}
	}
}

// forwardDatagrams runs the session until it fails, the server closes it, or the shard stops.
func (b *browserConnection) forwardDatagrams() {
	defer b.cancel()
	stream, err := webtransporttest.Dial(b.ctx, b, net.UDPAddrFromAddrPort(b.server.address))
	if err != nil {
		return
	}
	go func() {
		for b.ctx.Err() == nil {
			select {
			case datagram := <-b.datagrams:
				_ = stream.SendDatagram(datagram) // A failure is a lost datagram.
			case <-b.ctx.Done():
			}
		}
	}()
	for datagram, err := stream.ReceiveDatagram(b.ctx); err == nil; datagram, err = stream.ReceiveDatagram(b.ctx) {
		b.postOutput(datagram, false)
	}
}

func (b *browserConnection) postOutput(data []byte, isPacket bool) {
	select {
	case b.viewer.shard.browserOutputs <- browserOutput{session: b, data: data, arrival: b.viewer.shard.getTime(), isPacket: isPacket}:
	case <-b.ctx.Done():
	}
}

func (b *browserConnection) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if len(b.unreadPackets) == 0 {
		select {
		case b.unreadPackets = <-b.batches:
		case <-b.ctx.Done():
			return 0, nil, net.ErrClosed
		}
	}
	length := copy(buffer, b.unreadPackets[0])
	b.unreadPackets = b.unreadPackets[1:]
	return length, net.UDPAddrFromAddrPort(b.server.address), nil
}

func (b *browserConnection) WriteTo(packet []byte, _ net.Addr) (int, error) {
	b.postOutput(slices.Clone(packet), true)
	return len(packet), nil
}

func (b *browserConnection) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(b.viewer.address, 0))
}

// SetReadDeadline ends the session, because QUIC calls it only to interrupt ReadFrom once its connection is closed.
func (b *browserConnection) SetReadDeadline(time.Time) error {
	b.cancel()
	return nil
}
