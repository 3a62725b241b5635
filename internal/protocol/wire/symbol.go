package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

const (
	symbolHeaderSize, symbolMACSize = 7, 12
	// SymbolOverhead is the length of a datagram of TypeSymbol without its payload.
	SymbolOverhead        = symbolHeaderSize + symbolMACSize
	minSymbolDatagramSize = nonceSize + symbolMACSize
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

// Symbol is one source or repair symbol of an encrypted segment. Its datagram is the same for all viewers:
// the first byte of a Header, Tag, Block, Index, Payload and a MAC. The MAC stops those who have no
// Announcement of the segment. Its viewers can forge one, so the digests of the parts remain the authority.
type Symbol struct {
	Tag          SegmentTag
	Block, Index uint8
	Payload      []byte
	// Datagram holds Payload, and has no Header of TypeAddressedSymbol.
	Datagram []byte
}

// Parse decodes a datagram of TypeSymbol or TypeAddressedSymbol, into which the Symbol then points.
func (s *Symbol) Parse(datagram []byte) error {
	if len(datagram) > HeaderSize && Type(datagram[0]&typeMask) == TypeAddressedSymbol {
		datagram = datagram[HeaderSize:]
	}
	if len(datagram) < minSymbolDatagramSize || len(datagram) > MaxDatagramSize {
		return ErrMalformed
	}
	s.Tag, s.Block, s.Index = SegmentTag(binary.BigEndian.Uint32(datagram[1:])), datagram[5], datagram[6]
	s.Payload, s.Datagram = GetSymbolPayload(datagram), datagram
	return nil
}

// GetSymbolPayload returns the payload of a datagram of TypeSymbol.
func GetSymbolPayload(datagram []byte) []byte {
	end := len(datagram) - symbolMACSize
	return datagram[symbolHeaderSize:end:end]
}

// GetSymbolWireSize returns the IP packet size of a symbol with payloadSize bytes.
func GetSymbolWireSize(payloadSize int) int { return IPOverhead + SymbolOverhead + payloadSize }

// SymbolAuthenticator computes the MACs of one segment's symbols, with AES-GMAC. The nonce is the beginning
// of the datagram, where block and index make it unique. It is safe for concurrent use.
type SymbolAuthenticator struct {
	aead cipher.AEAD
	tag  SegmentTag
}

// NewSymbolAuthenticator derives the tag and the MAC key from the key that encrypts a segment.
func NewSymbolAuthenticator(segmentKey [16]byte) SymbolAuthenticator {
	derived := sha256.Sum256(segmentKey[:])
	// Neither call can fail; see NewSealer.
	block, _ := aes.NewCipher(derived[sha256.Size/2:])
	aead, _ := cipher.NewGCMWithTagSize(block, symbolMACSize)
	return SymbolAuthenticator{aead: aead, tag: SegmentTag(binary.BigEndian.Uint32(derived[:]))}
}

// GetTag returns the tag of the segment.
func (a *SymbolAuthenticator) GetTag() SegmentTag { return a.tag }

// Seal writes the header and the MAC around the payload of datagram.
func (a *SymbolAuthenticator) Seal(datagram []byte, block, index int) {
	datagram[0], datagram[5], datagram[6] = Version<<4|byte(TypeSymbol), byte(block), byte(index)
	binary.BigEndian.PutUint32(datagram[1:], uint32(a.tag))
	end := len(datagram) - symbolMACSize
	a.aead.Seal(datagram[end:end], datagram[:nonceSize], nil, datagram[:end])
}

// Verify reports whether symbol has the MAC that Seal wrote.
func (a *SymbolAuthenticator) Verify(symbol *Symbol) bool {
	datagram, end := symbol.Datagram, len(symbol.Datagram)-symbolMACSize
	_, err := a.aead.Open(nil, datagram[:nonceSize], datagram[end:], datagram[:end])
	return err == nil
}

// GetIPOverhead returns the length of the IP and UDP headers of a datagram to address.
func GetIPOverhead(address netip.Addr) int {
	const extraIPv6Length = 20
	if address.Unmap().Is6() {
		return IPOverhead + extraIPv6Length
	}
	return IPOverhead
}
