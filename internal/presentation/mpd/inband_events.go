package mpd

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// maxEventValueLength bounds a value that an MPD repeats. That of SCTE-35 is a packet ID.
const maxEventValueLength = 64

// inbandEventStreams are the schemes of SCTE-35 and ID3. A player ignores an emsg box whose scheme is not declared.
var inbandEventStreams = []descriptor{{Scheme: "urn:scte:scte35:2013:bin"}, {Scheme: "https://aomedia.org/emsg/ID3"}}

// InbandEventStream is the scheme and the value of emsg boxes. dash.js also ignores a box whose value is not declared.
type InbandEventStream struct{ Scheme, Value string }

// ListInbandEventStreams returns those of the boxes in an fMP4 segment that have a value, and a scheme that every MPD declares.
func ListInbandEventStreams(segment []byte) (streams []InbandEventStream) {
	// In version 1, the strings follow the times and the ID (ISO/IEC 23009-1, section 5.10.3.3).
	const headerLength, version1FieldLength = 12, 20
	for len(segment) >= headerLength {
		length := uint64(binary.BigEndian.Uint32(segment))
		if length < 8 || length > uint64(len(segment)) {
			break
		}
		box, offset := segment[:length], headerLength+version1FieldLength*int(segment[8])
		if segment = segment[length:]; string(box[4:8]) != "emsg" || offset > len(box) {
			continue
		}
		fields := bytes.SplitN(box[offset:], []byte{0}, 3)
		if len(fields) == 3 && len(fields[1]) > 0 && len(fields[1]) <= maxEventValueLength && slices.Contains(inbandEventStreams, descriptor{Scheme: string(fields[0])}) {
			streams = append(streams, InbandEventStream{string(fields[0]), string(fields[1])})
		}
	}
	return streams
}

func (s *Source) describeInbandEventStreams() []descriptor {
	descriptors := slices.Clip(inbandEventStreams)
	for _, stream := range s.InbandEventStreams {
		descriptors = append(descriptors, descriptor(stream))
	}
	return descriptors
}
