package dataplane

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/net/bpf"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
)

const (
	tcpHeaderLength = 20
	// captureLength covers the longest IPv4 header and a TCP header.
	captureLength                          = 60 + tcpHeaderLength
	captureBufferSize                      = 4 << 20
	ipv4ProtocolOffset, ipv6ProtocolOffset = 9, 6
)

// Connection is what another machine needs in order to reset a viewer's TCP connection.
type Connection struct {
	Server netip.Addr
	Client netip.AddrPort
	// The client has received the server's bytes before ServerSequence, and has sent its own before ClientSequence.
	ServerSequence, ClientSequence uint32
}

// Capture reads the headers of TCP packets.
type Capture struct {
	file         *os.File
	isFromServer bool
}

// CaptureRequests returns the last packet of each write that a client makes to address, except those that a Binding forwards.
func (l *Link) CaptureRequests(address netip.AddrPort) (*Capture, error) {
	family := getFamily(address.Addr())
	program, protocolOffset := []bpf.Instruction{bpf.LoadMemShift{}}, uint32(ipv4ProtocolOffset)
	if family == &familyIPv6 {
		program, protocolOffset = []bpf.Instruction{bpf.LoadConstant{Dst: bpf.RegX, Val: ipv6.HeaderLen}}, ipv6ProtocolOffset
	}
	requireValue := func(load bpf.Instruction, condition bpf.JumpTest, value uint32) {
		program = append(program, load, bpf.JumpIf{Cond: condition, Val: value, SkipTrue: 1}, bpf.RetConstant{})
	}
	requireValue(bpf.LoadAbsolute{Off: protocolOffset, Size: 1}, bpf.JumpEqual, unix.IPPROTO_TCP)
	requireValue(bpf.LoadIndirect{Off: tcpFlags.offset, Size: 1}, bpf.JumpBitsSet, flagPSH)
	requireValue(bpf.LoadIndirect{Off: destinationPort.offset, Size: 2}, bpf.JumpEqual, uint32(address.Port()))
	for offset := uint32(0); offset < family.destination.length; offset += 4 {
		requireValue(bpf.LoadAbsolute{Off: family.destination.offset + offset, Size: 4}, bpf.JumpEqual, binary.BigEndian.Uint32(address.Addr().AsSlice()[offset:]))
	}
	return l.openCapture(family.etherType, program)
}

// CaptureMirrors returns the SYN-ACKs of the machines that have this one among their State.Replicas.
func (l *Link) CaptureMirrors() (*Capture, error) { return l.openCapture(mirrorEtherType, nil) }

func (l *Link) openCapture(etherType uint16, conditions []bpf.Instruction) (*Capture, error) {
	program, _ := bpf.Assemble(append(conditions, bpf.RetConstant{Val: captureLength})) // The instructions are valid.
	var filter []unix.SockFilter
	for _, instruction := range program {
		filter = append(filter, unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K})
	}
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket: %w", err)
	}
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, captureBufferSize),
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.Bind(descriptor, l.newSocketAddress(etherType)),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("configure a packet socket on %s: %w", l.Name, err), unix.Close(descriptor))
	}
	return &Capture{file: os.NewFile(uintptr(descriptor), l.Name), isFromServer: etherType == mirrorEtherType}, nil
}

// ReadConnections calls handle for each packet, until Close. It continues while the link is down.
func (c *Capture) ReadConnections(handle func(Connection)) {
	for reader, buffer := rawsocket.NewReader(c.file), make([]byte, captureLength); ; {
		message, err := reader.ReadMessage(buffer, nil)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if connection, isValid := parsePacket(buffer[:message.Length], c.isFromServer); isValid {
			handle(connection)
		}
	}
}

// Close takes an RCU grace period.
func (c *Capture) Close() error { return c.file.Close() }

func parsePacket(packet []byte, isFromServer bool) (Connection, bool) {
	if len(packet) == 0 {
		return Connection{}, false
	}
	family, headerLength := &familyIPv6, ipv6.HeaderLen
	if packet[0]>>4 == ipv4.Version {
		family, headerLength = &familyIPv4, 4*int(packet[0]&15)
	}
	if len(packet) < headerLength+tcpHeaderLength {
		return Connection{}, false
	}
	server, client, clientPort, serverSequence, clientSequence := family.destination, family.source, sourcePort, tcpAcknowledgment, tcpSequence
	if isFromServer {
		server, client, clientPort, serverSequence, clientSequence = client, server, destinationPort, clientSequence, serverSequence
	}
	segment := packet[headerLength:]
	// The fields have valid lengths.
	serverAddress, _ := netip.AddrFromSlice(server.getBytes(packet))
	clientAddress, _ := netip.AddrFromSlice(client.getBytes(packet))
	return Connection{
		Server: serverAddress, Client: netip.AddrPortFrom(clientAddress, binary.BigEndian.Uint16(clientPort.getBytes(segment))),
		ServerSequence: binary.BigEndian.Uint32(serverSequence.getBytes(segment)), ClientSequence: binary.BigEndian.Uint32(clientSequence.getBytes(segment)),
	}, true
}
