package udp

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// quicFixedBit is set in the first byte of every QUIC packet, and in that of no viewer datagram.
const quicFixedBit = 0x40

// IsQUICPacket tells a QUIC packet from a viewer datagram. datagram must not be empty.
func IsQUICPacket(datagram []byte) bool { return datagram[0]&quicFixedBit != 0 }

// ListenForQUIC adds a socket to the address of group, which is the result of ListenGroup or one socket
// from Listen. The kernel gives it the QUIC packets, so browsers need no port of their own.
func ListenForQUIC(group []*Socket, options Options) (*Socket, error) {
	first := group[0]
	if err := unix.SetsockoptInt(first.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, fmt.Errorf("share %s with QUIC: %w", first.localAddress, err)
	}
	socket, err := createSocket(first.localAddress, options, true)
	if err != nil {
		return nil, fmt.Errorf("share %s with QUIC: %w", first.localAddress, err)
	}
	program := append([]unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: quicFixedBit, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: uint32(first.groupSize)},
	}, first.routingProgram...)
	if err := first.attachRoutingProgram(program); err != nil {
		return nil, errors.Join(fmt.Errorf("route the QUIC packets of %s: %w", first.localAddress, err), socket.Close())
	}
	return socket, nil
}
