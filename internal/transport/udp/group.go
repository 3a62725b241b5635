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
	totalCount := socketCount
	if options.SecondaryFirstByte != 0 {
		totalCount *= 2
	}
	sockets := make([]*Socket, 0, totalCount)
	for index := range totalCount {
		if index == socketCount {
			options.ReceiveBufferSize, options.SendBufferSize, options.SendErrors = options.SecondaryBufferSize, 0, false
		}
		// The first bind is exclusive, so that it fails instead of joining another process's group.
		socket, err := createSocket(address, options, index > 0)
		if err == nil {
			sockets = append(sockets, socket)
			address = socket.localAddress
			socket.groupSize, socket.routingProgram = totalCount, buildRoutingProgram(socketCount, options.SecondaryFirstByte)
			err = socket.configureGroup(index)
		}
		if err != nil {
			for _, opened := range sockets {
				err = errors.Join(err, opened.Close())
			}
			return nil, err
		}
	}
	for index, secondary := range sockets[socketCount:] {
		sockets[index].secondary = secondary
	}
	return sockets[:socketCount], nil
}

// configureGroup opens the first socket to the others, and attaches the routing program to the last.
func (s *Socket) configureGroup(index int) error {
	var err error
	switch {
	case s.groupSize == 1:
	case index == 0:
		err = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	case index == s.groupSize-1:
		err = s.attachRoutingProgram(s.routingProgram)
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

// buildRoutingProgram returns SelectSocket as a program for the kernel. It adds socketCount for a datagram with secondaryFirstByte, unless that is 0.
func buildRoutingProgram(socketCount int, secondaryFirstByte byte) []unix.SockFilter {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sessionIDOffset},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sessionIDOffset + 4},
		{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(socketCount)},
	}
	if secondaryFirstByte != 0 {
		program = append(program, []unix.SockFilter{
			{Code: unix.BPF_MISC | unix.BPF_TAX},
			{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
			{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(secondaryFirstByte), Jt: 2},
			{Code: unix.BPF_MISC | unix.BPF_TXA},
			{Code: unix.BPF_RET | unix.BPF_A},
			{Code: unix.BPF_MISC | unix.BPF_TXA},
			{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: uint32(socketCount)},
		}...)
	}
	return append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_A})
}

func (s *Socket) attachRoutingProgram(program []unix.SockFilter) error {
	return unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
