package client

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxTunnelCount bounds the connections of a search that asks many steering regions. An edge of its ticket gets one beyond that.
const maxTunnelCount = 16

const transportBoth Transport = "both"

// network carries a stream's datagrams over UDP, HTTPS tunnels, or both. Its
// fields are guarded by the stream's mutex.
//
// While UDP seems to be blocked both transports are used, and the one that brings the first symbol is kept.
// The tunnel can win that race at the end of any outage, so a stream on the tunnel keeps probing UDP.
type network struct {
	stream *Stream
	logger *slog.Logger
	// socket is nil until the next datagram after it has failed, or the network has changed. It can be read without the mutex.
	socket     atomic.Pointer[socket]
	openSocket func() (socket, error)
	evidence   udpEvidence
	probes     probeSchedule
	// isProbing sends feedback over UDP although the tunnel is in use.
	isProbing bool
	options   *Options
	peers     *peerTable
	tunnels   map[netip.AddrPort]*tunnelWriter

	// configured is Options.Transport, and reported the transport that the application last heard of.
	configured, reported Transport
	// active is the transport in use, or transportBoth. viewerPath is its value at the viewer's last ChangePath.
	active, viewerPath Transport
}

func openNetwork(stream *Stream, options *Options, peers *peerTable, openSocket socketOpener) (*network, error) {
	n := &network{
		stream: stream, logger: options.Logger, options: new(*options),
		peers: peers, tunnels: map[netip.AddrPort]*tunnelWriter{},
		configured: options.Transport, reported: TransportUDP, active: cmp.Or(options.Transport, TransportUDP), viewerPath: TransportUDP,
		openSocket: func() (socket, error) { return openSocket(options.LocalAddress, options.Logger) },
	}
	if options.Transport == TransportHTTPS {
		return n, nil
	}
	_, err := n.getSocket()
	return n, err
}

// getSocket opens a socket if there is none.
func (n *network) getSocket() (socket, error) {
	if current := n.socket.Load(); current != nil {
		return *current, nil
	}
	opened, err := n.openSocket()
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	n.socket.Store(&opened)
	n.stream.goroutines.Go(func() {
		// iOS reclaims the sockets of a suspended application.
		if opened.receiveDatagrams(n.handleUDP); n.socket.CompareAndSwap(&opened, nil) {
			opened.close()
		}
	})
	return opened, nil
}

func (n *network) handleUDP(at time.Time, from netip.AddrPort, datagram []byte, isMarked bool) {
	if isMarked {
		n.stream.updateViewer(at, func(time.Duration) { n.stream.viewer.HandleMark(n.peers.ids[from]) })
	}
	n.stream.handleDatagram(at, TransportUDP, from, datagram)
}

func (n *network) sendDatagram(server *peer, datagram []byte) {
	to, now := server.address, time.Now()
	if n.isProbing {
		if header, _ := wire.ParseHeader(datagram); header.Type == wire.TypeFeedback {
			n.sendUDP(server, datagram)
		}
		return
	}
	if n.active != TransportHTTPS {
		n.sendUDP(server, datagram)
		n.evidence.recordSend(now, server.isEdge)
		n.tryUDP(now)
		if n.active == TransportUDP || !n.evidence.isBlocked(now, server.isEdge) {
			return
		}
	}
	if n.tunnels[to] == nil && (server.isEdge || len(n.tunnels) < maxTunnelCount) {
		n.tunnels[to] = n.startTunnel(server)
	}
	if writer := n.tunnels[to]; writer != nil {
		writer.enqueueDatagram(datagram)
	}
}

func (n *network) sendUDP(server *peer, datagram []byte) {
	if !server.route.IsValid() {
		n.findRoute(server)
	}
	if current, err := n.getSocket(); err == nil {
		current.sendDatagram(server.route, datagram)
	}
}

// canReturnToUDP reports whether the stream is on the tunnel only because UDP was silent.
func (n *network) canReturnToUDP() bool {
	return n.configured == TransportAuto && n.active == TransportHTTPS && !n.evidence.dropsSymbols
}

// probeUDP calls sendFeedback twice if a probe is due. The edge answers the first
// feedback over UDP, and the second returns the session to the tunnel at once.
func (n *network) probeUDP(now time.Time, sendFeedback func()) {
	if n.canReturnToUDP() && n.probes.takeProbe(now) {
		n.isProbing = true
		sendFeedback()
		n.isProbing = false
		sendFeedback()
	}
}

// tryUDP selects UDP, and tunnels beside it while it seems to be blocked.
func (n *network) tryUDP(now time.Time) {
	switch {
	case n.configured != TransportAuto:
	case n.evidence.isBlocked(now, true):
		n.setTransport(transportBoth)
	default:
		n.setTransport(TransportUDP)
	}
}

func (n *network) handleUnreachable(cause error) {
	switch {
	case n.configured != TransportAuto:
	case errors.Is(cause, ErrNoAnswer):
		n.evidence.recordTimeout(time.Now())
		n.tryUDP(time.Now())
	case n.active != TransportHTTPS:
		n.evidence.dropsSymbols = true
		n.setTransport(TransportHTTPS)
	}
}

// handleNetworkChange drops the sockets and routes of the previous network, and tries UDP again if that one had blocked it.
func (n *network) handleNetworkChange() {
	n.close()
	for _, server := range n.peers.peers {
		server.route, server.redialDelay = netip.AddrPort{}, 0
	}
	n.viewerPath, n.probes = "", probeSchedule{}
	n.evidence.hasEdgeAnswered, n.evidence.dropsSymbols = false, false
	n.tryUDP(time.Now())
}

// selectTransport ends a race on its first symbol, and reports whether the application must be told.
func (n *network) selectTransport(transport Transport, from netip.AddrPort, datagram []byte) bool {
	if id := n.peers.ids[from]; id != 0 && transport == TransportUDP {
		isEdge := n.peers.getPeer(id).isEdge
		n.evidence.recordAnswer(isEdge)
		if isEdge && n.canReturnToUDP() && n.probes.hasProbed() {
			n.evidence.isTunnelPreferred, n.probes.returnTime = false, time.Now()
			n.setTransport(TransportUDP)
		}
	}
	if n.configured != TransportAuto || n.active != transport && n.active != transportBoth {
		return false
	}
	if header, err := wire.ParseHeader(datagram); err != nil || !header.Type.IsSymbol() {
		return false
	}
	if n.evidence.isTunnelPreferred = transport == TransportHTTPS; transport == TransportUDP {
		n.evidence.dropsSymbols = false
	} else if n.active == transportBoth {
		n.probes.recordFallback(time.Now())
	}
	n.setTransport(transport)
	isChanged := transport != n.reported
	n.reported = transport
	return isChanged
}

func (n *network) setTransport(transport Transport) {
	if n.active = transport; transport == TransportUDP {
		n.closeTunnels()
	}
}

func (n *network) closeTunnels() {
	for _, writer := range n.tunnels {
		writer.close()
	}
	clear(n.tunnels)
}

func (n *network) close() {
	n.closeTunnels()
	if current := n.socket.Swap(nil); current != nil {
		(*current).close()
	}
}
