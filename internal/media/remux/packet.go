package remux

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/asticode/go-astits"
)

// These functions read and change whole MPEG-TS packets in place, which astits cannot.

const (
	adaptationFlag  = 0x20
	timestampLength = 5
)

var startCode = []byte{0, 0, 1}

// listPackets yields the packets of segment, up to the first that is malformed. They alias segment.
func listPackets(segment []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for packet := range slices.Chunk(segment, astits.MpegTsPacketSize) {
			if len(packet) < astits.MpegTsPacketSize || packet[0] != SyncByte || !yield(packet) {
				return
			}
		}
	}
}

func getPayload(packet []byte) []byte {
	if packet[3]&adaptationFlag == 0 {
		return packet[4:]
	}
	return packet[min(5+int(packet[4]), len(packet)):]
}

// findClockField returns the bytes with the base of the program clock reference in packet, or nil.
func findClockField(packet []byte) []byte {
	const clockFlag, minFieldLength = 0x10, 7
	if packet[3]&adaptationFlag == 0 || packet[4] < minFieldLength || packet[5]&clockFlag == 0 {
		return nil
	}
	return packet[6:][:timestampLength]
}

func readClock(field []byte) int64 {
	return int64(binary.BigEndian.Uint32(field))<<1 | int64(field[4]>>7)
}

func shiftClock(packet []byte, ticks int64) {
	if field := findClockField(packet); field != nil {
		value := readClock(field) + ticks
		binary.BigEndian.PutUint32(field, uint32(value>>1))
		field[4] = field[4]&0x7f | byte(value<<7)
	}
}

// findTimestampFields returns the PTS and then the DTS of the PES packet that begins in packet, as far as it has them.
func findTimestampFields(packet []byte) ([]byte, error) {
	const headerLength, markerMask, markerBits = 9, 0xc0, 0x80
	payload := getPayload(packet)
	if packet[1]&unitStartFlag == 0 || !bytes.HasPrefix(payload, startCode) {
		return nil, nil
	}
	end := headerLength
	if len(payload) >= headerLength && payload[6]&markerMask == markerBits {
		end += [4]int{2: timestampLength, 3: 2 * timestampLength}[payload[7]>>6]
	}
	if end > len(payload) {
		return nil, errors.New("the timestamps of a PES packet must be in its first transport packet")
	}
	return payload[headerLength:end], nil
}

func readTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}

func writeTimestamp(field []byte, value int64) {
	copy(field, []byte{field[0]&0xf1 | byte(value>>29)&0x0e, byte(value >> 22), byte(value>>14) | 1, byte(value >> 7), byte(value<<1) | 1})
}

// findDecodeTime returns the DTS, or else the PTS, of the PES packet that begins in packet.
func findDecodeTime(packet []byte) (ticks int64, ok bool) {
	fields, _ := findTimestampFields(packet) // An error leaves no fields.
	if len(fields) == 0 {
		return 0, false
	}
	return readTimestamp(fields[len(fields)-timestampLength:]), true
}

// terminateLastPES states the length of the last PES packet of pid in segment, and spreads it over at least two transport packets.
// Only then does ffmpeg emit it before the next segment, whose continuity counter can step and would mark it as corrupt.
func terminateLastPES(segment []byte, pid uint16) []byte {
	const lengthOffset, prefixLength = 4, 6
	var first []byte
	var offset, firstOffset, length int
	for packet := range listPackets(segment) {
		if getPID(packet) == pid {
			if packet[1]&unitStartFlag != 0 {
				first, firstOffset, length = packet, offset, 0
			}
			length += len(getPayload(packet))
		}
		offset += len(packet)
	}
	if first == nil || length-prefixLength > math.MaxUint16 {
		return segment
	}
	payload := getPayload(first)
	if binary.BigEndian.PutUint16(payload[lengthOffset:], uint16(length-prefixLength)); length > len(payload) {
		return segment
	}
	// The last byte moves to a new packet. The adaptation field, which newPacket always adds, gains a stuffing byte.
	second := bytes.Repeat([]byte{0xff}, len(first))
	copy(second, []byte{SyncByte, first[1] &^ unitStartFlag, first[2], adaptationFlag | payloadFlag | (first[3]+1)&counterMask, astits.MpegTsPacketSize - 6, 0})
	second[len(second)-1] = payload[length-1]
	copy(payload[1:], payload)
	payload[0], first[4] = 0xff, first[4]+1
	return slices.Insert(segment, firstOffset+len(first), second...)
}
