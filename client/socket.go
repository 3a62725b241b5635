package client

import (
	"log/slog"
	"math"
	"net"
	"net/netip"
	"time"
)

// receiveBufferSize holds 20 ms of a 400 Mbit/s burst, so that a delayed reader does not look like loss.
const receiveBufferSize = 1 << 20

// datagramHandler receives a datagram that arrived at the given time, and does not retain it. isMarked is an ECN congestion mark.
type datagramHandler func(at time.Time, from netip.AddrPort, datagram []byte, isMarked bool)

// socket is a dual-stack UDP socket. A failed send is a lost datagram.
type socket interface {
	sendDatagram(to netip.AddrPort, datagram []byte)
	// receiveDatagrams calls handle for each datagram until close, or until the socket fails.
	receiveDatagrams(handle datagramHandler)
	// drainDatagrams handles the datagrams that receiveDatagrams has left waiting on purpose, and returns their number.
	drainDatagrams(handle datagramHandler) int
	close()
}

// socketOpener binds a free port of address, or of all addresses if it is the zero value.
type socketOpener func(address netip.Addr, logger *slog.Logger) (socket, error)

// portableSocket works on every system, at one system call per datagram.
type portableSocket struct {
	connection *net.UDPConn
}

func openPortableSocket(address netip.Addr, logger *slog.Logger) (socket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		return nil, err
	}
	if err := connection.SetReadBuffer(receiveBufferSize); err != nil {
		logger.Warn("UDP receive buffer keeps its default size", "requested_bytes", receiveBufferSize, "error", err)
	}
	return portableSocket{connection}, nil
}

func (s portableSocket) sendDatagram(to netip.AddrPort, datagram []byte) {
	_, _ = s.connection.WriteToUDPAddrPort(datagram, to)
}

func (s portableSocket) receiveDatagrams(handle datagramHandler) {
	buffer := make([]byte, math.MaxUint16) // On Windows, a datagram that does not fit is an error.
	for {
		length, from, err := s.connection.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		handle(time.Now(), netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), buffer[:length], false)
	}
}

func (portableSocket) drainDatagrams(datagramHandler) int { return 0 }

func (s portableSocket) close() { _ = s.connection.Close() }
