package udp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// sessionIDOffset is the position of the big-endian 64-bit session ID in every datagram.
const sessionIDOffset = 1

// ListenGroup binds socketCount sockets to one address. The kernel chooses each datagram's socket by its
// session ID, whatever its source: the index is the XOR of the ID's halves, modulo socketCount.
// Datagrams that were sent as one GSO message, or merged by GRO, all follow the
// first one. Closing one socket renumbers the others, so close them together.
func ListenGroup(address netip.AddrPort, socketCount int, options Options) ([]*Socket, error) {
	if socketCount < 1 {
		return nil, fmt.Errorf("listen udp %s: socket count must be positive, got %d", address, socketCount)
	}
	sockets := make([]*Socket, 0, socketCount)
	for index := range socketCount {
		// The first bind is exclusive, so that it fails instead of joining another process's group.
		socket, err := createSocket(address, options, index > 0)
		if err == nil {
			sockets = append(sockets, socket)
			address = socket.localAddress
			err = socket.configureGroup(index, socketCount)
		}
		if err != nil {
			for _, opened := range sockets {
				err = errors.Join(err, opened.Close())
			}
			return nil, err
		}
	}
	return sockets, nil
}

// configureGroup opens the first socket to the others, and attaches the routing program to the last.
func (s *Socket) configureGroup(index, socketCount int) error {
	var err error
	switch {
	case socketCount == 1:
	case index == 0:
		err = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	case index == socketCount-1:
		err = s.attachRoutingProgram(buildRoutingProgram(socketCount))
	}
	if err != nil {
		return fmt.Errorf("configure socket %d of the group on %s: %w", index, s.localAddress, err)
	}
	return nil
}

// SelectSocket returns the index of the socket that receives datagram in a group of socketCount.
func SelectSocket(datagram []byte, socketCount int) int {
	if len(datagram) < sessionIDOffset+8 {
		return 0
	}
	id := binary.BigEndian.Uint64(datagram[sessionIDOffset:])
	return int(uint32(id^id>>32) % uint32(socketCount))
}

// buildRoutingProgram returns SelectSocket as a program for the kernel.
func buildRoutingProgram(socketCount int) []unix.SockFilter {
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sessionIDOffset},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sessionIDOffset + 4},
		{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(socketCount)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
}

func (s *Socket) attachRoutingProgram(program []unix.SockFilter) error {
	return unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
