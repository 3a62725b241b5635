package remux

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/asticode/go-astits"
)

// ErrCodecChanged means that a segment cannot continue an output, because players keep the decoders with which they began.
var ErrCodecChanged = errors.New("the channel's codecs have changed")

// The layout of a program map section. Each of its entries is a stream type, a packet ID, and descriptors after their length.
const (
	programMapTableID                   = 2
	sectionHeaderLength, checksumLength = 3, 4
	clockPIDOffset, programHeaderLength = 8, 12
	entryHeaderLength                   = 5
)

// programMap is a whole section with a valid checksum.
type programMap []byte

// findProgramMap returns the section that packet contains, which aliases it, and its offset. The section is nil for any other packet.
func findProgramMap(packet []byte) (section programMap, offset int) {
	if len(packet) < astits.MpegTsPacketSize || packet[1]&unitStartFlag == 0 {
		return nil, 0
	}
	offset = len(packet) - max(1, len(getPayload(packet)))
	if offset += 1 + int(packet[offset]); offset+programHeaderLength > len(packet) || packet[offset] != programMapTableID {
		return nil, 0
	}
	section = packet[offset:]
	length := sectionHeaderLength + readLength(section[1:])
	if length > len(section) || length < section.getEntriesOffset()+checksumLength || computeChecksum(section[:length]) != 0 {
		return nil, 0
	}
	return section[:length], offset
}

func readLength(field []byte) int { return int(binary.BigEndian.Uint16(field) & 0x0fff) }

// setPID is the inverse of getPID. Both also apply to an entry of a programMap.
func setPID(packet []byte, pid uint16) {
	packet[1], packet[2] = packet[1]&^0x1f|byte(pid>>8), byte(pid)
}

// computeChecksum returns the CRC of MPEG-2, which is that of IEEE 802.3 in the other bit order and without the final inversion.
func computeChecksum(data []byte) uint32 {
	reversed := make([]byte, len(data))
	for index, value := range data {
		reversed[index] = bits.Reverse8(value)
	}
	return bits.Reverse32(^crc32.ChecksumIEEE(reversed))
}

func (m programMap) getEntriesOffset() int {
	return programHeaderLength + readLength(m[programHeaderLength-2:])
}

// listEntries returns the header of each entry.
func (m programMap) listEntries() (entries [][]byte) {
	for offset := m.getEntriesOffset(); offset+entryHeaderLength <= len(m)-checksumLength; offset += entryHeaderLength + readLength(m[offset+3:]) {
		entries = append(entries, m[offset:offset+entryHeaderLength])
	}
	return entries
}

func updateChecksum(section []byte) {
	binary.BigEndian.PutUint32(section[len(section)-checksumLength:], computeChecksum(section[:len(section)-checksumLength]))
}

// findProgramDescriptors returns those of the first program map in segment, such as the registration of SCTE-35.
func findProgramDescriptors(segment []byte) []byte {
	for packet := range slices.Chunk(segment, astits.MpegTsPacketSize) {
		if section, _ := findProgramMap(packet); section != nil {
			return bytes.Clone(section[programHeaderLength:section.getEntriesOffset()])
		}
	}
	return nil
}

// addProgramDescriptors inserts those of tracks into the program maps of segment, because astits.Muxer writes none.
func addProgramDescriptors(segment []byte, tracks []*track) error {
	var descriptors []byte
	for _, source := range tracks {
		if !bytes.Contains(descriptors, source.programDescriptors) {
			descriptors = append(descriptors, source.programDescriptors...)
		}
	}
	if descriptors == nil {
		return nil
	}
	for packet := range slices.Chunk(segment, astits.MpegTsPacketSize) {
		section, offset := findProgramMap(packet)
		if section == nil {
			continue
		}
		section = slices.Concat(section[:programHeaderLength], descriptors, section[programHeaderLength:])
		for _, length := range [][]byte{section[1:], section[programHeaderLength-2:]} {
			binary.BigEndian.PutUint16(length, binary.BigEndian.Uint16(length)+uint16(len(descriptors)))
		}
		if updateChecksum(section); copy(packet[offset:], section) < len(section) {
			return fmt.Errorf("the MPEG-TS program map must fit one packet, got %d bytes", len(section))
		}
	}
	return nil
}

// findProgramTables returns the packets of the first association table in segment, and of the longest section with mapPID.
func findProgramTables(segment []byte, mapPID uint16) []byte {
	var association, longest, current []byte
	var longestLength, currentLength int
	for packet := range listPackets(segment) {
		if pid := getPID(packet); pid == 0 && association == nil {
			association = packet
		} else if payload := getPayload(packet); pid == mapPID {
			if packet[1]&unitStartFlag != 0 && len(payload) > 0 && 1+int(payload[0])+sectionHeaderLength <= len(payload) {
				current, currentLength = nil, readLength(payload[2+int(payload[0]):])
			}
			if current = append(current, packet...); currentLength > longestLength && len(current)/len(packet)*(len(packet)-4) > sectionHeaderLength+currentLength {
				longest, longestLength = current, currentLength
			}
		}
	}
	if association == nil || longest == nil {
		return nil
	}
	return slices.Concat(association, longest)
}

// restoreProgram gives the result of encodeMPEGTS the encoder's tables and packet IDs, if tracks are those of one of its segments.
// Between two discontinuities, players take another packet ID for another stream.
func restoreProgram(encoded []byte, tracks []*track) []byte {
	pids := make([]uint16, len(tracks))
	for index, source := range tracks {
		if pids[index] = source.stream.ElementaryPID; source.programTables == nil || !bytes.Equal(source.programTables, tracks[0].programTables) || slices.Contains(pids[:index], pids[index]) {
			return encoded
		}
	}
	tables := bytes.Clone(tracks[0].programTables)
	if section, _ := findProgramMap(tables[astits.MpegTsPacketSize:][:astits.MpegTsPacketSize]); section != nil {
		setPID(section[clockPIDOffset-1:], pids[0])
		updateChecksum(section)
	}
	return replaceProgram(encoded, tables, pids)
}

// replaceProgram returns tables, and then the tracks of a result of encodeMPEGTS with pids.
func replaceProgram(encoded, tables []byte, pids []uint16) []byte {
	body := append(make([]byte, 0, len(encoded)), tables...)
	for packet := range listPackets(encoded) {
		if index := int(getPID(packet)) - firstPID; index >= 0 && index < len(pids) {
			setPID(packet, pids[index])
			body = append(body, packet...)
		}
	}
	return body
}
