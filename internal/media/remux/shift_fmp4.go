package remux

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/abema/go-mp4"
)

// fullBoxHeaderLength covers the size, type, version and flags of a box.
const fullBoxHeaderLength = mp4.SmallHeaderSize + 4

var errNarrowField = errors.New("the shifted time exceeds the 32 bits of a version 0 box")

func (s Shift) shiftFragments(initSection, body []byte) (_ []byte, err error) {
	headers := listTrackHeaders(initSection)
	if len(headers) > 0 && headers[0].kind == kindData {
		if body, err = shiftTTMLSamples(initSection, body, s.Offset); err != nil {
			return nil, err
		}
	}
	shifted := bytes.Clone(body)
	if err = s.shiftBoxes(headers, shifted); errors.Is(err, errNarrowField) {
		if shifted, err = widenDecodeTimes(body); err == nil {
			err = s.shiftBoxes(headers, shifted)
		}
	}
	return shifted, err
}

func (s Shift) shiftBoxes(headers []*track, body []byte) (err error) {
	length := 0
	for boxType, box := range ListBoxes(body) {
		switch length += len(box); boxType {
		case "moof":
			for _, traf := range findBoxes(box, "moof/traf") {
				err = cmp.Or(err, s.shiftTrackFragment(headers, traf))
			}
		case "sidx": // The track ID and the time scale precede the time.
			err = cmp.Or(err, addToTimeField(box, 8, s.getTicks(int(readWord(box, 0)), int64(readWord(box, 1)))))
		case "prft": // The track ID and an NTP time precede it.
			for _, header := range headers {
				if trackID := header.initTrack.ID; trackID == int(readWord(box, 0)) {
					err = cmp.Or(err, addToTimeField(box, 12, s.getTicks(trackID, header.timeScale)))
				}
			}
		case "emsg":
			err = cmp.Or(err, s.shiftEvent(box))
		}
	}
	if length < len(body) {
		return fmt.Errorf("fMP4 has no complete box at byte %d", length)
	}
	return err
}

func (s Shift) shiftTrackFragment(headers []*track, traf []byte) error {
	index, boxes := slices.IndexFunc(headers, parseTrackFragment(traf).isOfTrack), findBoxes(traf, "traf/tfdt")
	if index < 0 || len(boxes) != 1 {
		return errors.New("box traf must have one tfdt box, and a track of the initialization section")
	}
	return addToTimeField(boxes[0], 0, s.getTicks(headers[index].initTrack.ID, headers[index].timeScale))
}

func (s Shift) shiftEvent(emsg []byte) error {
	for _, box := range extractBoxes(emsg, "emsg") {
		event, ok := box.Payload.(*mp4.Emsg)
		if ok && event.SchemeIdUri == spliceScheme {
			shiftSplice(emsg[len(emsg)-len(event.MessageData):], s.Offset)
		}
		// The time of version 0 is relative to the segment.
		if ok && event.GetVersion() == 1 {
			return addToTimeField(emsg, 4, convertToTicks(s.Offset, int64(event.Timescale)))
		}
	}
	return nil
}

// readWord returns the 32-bit field at index after the flags of box, or 0 if box is too short. Index -1 is the version and flags.
func readWord(box []byte, index int) uint32 {
	if offset := fullBoxHeaderLength + 4*index; offset+4 <= len(box) {
		return binary.BigEndian.Uint32(box[offset:])
	}
	return 0
}

func encodeWords(words ...uint32) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, words) // A slice of integers cannot fail.
	return data
}

// addToTimeField changes the time that begins offset bytes after the flags of box. It has 4 bytes in version 0, and 8 in version 1.
func addToTimeField(box []byte, offset int, ticks int64) error {
	field, version := box[min(fullBoxHeaderLength+offset, len(box)):], readWord(box, -1)>>24
	switch {
	case version == 0 && len(field) >= 4:
		if ticks += int64(binary.BigEndian.Uint32(field)); ticks > math.MaxUint32 {
			return errNarrowField
		}
		binary.BigEndian.PutUint32(field, uint32(ticks))
	case version == 1 && len(field) >= 8:
		ticks += int64(binary.BigEndian.Uint64(field))
		binary.BigEndian.PutUint64(field, uint64(ticks))
	default:
		return fmt.Errorf("box %q of version %d and %d bytes has no time", box[typeOffset:mp4.SmallHeaderSize], version, len(box))
	}
	if ticks < 0 {
		return fmt.Errorf("the shifted time of box %q must not be negative, got %d", box[typeOffset:mp4.SmallHeaderSize], ticks)
	}
	return nil
}

// widenDecodeTimes returns body with 64 bits in each tfdt box. It omits the optional sidx and prft boxes, which can have 32.
func widenDecodeTimes(body []byte) (widened []byte, err error) {
	for boxType, box := range ListBoxes(body) {
		switch boxType {
		case "sidx", "prft":
			continue
		case "moof":
			box, err = rebuildFragment(box, nil, func(_ int, childType string, child []byte) []byte {
				if childType == "tfdt" && readWord(child, -1) == 0 {
					return encodeBox("tfdt", encodeWords(1<<24, 0, readWord(child, 0)))
				}
				return child
			})
			if err != nil {
				return nil, err
			}
		}
		widened = append(widened, box...)
	}
	return widened, nil
}

// rebuildFragment returns moof with addedBoxes, and with the result of replaceBox for each child of a traf box. It corrects the offsets of the samples and their senc entries.
func rebuildFragment(moof, addedBoxes []byte, replaceBox func(trackID int, boxType string, box []byte) []byte) ([]byte, error) {
	var children [][]byte
	for boxType, box := range ListBoxes(moof[mp4.SmallHeaderSize:]) {
		if boxType == "traf" {
			header := parseTrackFragment(box).header
			if header.CheckFlag(mp4.TfhdBaseDataOffsetPresent) {
				return nil, errors.New("box tfhd must have no base data offset")
			}
			var replaced [][]byte
			for childType, child := range ListBoxes(box[mp4.SmallHeaderSize:]) {
				replaced = append(replaced, replaceBox(int(header.TrackID), childType, child))
			}
			box = encodeBox("traf", replaced...)
		}
		children = append(children, box)
	}
	rebuilt := encodeBox("moof", append(children, addedBoxes)...)
	for _, traf := range findBoxes(rebuilt, "moof/traf") {
		for _, run := range findBoxes(traf, "traf/trun") {
			if dataOffset := readWord(run, 1); readWord(run, -1)&runDataOffsetFlag != 0 && dataOffset != 0 {
				binary.BigEndian.PutUint32(run[fullBoxHeaderLength+4:], dataOffset+uint32(len(rebuilt)-len(moof)))
			}
		}
		// The last field of saio is the offset of the entries, which follow the sample count of senc.
		if entries, offsets := findBoxes(traf, "traf/senc"), findBoxes(traf, "traf/saio"); len(entries) == 1 && len(offsets) == 1 {
			binary.BigEndian.PutUint32(offsets[0][len(offsets[0])-4:], uint32(cap(rebuilt)-cap(entries[0])+fullBoxHeaderLength+4))
		}
	}
	return rebuilt, nil
}
