package remux

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/abema/go-mp4"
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

// copyEvents returns the emsg boxes of a segment, which hold timed metadata such as ID3 and SCTE-35.
func copyEvents(body []byte) (events []byte) {
	boxes, _ := mp4.ExtractBox(bytes.NewReader(body), nil, mp4.BoxPath{mp4.BoxTypeEmsg()}) // The caller has parsed body.
	for _, box := range boxes {
		events = append(events, body[box.Offset:min(box.Offset+box.Size, uint64(len(body)))]...)
	}
	return events
}

// appendID3Event appends a version 1 emsg box with the ID3 tag in an MPEG-TS packet.
func appendID3Event(events []byte, tag sample) []byte {
	const unknownDuration = 1<<32 - 1
	box := binary.BigEndian.AppendUint32([]byte("emsg\x01\x00\x00\x00"), mpegTSTimeScale)
	box = binary.BigEndian.AppendUint64(box, uint64(max(tag.decodeTime, 0)))
	box = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(box, unknownDuration), uint32(tag.decodeTime))
	box = append(append(box, "https://aomedia.org/emsg/ID3\x00\x00"...), tag.payload...)
	return append(binary.BigEndian.AppendUint32(events, uint32(4+len(box))), box...)
}
