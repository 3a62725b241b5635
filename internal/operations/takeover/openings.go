package takeover

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

const (
	// openingLifetime covers a takeover and its first probes. An opening stays for up to three times as long,
	// and must not outlast the kernel's copies, because it would then miss an acknowledgment.
	openingLifetime = dataplane.OpeningLifetime / 3
	// maxOpeningCount bounds one generation of an openingTable.
	maxOpeningCount = 1 << 14
	// maxFragmentCount bounds the packets of one ClientHello.
	maxFragmentCount = 8
	// A datagramOpening is a connection's record, its tcprepair.Parameters, a 16-bit offset and the client's bytes from there.
	openingHeaderLength = recordLength + 4 + 2
	maxFragmentLength   = maxDatagramLength - 1 - tagLength - openingHeaderLength
	// acknowledgmentFlag in the offset of a datagramOpening without bytes makes the rest its opening.acknowledgedLength. Earlier versions ignore that datagram.
	acknowledgmentFlag = 1 << 15
)

// opening is the start of a connection on another machine. While its client has received no byte, any machine can answer the
// ClientHello with keys of its own, so that no TLS record of the former machine is involved (journal/unanswered-connections.md).
type opening struct {
	// Connection has the sequence number of each direction's first byte. Its ServerSequence is valid if isAccepted.
	dataplane.Connection
	isAccepted bool
	parameters tcprepair.Parameters
	// fragments holds the client's bytes by their offset. The former kernel may have acknowledged them, so the client may never repeat them.
	fragments []fragment
	// acknowledgedLength is the number of the client's bytes that the former kernel has acknowledged. It is valid if hasAcknowledgedLength.
	acknowledgedLength    uint32
	hasAcknowledgedLength bool
}

type fragment struct {
	offset int
	data   []byte
}

// assembleInput returns the client's bytes before the first hole.
func (o *opening) assembleInput() (input []byte) {
	for _, next := range slices.SortedFunc(slices.Values(o.fragments), func(a, b fragment) int { return a.offset - b.offset }) {
		if next.offset <= len(input) && next.offset+len(next.data) > len(input) {
			input = append(input[:next.offset], next.data...)
		}
	}
	return input
}

// canRecoverInputBefore reports whether every byte that the client has sent before sequence is known, or unacknowledged and thus retransmitted.
// A copy can be lost after the former kernel has acknowledged the original, and the handshake would then wait for bytes that the client never repeats.
func (o *opening) canRecoverInputBefore(sequence uint32) bool {
	inputLength := uint32(len(o.assembleInput()))
	return sequence-o.ClientSequence <= inputLength || o.hasAcknowledgedLength && o.acknowledgedLength <= inputLength
}

func (o *opening) recordAcknowledgedLength(length uint32) {
	o.acknowledgedLength, o.hasAcknowledgedLength = max(o.acknowledgedLength, min(length, dataplane.MaxOpeningLength+1)), true
}

// addFragment does not retain data, and leaves the copies of o unchanged.
func (o *opening) addFragment(offset uint32, data []byte) {
	isKnown := slices.ContainsFunc(o.fragments, func(f fragment) bool { return f.offset == int(offset) && len(f.data) >= len(data) })
	if !isKnown && len(data) > 0 && len(o.fragments) < maxFragmentCount && uint64(offset)+uint64(len(data)) <= dataplane.MaxOpeningLength {
		o.fragments = append(slices.Clip(o.fragments), fragment{int(offset), slices.Clone(data)})
	}
}

// encodeDatagrams returns the payloads for openingTable.addDatagram.
func (o *opening) encodeDatagrams() (payloads [][]byte) {
	header, _ := binary.Append(appendRecord(nil, o.Connection), binary.BigEndian, o.parameters) // The type has a fixed size.
	input := o.assembleInput()
	for offset := 0; offset == 0 || offset < len(input); offset += maxFragmentLength {
		payloads = append(payloads, slices.Concat(header, binary.BigEndian.AppendUint16(nil, uint16(offset)), input[offset:min(offset+maxFragmentLength, len(input))]))
	}
	if o.hasAcknowledgedLength {
		payloads = append(payloads, binary.BigEndian.AppendUint16(header, acknowledgmentFlag|uint16(o.acknowledgedLength)))
	}
	return payloads
}

// openingTable is safe for concurrent use.
type openingTable struct {
	// updateMutex makes a read and the following write of openings atomic.
	updateMutex sync.Mutex
	openings    *expiring.Map[connectionKey, opening]
}

func newOpeningTable() *openingTable {
	return &openingTable{openings: expiring.NewMap[connectionKey, opening](openingLifetime, maxOpeningCount)}
}

// addPacket takes a packet from dataplane.Link.CaptureMirrors. It does not retain its memory.
func (t *openingTable) addPacket(packet *dataplane.Packet) {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	connection := packet.GetConnection()
	key := newConnectionKey(connection)
	known, isKnown := t.openings.GetValue(key)
	switch {
	case packet.IsFromServer():
		if !isKnown || known.ClientSequence != connection.ClientSequence {
			return
		}
		known.Connection, known.isAccepted = connection, true
		known.parameters.AddServerOptions(packet.Header)
		known.recordAcknowledgedLength(0)
	case packet.Flags&tcprepair.FlagSYN != 0:
		if connection.ClientSequence = packet.Sequence + 1; isKnown && known.ClientSequence == connection.ClientSequence {
			return
		}
		known = opening{Connection: connection, parameters: tcprepair.ParseClientOptions(packet.Header)}
	case isKnown && len(packet.Payload) > 0:
		known.addFragment(packet.Sequence-known.ClientSequence, packet.Payload)
	default: // The packet may be the server's acknowledgment, whose addresses are reversed.
		key = newConnectionKey(dataplane.Connection{Server: packet.Client.Addr(), Client: packet.Server})
		if known, _ = t.openings.GetValue(key); !known.isAccepted {
			return
		}
		known.recordAcknowledgedLength(packet.Acknowledgment - known.ClientSequence)
	}
	t.openings.SetValue(key, known)
}

func (t *openingTable) addDatagram(payload []byte) {
	if len(payload) < openingHeaderLength {
		return
	}
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	connection := parseRecord([recordLength]byte(payload))
	key := newConnectionKey(connection)
	known, _ := t.openings.GetValue(key)
	if !known.isAccepted || known.Connection != connection {
		known = opening{Connection: connection, isAccepted: true}
		_, _ = binary.Decode(payload[recordLength:], binary.BigEndian, &known.parameters) // The length suffices.
	}
	if offset := uint32(binary.BigEndian.Uint16(payload[openingHeaderLength-2:])); offset&acknowledgmentFlag != 0 {
		known.recordAcknowledgedLength(offset &^ acknowledgmentFlag)
	} else {
		known.addFragment(offset, payload[openingHeaderLength:])
	}
	t.openings.SetValue(key, known)
}

// findOpening returns the opening of connection if its client has received nothing but the SYN-ACK.
func (t *openingTable) findOpening(connection dataplane.Connection) (found opening, isUnanswered bool) {
	found, _ = t.openings.GetValue(newConnectionKey(connection))
	return found, found.isAccepted && found.ServerSequence == connection.ServerSequence
}
