package tcprepair

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// The flags of a TCP header.
const (
	FlagFIN = 0x01
	FlagSYN = 0x02
	FlagRST = 0x04
	FlagPSH = 0x08
	FlagACK = 0x10
)

const (
	// HeaderLength is that of a TCP header without options.
	HeaderLength = 20
	// MaxHeaderLength includes the options.
	MaxHeaderLength = 60
	// ProbeLength bytes of data make Linux answer every probe. It answers empty ones only once in 500 ms.
	ProbeLength = 2

	sackBlockLength, timestampsLength = 8, 8
	// replyWindow is the window field of a reply. It is nonzero, so that the client sends no window probes.
	replyWindow = 64
	// defaultMSS is that of RFC 9293, and maxWindowScale that of RFC 7323.
	defaultMSS, maxWindowScale = 536, 14
)

// Segment is the header of a TCP segment from Client to Server.
type Segment struct {
	Server, Client           netip.AddrPort
	Sequence, Acknowledgment uint32
	Flags                    uint8
	Window                   uint16
	// HoleLength bytes are missing between Acknowledgment and the nearest SACK block. It is 0 if the client holds no later data.
	HoleLength uint32 `json:",omitempty"`
	// AnswersProbe is set if the segment reports ProbeLength duplicate bytes (RFC 2883).
	AnswersProbe             bool   `json:",omitempty"`
	HasTimestamps            bool   `json:",omitempty"`
	Timestamp, TimestampEcho uint32 `json:",omitempty"`
}

// header is the fixed part of a TCP header.
type header struct {
	SourcePort, DestinationPort   uint16
	Sequence, Acknowledgment      uint32
	DataOffset, Flags             uint8
	Window, Checksum, UrgentIndex uint16
}

// ParseSegment reads the TCP header at the start of data. It ignores the options that are malformed or truncated.
func ParseSegment(source, destination netip.Addr, data []byte) (segment Segment, isValid bool) {
	if len(data) < HeaderLength {
		return Segment{}, false
	}
	order := binary.BigEndian
	segment = Segment{
		Client: netip.AddrPortFrom(source, order.Uint16(data)), Server: netip.AddrPortFrom(destination, order.Uint16(data[2:])),
		Sequence: order.Uint32(data[4:]), Acknowledgment: order.Uint32(data[8:]), Flags: data[13], Window: order.Uint16(data[14:]),
	}
	visitOptions(data, segment.parseOption)
	return segment, true
}

// SplitHeader divides data, which has at least HeaderLength bytes, after the TCP options.
func SplitHeader(data []byte) (header, payload []byte) {
	length := max(HeaderLength, min(len(data), 4*int(data[12]>>4)))
	return data[:length], data[length:]
}

func visitOptions(data []byte, visit func(kind byte, value []byte)) {
	data, _ = SplitHeader(data)
	for options := data[HeaderLength:]; len(options) >= 2 && options[0] != unix.TCPOPT_EOL; {
		if options[0] == unix.TCPOPT_NOP {
			options = options[1:]
			continue
		}
		length := int(options[1])
		if length < 2 || length > len(options) {
			break
		}
		visit(options[0], options[2:length])
		options = options[length:]
	}
}

// ParseClientOptions returns the part of Parameters that the header of a SYN states.
func ParseClientOptions(header []byte) Parameters {
	parameters := Parameters{MSS: defaultMSS}
	visitOptions(header, func(kind byte, value []byte) {
		if kind == unix.TCPOPT_MAXSEG && len(value) == 2 {
			parameters.MSS = min(max(binary.BigEndian.Uint16(value), defaultMSS), math.MaxInt16)
		} else if kind == unix.TCPOPT_WINDOW && len(value) == 1 {
			parameters.WindowScales = min(value[0], maxWindowScale)
		}
	})
	return parameters
}

// AddServerOptions completes the result of ParseClientOptions with the header of the SYN-ACK, which has only the options of both sides.
func (p *Parameters) AddServerOptions(header []byte) {
	visitOptions(header, func(kind byte, value []byte) {
		if kind == unix.TCPOPT_SACK_PERMITTED {
			p.Options |= optionSACK
		} else if kind == unix.TCPOPT_WINDOW && len(value) == 1 {
			p.Options, p.WindowScales = p.Options|optionWindowScale, p.WindowScales|value[0]<<4
		}
	})
}

func (s *Segment) parseOption(kind byte, value []byte) {
	if kind == unix.TCPOPT_TIMESTAMP && len(value) == timestampsLength {
		s.HasTimestamps, s.Timestamp, s.TimestampEcho = true, binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:])
	}
	for ; kind == unix.TCPOPT_SACK && len(value) >= sackBlockLength; value = value[sackBlockLength:] {
		start, end := binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:])
		if distance := start - s.Acknowledgment; int32(distance) <= 0 {
			s.AnswersProbe = s.AnswersProbe || end-start == ProbeLength
		} else if s.HoleLength == 0 || distance < s.HoleLength {
			s.HoleLength = distance
		}
	}
}

// BuildProbe returns a segment with bytes that the client of s already has. It answers with its present sequence numbers.
// A NAT drops a probe with arbitrary numbers. The bytes end before s.Acknowledgment, so that Linux ignores the rest of the
// segment. Other kernels take it as an acknowledgment of s.Sequence.
func (s *Segment) BuildProbe() []byte {
	return s.buildReply(s.Acknowledgment-2*ProbeLength, FlagACK, make([]byte, ProbeLength))
}

// BuildReset returns the segment that aborts the connection of s.
func (s *Segment) BuildReset() []byte { return s.buildReply(s.Acknowledgment, FlagRST, nil) }

// BuildFIN returns the segment that ends the server's stream at s.Acknowledgment.
func (s *Segment) BuildFIN() []byte { return s.buildReply(s.Acknowledgment, FlagFIN|FlagACK, nil) }

// BuildData returns a segment with data, which belongs offset bytes after s.Acknowledgment.
func (s *Segment) BuildData(offset int, data []byte) []byte {
	return s.buildReply(s.Acknowledgment+uint32(offset), FlagACK, data)
}

func (s *Segment) buildReply(sequence uint32, flags uint8, data []byte) []byte {
	var options []byte
	if s.HasTimestamps {
		options = []byte{unix.TCPOPT_NOP, unix.TCPOPT_NOP, unix.TCPOPT_TIMESTAMP, 2 + timestampsLength}
		options = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(options, s.TimestampEcho), s.Timestamp)
	}
	fields := header{
		SourcePort: s.Server.Port(), DestinationPort: s.Client.Port(), Sequence: sequence, Acknowledgment: s.Sequence,
		DataOffset: uint8(HeaderLength+len(options)) / 4 << 4, Flags: flags, Window: replyWindow,
	}
	encodeSegment := func() []byte {
		encoded, _ := binary.Append(nil, binary.BigEndian, &fields) // The type has a fixed size.
		return slices.Concat(encoded, options, data)
	}
	// The pseudo-headers of IPv4 and IPv6 differ only in zeros and order, which do not change the sum.
	length := binary.BigEndian.AppendUint16(nil, uint16(HeaderLength+len(options)+len(data)))
	fields.Checksum = computeChecksum(slices.Concat(s.Server.Addr().AsSlice(), s.Client.Addr().AsSlice(), []byte{0, unix.IPPROTO_TCP}, length, encodeSegment()))
	return encodeSegment()
}

// computeChecksum implements RFC 1071.
func computeChecksum(data []byte) uint16 {
	var sum uint32
	for index, value := range data {
		sum += uint32(value) << (8 * (1 - index%2))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
