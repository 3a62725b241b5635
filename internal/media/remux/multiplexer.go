package remux

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"

	"github.com/bolero-sports/spillway/internal/media"
)

// ParseSegment reads a segment in the form that Encode returns.
func ParseSegment(container media.Container, segment []byte, initLength int, expectedStart time.Duration) (*Clip, error) {
	switch container {
	case media.ContainerFMP4:
		initLength = min(max(initLength, 0), len(segment))
		return ParseFMP4(segment[:initLength], segment[initLength:])
	case media.ContainerPackedAudio:
		return ParsePackedAudio(segment, expectedStart)
	default:
		return ParseMPEGTS(segment, expectedStart)
	}
}

// ParsePrefix reads the samples that are complete in prefix, which begins a segment of length bytes.
func ParsePrefix(container media.Container, prefix []byte, length, initLength int, expectedStart time.Duration) (*Clip, error) {
	if len(prefix) >= length {
		return ParseSegment(container, prefix, initLength, expectedStart)
	}
	end := measureParsablePrefix(container, prefix, length)
	missingLength := max(0, end-len(prefix))
	clip, err := ParseSegment(container, slices.Concat(prefix[:end-missingLength], make([]byte, missingLength)), initLength, expectedStart)
	if err != nil {
		return nil, err
	}
	for _, parsed := range clip.tracks {
		removedLength := missingLength
		if container == media.ContainerMPEGTS && parsed.kind == kindVideo {
			// A video packet need not state its length, so only the next one shows that it is complete.
			removedLength = 1
		}
		for ; removedLength > 0 && len(parsed.samples) > 0; parsed.samples = parsed.samples[:len(parsed.samples)-1] {
			removedLength -= len(parsed.samples[len(parsed.samples)-1].payload)
		}
	}
	clip.body = nil
	return newClip(clip)
}

// measureParsablePrefix returns the end of the last whole packet, frame or fragment. A fragment counts once its mdat box has begun.
func measureParsablePrefix(container media.Container, prefix []byte, length int) (end int) {
	switch container {
	case media.ContainerFMP4:
		for offset := 0; offset < len(prefix); {
			box, err := mp4.ReadBoxInfo(bytes.NewReader(prefix[offset:]))
			if err != nil || box.Size < box.HeaderSize || box.Size > uint64(length-offset) {
				break
			}
			offset += int(box.Size)
			if box.Type == mp4.BoxTypeMdat() {
				end = offset
			}
		}
	case media.ContainerPackedAudio:
		for step := 1; step > 0; end += step {
			frame, _ := parseAudioFrame(prefix[end:])
			step = max(measureID3Tag(prefix[end:]), frame.length)
		}
	default:
		end = len(prefix) - len(prefix)%astits.MpegTsPacketSize
	}
	return end
}

// Multiplexer writes video and audio into one segment while both arrive. The zero value is ready to use.
type Multiplexer struct {
	// video and audio hold the samples that have been written.
	video, audio *Clip
	counters     Counters
}

// EncodeNext returns the next bytes of the segment: the samples that video and audio, which have
// one Container, have gained since the last call. The first result begins with initLength bytes of initialization section.
func (m *Multiplexer) EncodeNext(video, audio *Clip) (data []byte, initLength int, err error) {
	added := video.withoutPrefix(m.video).Merge(audio.withoutPrefix(m.audio))
	if !slices.ContainsFunc(added.tracks, func(t *track) bool { return len(t.samples) > 0 }) {
		return nil, 0, nil
	}
	if data, initLength, err = added.Encode(); err != nil {
		return nil, 0, err
	}
	if m.video == nil {
		m.counters = Counters{}
	} else {
		data, initLength = data[initLength:], 0
	}
	m.counters.Renumber(data)
	m.video, m.audio = video, audio
	return data, initLength, nil
}

// withoutPrefix returns the samples that c has beyond prefix, which is nil or was parsed from fewer of the same bytes.
func (c *Clip) withoutPrefix(prefix *Clip) *Clip {
	if prefix == nil {
		return c
	}
	rest := &Clip{Container: c.Container, events: bytes.TrimPrefix(c.events, prefix.events)}
	for _, whole := range c.tracks {
		added := *whole
		if index := slices.IndexFunc(prefix.tracks, whole.hasSameID); index >= 0 {
			added.removeSamples(prefix.tracks[index].samples)
		}
		rest.tracks = append(rest.tracks, &added)
	}
	return rest
}

func (t *track) hasSameID(other *track) bool {
	if t.stream != nil && other.stream != nil {
		return t.stream.ElementaryPID == other.stream.ElementaryPID && t.stream.StreamType == other.stream.StreamType
	}
	return t.initTrack != nil && other.initTrack != nil && t.initTrack.ID == other.initTrack.ID
}

// removeSamples removes the leading samples. If the last of them has gained audio frames, those remain.
func (t *track) removeSamples(leading []sample) {
	count := min(len(leading), len(t.samples))
	if count == 0 {
		return
	}
	written, grown := leading[count-1], t.samples[count-1]
	t.samples, t.isContinued = t.samples[count:], true
	if len(grown.payload) > len(written.payload) {
		remainder := sample{written.decodeTime + written.duration, 0, grown.duration - written.duration, true, grown.payload[len(written.payload):]}
		t.samples = append([]sample{remainder}, t.samples...)
	}
}

// AppendPadding appends length bytes that players ignore, or the few more that a whole packet or box needs.
func AppendPadding(data []byte, container media.Container, length int) []byte {
	if container == media.ContainerFMP4 && length > 0 {
		length = max(length, mp4.SmallHeaderSize)
		return slices.Concat(binary.BigEndian.AppendUint32(data, uint32(length)), []byte("free"), make([]byte, length-mp4.SmallHeaderSize))
	}
	for ; length > 0; length -= astits.MpegTsPacketSize {
		packet := [astits.MpegTsPacketSize]byte{SyncByte, nullPID >> 8, nullPID & 0xff, payloadFlag}
		data = append(data, packet[:]...)
	}
	return data
}

// EstimateLength returns a length that exceeds that of the whole multiplexed segment, from the first part's samples
// and the lengths of that part and of all input. Each sample can need one more packet than it had.
func (m *Multiplexer) EstimateLength(partLength, inputLength int) int {
	const minSlackPackets = 32
	sampleCount := 0
	for _, written := range slices.Concat(m.video.tracks, m.audio.tracks) {
		sampleCount += len(written.samples)
	}
	const payloadSize = astits.MpegTsPacketSize - 4
	return astits.MpegTsPacketSize * (inputLength/payloadSize + minSlackPackets + sampleCount*inputLength/max(partLength, 1))
}
