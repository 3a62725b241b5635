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
	// MaxOpeningLength bounds the client's bytes that a replica keeps. A ClientHello with a post-quantum key and a ticket has about 2 kB.
	MaxOpeningLength = 4 << 10
	// headersLength covers the longest IPv4 and TCP headers.
	headersLength = 60 + tcprepair.MaxHeaderLength
	// requestHeadersLength may omit TCP's options.
	requestHeadersLength = 60 + tcprepair.HeaderLength
	captureBufferSize    = 4 << 20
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

// Packet is a captured TCP packet. Segment.Client is its source.
type Packet struct {
	tcprepair.Segment
	// Header is the TCP header. Payload is truncated, unless the Capture is from CaptureMirrors.
	Header, Payload []byte
}

// IsFromServer reports whether p is a SYN-ACK. Only its addresses tell a server's other packets, which CaptureMirrors returns, from a client's.
func (p *Packet) IsFromServer() bool {
	return p.Flags&tcprepair.FlagSYN != 0 && p.Flags&tcprepair.FlagACK != 0
}

// GetConnection returns the connection of p.
func (p *Packet) GetConnection() Connection {
	if p.IsFromServer() {
		return Connection{p.Client.Addr(), p.Server, p.Sequence + 1, p.Acknowledgment}
	}
	return Connection{p.Server.Addr(), p.Client, p.Acknowledgment, p.Sequence - maxRequestLength}
}

// Capture reads the first maxLength bytes of TCP packets.
type Capture struct {
	file      *os.File
	maxLength uint32
}

// CaptureRequests returns the last packet of each write that a client makes to address, except those that a Binding forwards.
func (l *Link) CaptureRequests(address netip.AddrPort) (*Capture, error) {
	return l.capturePort(address, requireValue(bpf.LoadIndirect{Off: tcpFlags.offset, Size: 1}, bpf.JumpBitsSet, tcprepair.FlagPSH), requestHeadersLength)
}

// requireValue returns the instructions that drop a packet unless the result of load and value meet condition.
func requireValue(load bpf.Instruction, condition bpf.JumpTest, value uint32) []bpf.Instruction {
	return []bpf.Instruction{load, bpf.JumpIf{Cond: condition, Val: value, SkipTrue: 1}, bpf.RetConstant{}}
}

// capturePort returns the TCP packets to address that pass condition, for which bpf.RegX holds the offset of the TCP header.
func (l *Link) capturePort(address netip.AddrPort, condition []bpf.Instruction, maxLength uint32) (*Capture, error) {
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
	return l.openCapture(family.etherType, program, maxLength)
}

// CaptureMirrors returns the first packets of the connections of the machines that have this one among their State.Replicas.
func (l *Link) CaptureMirrors() (*Capture, error) {
	return l.openCapture(mirrorEtherType, nil, headersLength+MaxOpeningLength)
}

// BindMirrors moves a Capture from CaptureMirrors to link.
func (c *Capture) BindMirrors(link *Link) (err error) {
	socket, _ := c.file.SyscallConn() // It fails only for a nil file.
	controlErr := socket.Control(func(descriptor uintptr) {
		err = os.NewSyscallError("bind", unix.Bind(int(descriptor), link.newSocketAddress(mirrorEtherType)))
	})
	return errors.Join(controlErr, err)
}

func (l *Link) openCapture(etherType uint16, conditions []bpf.Instruction, maxLength uint32) (*Capture, error) {
	program, _ := bpf.Assemble(append(conditions, bpf.RetConstant{Val: maxLength})) // The instructions are valid.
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
	return &Capture{os.NewFile(uintptr(descriptor), l.Name), maxLength}, nil
}

// setBufferSize exceeds the machine's limit with forcedOption, which the kernel refuses in a user namespace.
func setBufferSize(descriptor, forcedOption, limitedOption int) error {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, forcedOption, captureBufferSize) == nil {
		return nil
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, limitedOption, captureBufferSize)
}

// ReadPackets calls handle for each packet, until Close. It continues while the link is down. handle must not retain packet.
func (c *Capture) ReadPackets(handle func(packet *Packet)) {
	var packet Packet
	for reader, buffer := rawsocket.NewReader(c.file), make([]byte, c.maxLength); ; {
		message, err := reader.ReadMessage(buffer, nil)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if packet.parseHeaders(buffer[:message.Length]) {
			handle(&packet)
		}
	}
}

// Close takes an RCU grace period.
func (c *Capture) Close() error { return c.file.Close() }

func (p *Packet) parseHeaders(data []byte) (isValid bool) {
	if len(data) < ipv4.HeaderLen {
		return false
	}
	family, headerLength, totalLength := &familyIPv6, ipv6.HeaderLen, ipv6.HeaderLen+int(binary.BigEndian.Uint16(data[4:]))
	if data[0]>>4 == ipv4.Version {
		family, headerLength, totalLength = &familyIPv4, max(4*int(data[0]&15), ipv4.HeaderLen), int(binary.BigEndian.Uint16(data[2:]))
	}
	if data = data[:min(len(data), totalLength)]; len(data) < headerLength { // Ethernet pads a short frame.
		return false
	}
	// The fields have valid lengths.
	source, _ := netip.AddrFromSlice(family.source.getBytes(data))
	destination, _ := netip.AddrFromSlice(family.destination.getBytes(data))
	if p.Segment, isValid = tcprepair.ParseSegment(source, destination, data[headerLength:]); isValid {
		p.Header, p.Payload = tcprepair.SplitHeader(data[headerLength:])
	}
	return isValid
}
