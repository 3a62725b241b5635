package client

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
)

// maxTunnelCount bounds the connections of a search that asks many steering regions.
const maxTunnelCount = 16

// network carries a stream's datagrams over UDP, HTTPS tunnels, or both. Its
// fields are guarded by the stream's mutex.
//
// Silence does not tell blocked UDP from dead servers. So after it both transports
// are used, and the one that brings the first symbol is kept. See journal/http-fallback.md.
type network struct {
	stream     *Stream
	logger     *slog.Logger
	socket     socket
	httpClient *http.Client
	peers      *peerTable
	tunnels    map[netip.AddrPort]*tunnelWriter

	isAutomatic          bool
	usesUDP, usesTunnels bool
	hasPathChanged       bool
	// reported is the transport that the application last heard of.
	reported Transport
}

func openNetwork(stream *Stream, options *Options, peers *peerTable, openSocket socketOpener) (*network, error) {
	n := &network{
		stream: stream, logger: options.Logger, httpClient: tunnel.NewClient(options.TLSConfig),
		peers: peers, tunnels: map[netip.AddrPort]*tunnelWriter{},
		isAutomatic: options.Transport == TransportAuto, reported: TransportUDP,
	}
	if options.Transport == TransportHTTPS {
		n.setTransports(false, true)
		return n, nil
	}
	var err error
	if n.socket, err = openSocket(options.LocalAddress, options.Logger); err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	n.usesUDP = true
	stream.goroutines.Go(func() { n.socket.receiveDatagrams(n.handleUDP) })
	return n, nil
}

func (n *network) handleUDP(at time.Time, from netip.AddrPort, datagram []byte, isMarked bool) {
	if isMarked {
		n.stream.updateViewer(at, func(time.Duration) { n.stream.viewer.HandleMark(n.peers.ids[from]) })
	}
	n.stream.handleDatagram(at, TransportUDP, from, datagram)
}

func (n *network) sendDatagram(server peer, datagram []byte) {
	to := server.address
	if n.usesUDP {
		n.socket.sendDatagram(to, datagram)
	}
	if !n.usesTunnels {
		return
	}
	if n.tunnels[to] == nil && len(n.tunnels) < maxTunnelCount {
		n.tunnels[to] = n.startTunnel(to, server.httpsHost)
	}
	if writer := n.tunnels[to]; writer != nil {
		writer.enqueueDatagram(datagram)
	}
}

func (n *network) handleUnreachable(cause error) {
	switch {
	case !n.isAutomatic:
	case errors.Is(cause, ErrNoAnswer):
		n.setTransports(true, true)
	case n.usesUDP:
		n.setTransports(false, true)
	}
}

// handleNetworkChange drops the connections of the previous network, and tries UDP again if that one had blocked it.
func (n *network) handleNetworkChange() {
	n.closeTunnels()
	if n.hasPathChanged = true; n.isAutomatic {
		n.setTransports(true, n.usesTunnels)
	}
}

// selectTransport ends a race on its first symbol, and reports whether the application must be told.
func (n *network) selectTransport(transport Transport, datagram []byte) bool {
	if !n.isAutomatic || transport == TransportUDP && !n.usesUDP || transport == TransportHTTPS && !n.usesTunnels {
		return false
	}
	if header, err := wire.ParseHeader(datagram); err != nil || !header.Type.IsSymbol() {
		return false
	}
	n.setTransports(transport == TransportUDP, transport == TransportHTTPS)
	isChanged := transport != n.reported
	n.reported = transport
	return isChanged
}

func (n *network) setTransports(usesUDP, usesTunnels bool) {
	if usesUDP == n.usesUDP && usesTunnels == n.usesTunnels {
		return
	}
	n.usesUDP, n.usesTunnels, n.hasPathChanged = usesUDP, usesTunnels, true
	if !usesTunnels {
		n.closeTunnels()
	}
}

func (n *network) takePathChange() bool {
	hasChanged := n.hasPathChanged
	n.hasPathChanged = false
	return hasChanged
}

func (n *network) closeTunnels() {
	for _, writer := range n.tunnels {
		writer.close()
	}
	clear(n.tunnels)
}

func (n *network) close() {
	n.closeTunnels()
	if n.socket != nil {
		n.socket.close()
	}
}
