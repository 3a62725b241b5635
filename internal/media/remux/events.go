package remux

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"
)

const (
	// spliceScheme is that of an emsg box whose data is an SCTE-35 section.
	spliceScheme = "urn:scte:scte35:2013:bin"
	// spliceRegistration is the program descriptor that declares SCTE-35 in MPEG-TS.
	spliceRegistration = "\x05\x04CUEI"
)

// copyEvents returns the emsg boxes of a segment, which hold timed metadata such as ID3 and SCTE-35.
func copyEvents(body []byte) (events []byte) {
	return slices.Concat(findBoxes(body, "emsg")...)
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

// convertEvents returns MPEG-TS tracks for the emsg boxes of c. An ID3 tag stays as it is. Any other box becomes the
// PRIV frame of an ID3 tag, which keeps its time, duration and ID. SCTE-35 also gets the stream that splicers read.
func (c *Clip) convertEvents() []*track {
	main, tags := c.getMainTrack(), newID3Track()
	splices := &track{
		kind: kindSections, timeScale: mpegTSTimeScale, stream: &astits.PMTElementaryStream{StreamType: astits.StreamTypeSCTE35}, programDescriptors: []byte(spliceRegistration),
	}
	for _, box := range extractBoxes(c.events, "emsg") {
		event, ok := box.Payload.(*mp4.Emsg)
		if !ok || main == nil || event.Timescale == 0 {
			continue
		}
		eventTime, tag := convertTicks(int64(event.PresentationTime), int64(event.Timescale)), event.MessageData
		if event.GetVersion() == 0 {
			eventTime = c.GetStart() + convertTicks(int64(event.PresentationTimeDelta), int64(event.Timescale))
		}
		if measureID3Tag(tag) == 0 {
			tag = encodePrivateTag(event.SchemeIdUri+"\x00", c.events[box.Info.Offset:][:box.Info.Size])
		}
		tags.samples = append(tags.samples, sample{decodeTime: convertToTicks(eventTime, mpegTSTimeScale), payload: tag})
		if event.SchemeIdUri == spliceScheme {
			// A section announces its splice, and so is sent at the start of the segment.
			splices.samples = appendSection(splices.samples, event.MessageData, convertToTicks(c.GetStart(), mpegTSTimeScale))
		}
	}
	return slices.DeleteFunc([]*track{tags, splices}, func(t *track) bool { return len(t.samples) == 0 })
}

// appendSection appends the transport packets of section. encodeMPEGTS sets their packet ID.
func appendSection(packets []sample, section []byte, decodeTime int64) []sample {
	const payloadSize, pointerField, stuffingByte = astits.MpegTsPacketSize - 4, 0, 0xff
	flags := byte(unitStartFlag)
	for payload := range slices.Chunk(append([]byte{pointerField}, section...), payloadSize) {
		header := []byte{SyncByte, flags, 0, payloadFlag | byte(len(packets))&counterMask}
		packets = append(packets, sample{decodeTime: decodeTime, payload: slices.Concat(header, payload, bytes.Repeat([]byte{stuffingByte}, payloadSize-len(payload)))})
		flags = 0
	}
	return packets
}

// encodePrivateTag returns an ID3v2.4 tag with one PRIV frame. owner ends in a zero byte.
func encodePrivateTag(owner string, data []byte) []byte {
	encodeLength := func(length int) []byte {
		return []byte{byte(length >> 21 & 0x7f), byte(length >> 14 & 0x7f), byte(length >> 7 & 0x7f), byte(length & 0x7f)}
	}
	frame := slices.Concat([]byte("PRIV"), encodeLength(len(owner)+len(data)), []byte("\x00\x00"+owner), data)
	return slices.Concat([]byte("ID3\x04\x00\x00"), encodeLength(len(frame)), frame)
}
