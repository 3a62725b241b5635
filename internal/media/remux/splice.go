package remux

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The layout of an SCTE-35 section.
const (
	spliceTableID                   = 0xfc
	adjustmentOffset, adjustmentEnd = 4, 9
	// maxSectionPartCount exceeds the packets of a section of 4 KiB.
	maxSectionPartCount = 64
)

// encodedSplice matches an SCTE-35 section in hexadecimal or in base64.
var encodedSplice = regexp.MustCompile(`(?i:0xfc[0-9a-f]+)|/D[0-9A-Za-z+/]+=*`)

// ShiftSpliceTags returns playlist tags whose SCTE-35 sections state times that are later by offset.
func ShiftSpliceTags(tags string, offset time.Duration) string {
	return encodedSplice.ReplaceAllStringFunc(tags, func(text string) string {
		if section, err := hex.DecodeString(text[2:]); err == nil && shiftSplice(section, offset) {
			return text[:2] + strings.ToUpper(hex.EncodeToString(section))
		}
		if section, err := base64.StdEncoding.DecodeString(text); err == nil && shiftSplice(section, offset) {
			return base64.StdEncoding.EncodeToString(section)
		}
		return text
	})
}

// shiftSplice adds offset to the pts_adjustment of section. It reports false unless that is an SCTE-35 section with a valid checksum.
func shiftSplice(section []byte, offset time.Duration) bool {
	if len(section) < adjustmentEnd+checksumLength || section[0] != spliceTableID || computeChecksum(section) != 0 {
		return false
	}
	field := section[adjustmentOffset:adjustmentEnd]
	adjustment := int64(field[0]&1)<<32 + int64(binary.BigEndian.Uint32(field[1:])) + convertToTicks(offset, mpegTSTimeScale)
	field[0] = field[0]&^1 | byte(adjustment>>32&1)
	binary.BigEndian.PutUint32(field[1:], uint32(adjustment))
	updateChecksum(section)
	return true
}

// spliceShifter applies shiftSplice to the sections of one packet ID. A packet can end one section, and hold several more.
type spliceShifter struct {
	offset time.Duration
	// parts holds the beginning of a section, in the payloads of consecutive packets.
	parts [][]byte
}

// shiftPacket changes packet, and any earlier one whose section it completes, in place.
func (s *spliceShifter) shiftPacket(packet []byte) {
	payload := getPayload(packet)
	if packet[1]&unitStartFlag == 0 {
		if s.parts != nil {
			s.addPart(payload)
		}
		return
	}
	if len(payload) == 0 || bytes.HasPrefix(payload, startCode) {
		return
	}
	// The pointer field counts the bytes that end the previous section.
	start := min(1+int(payload[0]), len(payload))
	if s.parts != nil {
		s.addPart(payload[1:start])
	}
	const stuffingByte = 0xff
	for s.parts, payload = nil, payload[start:]; len(payload) > 0 && payload[0] != stuffingByte; {
		payload = s.addPart(payload)
	}
}

// addPart returns the bytes of part that follow the section.
func (s *spliceShifter) addPart(part []byte) (rest []byte) {
	s.parts = append(s.parts, part)
	data := slices.Concat(s.parts...)
	if len(data) < sectionHeaderLength || len(data) < sectionHeaderLength+readLength(data[1:]) {
		if len(s.parts) == maxSectionPartCount {
			s.parts = nil
		}
		return nil
	}
	length := sectionHeaderLength + readLength(data[1:])
	shiftSplice(data[:length], s.offset)
	rest = part[len(part)-(len(data)-length):]
	for _, target := range s.parts {
		data = data[copy(target, data):]
	}
	s.parts = nil
	return rest
}
