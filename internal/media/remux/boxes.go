package remux

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/abema/go-mp4"
)

const (
	sampleEntriesPath = "mdia/minf/stbl/stsd"
	// typeOffset is that of a box's type, and firstEntryOffset that of the first sample entry in an stsd box.
	typeOffset, firstEntryOffset = 4, 16
	// The boxes in a sample entry follow these many bytes.
	videoEntryLength, audioEntryLength = 86, 36
)

// extractBoxes returns the boxes of data at paths such as "moov/mvhd", in file order. It returns none if data is malformed.
func extractBoxes(data []byte, paths ...string) []*mp4.BoxInfoWithPayload {
	boxPaths := make([]mp4.BoxPath, len(paths))
	for index, path := range paths {
		for name := range strings.SplitSeq(path, "/") {
			boxPaths[index] = append(boxPaths[index], mp4.StrToBoxType(name))
		}
	}
	boxes, _ := mp4.ExtractBoxesWithPayload(bytes.NewReader(data), nil, boxPaths)
	return boxes
}

// ListBoxes yields the type and the bytes of the boxes that follow each other in data, up to the first that is incomplete.
func ListBoxes(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for {
			box, err := mp4.ReadBoxInfo(bytes.NewReader(data))
			if err != nil || box.Size < box.HeaderSize || box.Size > uint64(len(data)) || !yield(box.Type.String(), data[:box.Size]) {
				return
			}
			data = data[box.Size:]
		}
	}
}

// findBoxes returns the bytes of the boxes at a path such as "moov/pssh". They alias data.
func findBoxes(data []byte, path string) (boxes [][]byte) {
	name, rest, hasRest := strings.Cut(path, "/")
	for boxType, box := range ListBoxes(data) {
		if boxType == name && hasRest {
			boxes = append(boxes, findBoxes(box[mp4.SmallHeaderSize:], rest)...)
		} else if boxType == name {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

// CutInitSection divides data after its moov box. fragments is empty unless a moof box follows.
func CutInitSection(data []byte) (initSection, fragments []byte) {
	length := 0
	for boxType, box := range ListBoxes(data) {
		if length += len(box); boxType == "moov" && len(findBoxes(data[length:], "moof")) > 0 {
			return data[:length], data[length:]
		}
	}
	return data, nil
}

// removeProtection returns a copy of initSection in which each track has one clear sample entry, which is all
// that the fmp4 package reads, and the sinf and pssh boxes. A clear lead has a second sample entry.
func removeProtection(initSection []byte) (clearInit, protection []byte) {
	childOffsets := map[string]int{"encv": videoEntryLength, "enca": audioEntryLength}
	clearInit = bytes.Clone(initSection)
	for _, descriptions := range findBoxes(clearInit, "moov/trak/"+sampleEntriesPath) {
		isFirst := true
		for entryType, entry := range ListBoxes(descriptions[min(firstEntryOffset, len(descriptions)):]) {
			if offset, isProtected := childOffsets[entryType]; isProtected && offset < len(entry) {
				protection = slices.Concat(protection, slices.Concat(findBoxes(entry[offset:], "sinf")...))
				for _, format := range findBoxes(entry[offset:], "sinf/frma") {
					copy(entry[typeOffset:mp4.SmallHeaderSize], format[mp4.SmallHeaderSize:])
				}
			}
			if !isFirst {
				copy(entry[typeOffset:], "free")
			}
			isFirst = false
		}
	}
	return clearInit, slices.Concat(protection, slices.Concat(findBoxes(clearInit, "moov/pssh")...))
}

// isolateTrack returns an initialization section with only those boxes of trak that describe its codec. The fmp4 package
// refuses a whole section for one unknown box of user data, and does not know that avc3 has the layout of avc1.
func isolateTrack(initSection, trak []byte) []byte {
	trak = copyTrackBox(trak)
	for _, descriptions := range findBoxes(trak, "trak/"+sampleEntriesPath) {
		for _, entry := range findBoxes(descriptions[min(firstEntryOffset, len(descriptions)):], "avc3") {
			copy(entry[typeOffset:], "avc1")
		}
	}
	return slices.Concat(encodeBox("ftyp", make([]byte, 8)), encodeBox("moov", slices.Concat(findBoxes(initSection, "moov/mvhd")...), trak, encodeBox("mvex")))
}

// copyTrackBox returns trak without its edit list, references and user data.
func copyTrackBox(trak []byte) []byte {
	return encodeBox("trak", slices.Concat(findBoxes(trak, "trak/tkhd"), findBoxes(trak, "trak/mdia"))...)
}

func setTrackID(trak []byte, trackID int) {
	for _, box := range extractBoxes(trak, "trak/tkhd") {
		// The ID follows the flags and two times, which have 4 bytes each in version 0 and 8 in version 1.
		if version := uint64(box.Payload.GetVersion()); version <= 1 {
			binary.BigEndian.PutUint32(trak[box.Info.Offset+box.Info.HeaderSize+12+8*version:], uint32(trackID))
		}
	}
}

func encodeBox(boxType string, contents ...[]byte) []byte {
	payload := slices.Concat(contents...)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(mp4.SmallHeaderSize+len(payload))), []byte(boxType), payload)
}
