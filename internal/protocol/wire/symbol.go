package wire

import (
	"encoding/binary"
	"time"
)

const (
	// SymbolHeaderSize is the length of a symbol datagram before its payload.
	SymbolHeaderSize = 20
	// IPOverhead is the length of the IPv4 and UDP headers, which every budget counts.
	IPOverhead = 28
	// TransferSlotCount is the number of transfers that a session may have open.
	TransferSlotCount = 2
)

// TransferID names one attempt to send one segment. Its low bit is its slot,
// the parity of the sequence number; a newer ID in a slot replaces the older.
type TransferID uint8

// GetSlot returns the index of the transfer's slot.
func (id TransferID) GetSlot() int { return int(id % TransferSlotCount) }

// IsNewerThan compares two IDs of one slot, allowing for wraparound.
func (id TransferID) IsNewerThan(other TransferID) bool { return int8(id-other) > 0 }

// SegmentTag tells the symbols of one encrypted segment from those of others. It is the same on every server.
type SegmentTag uint32

// Timestamp is a clock reading in units of TimestampUnit. It wraps every 6.5 s,
// so only differences under half of that are meaningful.
type Timestamp uint16

// TimestampUnit is the resolution of a Timestamp.
const TimestampUnit = 100 * time.Microsecond

// NewTimestamp converts a monotonic clock reading.
func NewTimestamp(now time.Duration) Timestamp { return Timestamp(now / TimestampUnit) }

// Sub returns t - other.
func (t Timestamp) Sub(other Timestamp) time.Duration {
	return time.Duration(int16(t-other)) * TimestampUnit
}

// SymbolFlags describe a symbol's position in its burst.
type SymbolFlags uint8

// The values are part of the wire format.
const (
	// SymbolLeading and SymbolTrailing mark the two halves of a burst, which are
	// equal in size. Random loss hits both alike; a full queue drops the second.
	SymbolLeading SymbolFlags = 1 << iota
	SymbolTrailing
	// SymbolFlush says that the edge has nothing to send after this burst, and asks for prompt feedback.
	SymbolFlush
)

// GetHalfFlag returns the half of a burst of count symbols that position is in. The middle of an odd burst is in neither.
func GetHalfFlag(position, count int) SymbolFlags {
	switch {
	case position < count/2:
		return SymbolLeading
	case position >= count-count/2:
		return SymbolTrailing
	default:
		return 0
	}
}

// Symbol is one source or repair symbol of an encrypted segment. It is not
// authenticated; the digests in the Announcement cover the assembled parts.
type Symbol struct {
	Tag          SegmentTag
	Flags        SymbolFlags
	Block, Index uint8
	// PacketNumber counts the session's symbols, from 1.
	PacketNumber uint16
	// SendTime is the same for all symbols of a burst, and differs between bursts.
	SendTime Timestamp
	Payload  []byte
}

// PutHeader writes everything but the payload, which the kernel gathers from a shared buffer.
func (s *Symbol) PutHeader(header *[SymbolHeaderSize]byte, session SessionID) {
	Header{Type: TypeSymbol, Session: session}.Append(header[:0])
	binary.BigEndian.PutUint32(header[9:], uint32(s.Tag))
	header[13], header[14], header[15] = byte(s.Flags), s.Block, s.Index
	binary.BigEndian.PutUint16(header[16:], s.PacketNumber)
	binary.BigEndian.PutUint16(header[18:], uint16(s.SendTime))
}

// Parse decodes a datagram of TypeSymbol. Payload points into datagram.
func (s *Symbol) Parse(datagram []byte) error {
	if len(datagram) <= SymbolHeaderSize {
		return ErrMalformed
	}
	s.Tag = SegmentTag(binary.BigEndian.Uint32(datagram[9:]))
	s.Flags, s.Block, s.Index = SymbolFlags(datagram[13]), datagram[14], datagram[15]
	s.PacketNumber = binary.BigEndian.Uint16(datagram[16:])
	s.SendTime = Timestamp(binary.BigEndian.Uint16(datagram[18:]))
	s.Payload = datagram[SymbolHeaderSize:]
	return nil
}

// GetSymbolWireSize returns the IP packet size of a symbol with payloadSize bytes.
func GetSymbolWireSize(payloadSize int) int { return IPOverhead + SymbolHeaderSize + payloadSize }
