package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// Reader decodes fields in order. After the first short read every method
// returns zero, so a parser checks Err once at its end.
type Reader struct {
	remaining []byte
	failed    bool
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{remaining: data} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed, for a field whose value is invalid.
func (r *Reader) Fail() { r.remaining, r.failed = nil, true }

// ReadBytes returns the next length bytes without copying them.
func (r *Reader) ReadBytes(length int) []byte {
	if length > len(r.remaining) {
		r.Fail()
		return nil
	}
	field := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return field
}

// ReadRemaining returns all unread bytes without copying them.
func (r *Reader) ReadRemaining() []byte { return r.ReadBytes(len(r.remaining)) }

// GetRemainingLength returns the number of unread bytes.
func (r *Reader) GetRemainingLength() int { return len(r.remaining) }

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadBytes(len(destination))) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	var field [1]byte
	r.ReadInto(field[:])
	return field[0]
}

// ReadUint16 reads a big-endian integer.
func (r *Reader) ReadUint16() uint16 {
	var field [2]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint16(field[:])
}

// ReadUint32 reads a big-endian integer.
func (r *Reader) ReadUint32() uint32 {
	var field [4]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint32(field[:])
}

// ReadUint64 reads a big-endian integer.
func (r *Reader) ReadUint64() uint64 {
	var field [8]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint64(field[:])
}

// ReadUvarint reads an unsigned varint, and fails if it exceeds maximum.
func (r *Reader) ReadUvarint(maximum uint64) uint64 {
	value, length := binary.Uvarint(r.remaining)
	if length <= 0 || value > maximum {
		r.Fail()
		return 0
	}
	r.remaining = r.remaining[length:]
	return value
}

// ReadPrefixed reads a field written by AppendPrefixed, without copying it.
func (r *Reader) ReadPrefixed() []byte { return r.ReadBytes(int(r.ReadUvarint(MaxDatagramSize))) }

// ReadDuration reads a field written by AppendDuration.
func (r *Reader) ReadDuration() time.Duration {
	// The bound, about 70 years, keeps sums of decoded durations from overflowing.
	const maxEncodedDuration = math.MaxUint64 >> 12
	zigzag := r.ReadUvarint(maxEncodedDuration)
	return time.Duration(int64(zigzag>>1)^-int64(zigzag&1)) * time.Microsecond
}

// AppendPrefixed appends the length of field as a varint, then field.
func AppendPrefixed[T []byte | string](buffer []byte, field T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// AppendDuration appends duration as a signed varint of microseconds.
func AppendDuration(buffer []byte, duration time.Duration) []byte {
	return binary.AppendVarint(buffer, duration.Microseconds())
}

// packFlags returns a byte whose bit i is flags[i].
func packFlags(flags ...bool) byte {
	var packed byte
	for bit, isSet := range flags {
		if isSet {
			packed |= 1 << bit
		}
	}
	return packed
}

// readFlags reads a byte written by packFlags.
func (r *Reader) readFlags(flags ...*bool) {
	packed := r.ReadUint8()
	for bit, flag := range flags {
		*flag = packed>>bit&1 == 1
	}
}
