package remux

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// Fields of an MPEG-TS packet header.
const (
	unitStartFlag = 0x40
	payloadFlag   = 0x10
	counterMask   = 0x0f
	nullPID       = 0x1fff
)

func getPID(packet []byte) uint16 { return uint16(packet[1]&0x1f)<<8 | uint16(packet[2]) }

// Counters holds the last continuity counter of each packet ID in an MPEG-TS stream.
type Counters map[uint16]byte

// Advance records the counters of segment, and reports whether they continue those recorded before.
func (c Counters) Advance(segment []byte) (isContinuous bool) {
	isContinuous = true
	c.visitPackets(segment, func(packet []byte, expected byte) { isContinuous = isContinuous && packet[3]&counterMask == expected })
	return isContinuous
}

// Renumber changes the counters of segment in place to continue those recorded before.
func (c Counters) Renumber(segment []byte) {
	c.visitPackets(segment, func(packet []byte, expected byte) { packet[3] = packet[3]&^counterMask | expected })
}

// FitSegment returns a copy of segment whose counters continue c and end at those of last, so that it fits between two files that stay unchanged.
// It adds up to 15 packets for each packet ID. One that has no packet to extend keeps its first counter.
func (c Counters) FitSegment(segment []byte, last Counters) (fitted []byte) {
	extensible, counters := findExtensiblePackets(segment), Counters{}
	maps.Copy(counters, c)
	maps.DeleteFunc(counters, func(pid uint16, _ byte) bool {
		_, isExtensible := extensible[pid]
		return !isExtensible
	})
	ends, offset := maps.Clone(counters), 0
	ends.Renumber(slices.Clone(segment))
	for packet := range listPackets(segment) {
		fitted = append(fitted, packet...)
		pid := getPID(packet)
		expectedEnd, hasEnd := last[pid]
		site, isExtensible := extensible[pid]
		switch count := int(expectedEnd-ends[pid]) & counterMask; {
		case !isExtensible || site.offset != offset || !hasEnd || count == 0:
		case site.isTable:
			fitted = append(fitted, bytes.Repeat(packet, count)...)
		default:
			fitted = append(fitted, splitPacket(fitted[len(fitted)-len(packet):], count)...)
		}
		offset += len(packet)
	}
	counters.Renumber(fitted)
	return append(fitted, segment[offset:]...)
}

// extensiblePacket is a table that can be repeated, or else a part of a PES packet that can be split.
type extensiblePacket struct {
	offset  int
	isTable bool
}

// findExtensiblePackets returns the last of each packet ID.
func findExtensiblePackets(segment []byte) map[uint16]extensiblePacket {
	// The first transport packet must keep the PES header. Repeating a PAT, PMT or SDT has no effect, unlike an SCTE-35 section.
	const minPayloadLength, repeatableTableIDs = 64, "\x00\x02\x42"
	found, hasPES, offset := map[uint16]extensiblePacket{}, map[uint16]bool{}, 0
	for packet := range listPackets(segment) {
		pid, payload, isStart := getPID(packet), getPayload(packet), packet[1]&unitStartFlag != 0
		hasPES[pid] = hasPES[pid] || isStart && bytes.HasPrefix(payload, startCode)
		switch {
		case packet[3]&payloadFlag == 0 || len(payload) < minPayloadLength:
		case hasPES[pid], isStart && payload[0] == 0 && strings.IndexByte(repeatableTableIDs, payload[1]) >= 0 && packet[len(packet)-1] == 0xff:
			found[pid] = extensiblePacket{offset, !hasPES[pid]}
		}
		offset += len(packet)
	}
	return found
}

func (c Counters) visitPackets(segment []byte, visit func(packet []byte, expected byte)) {
	for packet := range listPackets(segment) {
		pid := getPID(packet)
		if previous, isKnown := c[pid]; isKnown && pid != nullPID {
			if packet[3]&payloadFlag != 0 {
				previous++
			}
			visit(packet, previous&counterMask)
		}
		c[pid] = packet[3] & counterMask
	}
}
