package remux

import (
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

// shiftSpliceParts is shiftSplice for a section in the payloads of consecutive packets. It returns parts while they are incomplete, and then nil.
func shiftSpliceParts(parts [][]byte, offset time.Duration) [][]byte {
	if len(parts) > maxSectionPartCount {
		return nil
	}
	data := slices.Concat(parts...)
	if len(data) < sectionHeaderLength || len(data) < sectionHeaderLength+readLength(data[1:]) {
		return parts
	}
	shiftSplice(data[:sectionHeaderLength+readLength(data[1:])], offset)
	for _, part := range parts {
		data = data[copy(part, data):]
	}
	return nil
}
