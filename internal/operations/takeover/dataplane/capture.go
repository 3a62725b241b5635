package dataplane

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

const (
	// captureLength covers the longest IPv4 and TCP headers.
	captureLength     = 60 + tcprepair.MaxHeaderLength
	captureBufferSize = 4 << 20
	// maxRequestLength bounds the bytes before a captured packet that may have been lost. It is within the window that a NAT accepts.
	maxRequestLength                       = 32 << 10
	ipv4ProtocolOffset, ipv6ProtocolOffset = 9, 6
)

// Connection is what another machine needs in order to reset a viewer's TCP connection.
type Connection struct {
	Server netip.Addr
	Client netip.AddrPort
	// The client has received the server's bytes before ServerSequence, and the server the client's before ClientSequence.
	ServerSequence, ClientSequence uint32
}

// Capture reads the headers of TCP packets.
type Capture struct {
	file         *os.File
	isFromServer bool
}

// CaptureRequests returns the last packet of each write that a client makes to address, except those that a Binding forwards.
func (l *Link) CaptureRequests(address netip.AddrPort) (*Capture, error) {
	return l.capturePort(address, requireValue(bpf.LoadIndirect{Off: tcpFlags.offset, Size: 1}, bpf.JumpBitsSet, tcprepair.FlagPSH))
}

// requireValue returns the instructions that drop a packet unless the result of load and value meet condition.
func requireValue(load bpf.Instruction, condition bpf.JumpTest, value uint32) []bpf.Instruction {
	return []bpf.Instruction{load, bpf.JumpIf{Cond: condition, Val: value, SkipTrue: 1}, bpf.RetConstant{}}
}

// capturePort returns the TCP packets to address that pass condition, for which bpf.RegX holds the offset of the TCP header.
func (l *Link) capturePort(address netip.AddrPort, condition []bpf.Instruction) (*Capture, error) {
	family := getFamily(address.Addr())
	program, protocolOffset := []bpf.Instruction{bpf.LoadMemShift{}}, uint32(ipv4ProtocolOffset)
	if family == &familyIPv6 {
		program, protocolOffset = []bpf.Instruction{bpf.LoadConstant{Dst: bpf.RegX, Val: ipv6.HeaderLen}}, ipv6ProtocolOffset
	}
	program = slices.Concat(program, requireValue(bpf.LoadAbsolute{Off: protocolOffset, Size: 1}, bpf.JumpEqual, unix.IPPROTO_TCP), condition,
		requireValue(bpf.LoadIndirect{Off: destinationPort.offset, Size: 2}, bpf.JumpEqual, uint32(address.Port())))
	for offset := uint32(0); offset < family.destination.length; offset += 4 {
		word := binary.BigEndian.Uint32(address.Addr().AsSlice()[offset:])
		program = append(program, requireValue(bpf.LoadAbsolute{Off: family.destination.offset + offset, Size: 4}, bpf.JumpEqual, word)...)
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
		setBufferSize(descriptor, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF),
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.Bind(descriptor, l.newSocketAddress(etherType)),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("configure a packet socket on %s: %w", l.Name, err), unix.Close(descriptor))
	}
	return &Capture{file: os.NewFile(uintptr(descriptor), l.Name), isFromServer: etherType == mirrorEtherType}, nil
}

// setBufferSize exceeds the machine's limit with forcedOption, which the kernel refuses in a user namespace.
func setBufferSize(descriptor, forcedOption, limitedOption int) error {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, forcedOption, captureBufferSize) == nil {
		return nil
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, limitedOption, captureBufferSize)
}

// ReadConnections is ReadSegments for the packets of either direction.
func (c *Capture) ReadConnections(handle func(Connection)) {
	c.ReadSegments(func(segment tcprepair.Segment) {
		if c.isFromServer {
			handle(Connection{segment.Client.Addr(), segment.Server, segment.Sequence, segment.Acknowledgment})
		} else {
			handle(Connection{segment.Server.Addr(), segment.Client, segment.Acknowledgment, segment.Sequence - maxRequestLength})
		}
	})
}

// ReadSegments calls handle for each packet, until Close. It continues while the link is down.
func (c *Capture) ReadSegments(handle func(tcprepair.Segment)) {
	for reader, buffer := rawsocket.NewReader(c.file), make([]byte, captureLength); ; {
		message, err := reader.ReadMessage(buffer, nil)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if segment, isValid := parsePacket(buffer[:message.Length]); isValid {
			handle(segment)
		}
	}
}

// Close takes an RCU grace period.
func (c *Capture) Close() error { return c.file.Close() }

func parsePacket(packet []byte) (segment tcprepair.Segment, isValid bool) {
	if len(packet) < ipv4.HeaderLen {
		return segment, false
	}
	family, headerLength := &familyIPv6, ipv6.HeaderLen
	if packet[0]>>4 == ipv4.Version {
		family, headerLength = &familyIPv4, 4*int(packet[0]&15)
	}
	if len(packet) < headerLength {
		return segment, false
	}
	// The fields have valid lengths.
	source, _ := netip.AddrFromSlice(family.source.getBytes(packet))
	destination, _ := netip.AddrFromSlice(family.destination.getBytes(packet))
	return tcprepair.ParseSegment(source, destination, packet[headerLength:])
}
