package disk

import (
	"encoding/binary"
	"hash/crc32"
)

// A frame is a 4-byte payload length, the CRC-32C of that length and the payload, and the payload.
const (
	lengthSize = 4
	// FrameHeaderLength is the size of the length and the checksum.
	FrameHeaderLength = lengthSize + crc32.Size
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// NewFrameHeader returns the bytes that precede the concatenation of parts in a frame.
func NewFrameHeader(parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	header := binary.BigEndian.AppendUint32(nil, uint32(length))
	checksum := crc32.Checksum(header, checksumTable)
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return binary.BigEndian.AppendUint32(header, checksum)
}

// AppendFrame appends a frame with payload to data.
func AppendFrame(data, payload []byte) []byte {
	return append(append(data, NewFrameHeader(payload)...), payload...)
}

// CutFrame splits data after its first frame. isIntact is false if the frame is truncated or corrupt.
func CutFrame(data []byte) (payload, rest []byte, isIntact bool) {
	if len(data) < FrameHeaderLength {
		return nil, data, false
	}
	length := uint64(binary.BigEndian.Uint32(data))
	if length > uint64(len(data)-FrameHeaderLength) {
		return nil, data, false
	}
	payload, rest = data[FrameHeaderLength:][:length], data[FrameHeaderLength:][length:]
	if string(NewFrameHeader(payload)) != string(data[:FrameHeaderLength]) {
		return nil, data, false
	}
	return payload, rest, true
}
