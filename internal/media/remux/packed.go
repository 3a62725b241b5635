package remux

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/asticode/go-astits"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	id3HeaderLength = 10
	// id3TimestampOwner names the ID3 frame that holds the time of a packed audio segment (RFC 8216, section 3.4).
	id3TimestampOwner = "com.apple.streaming.transportStreamTimestamp\x00"
	// id3TimestampTagLength is the size of a tag with only that frame.
	id3TimestampTagLength = 2*id3HeaderLength + len(id3TimestampOwner) + 8
	// packedPacketTicks is the audio per PES packet, 200 ms. A packet per frame would be padded by half its size.
	packedPacketTicks = mpegTSTimeScale / 5
	audioStreamID     = 0xc0
	privateStreamID   = 0xbd
)

// id3Descriptor is the metadata_descriptor of an ID3 stream in MPEG-TS.
var id3Descriptor = &astits.Descriptor{Tag: 0x26, Length: 13, Unknown: &astits.DescriptorUnknown{Tag: 0x26, Content: []byte("\xff\xffID3 \xffID3 \x00\x0f")}}

func newID3Track() *track {
	return &track{kind: kindData, timeScale: mpegTSTimeScale, streamID: privateStreamID, stream: &astits.PMTElementaryStream{
		StreamType: astits.StreamTypeMetadata, ElementaryStreamDescriptors: []*astits.Descriptor{id3Descriptor},
	}}
}

// IsPackedAudio reports whether body begins with an ID3 tag or an audio frame.
func IsPackedAudio(body []byte) bool {
	_, isFrame := parseAudioFrame(body)
	return isFrame || measureID3Tag(body) > 0
}

// ParsePackedAudio reads AAC, MP3, AC-3 or E-AC-3 frames and their ID3 tags. The Clip's start is the timestamp's
// value nearest to expectedStart. Without a timestamp it is expectedStart, and Encode adds one, because players need it.
func ParsePackedAudio(body []byte, expectedStart time.Duration) (*Clip, error) {
	audio := &track{kind: kindAudio, timeScale: mpegTSTimeScale}
	metadata := newID3Track()
	start, elapsed := convertToTicks(expectedStart, mpegTSTimeScale), time.Duration(0)
	clip := &Clip{Container: media.ContainerPackedAudio, tracks: []*track{audio}}
	for rest := body; len(rest) > 0; {
		if length := measureID3Tag(rest); length > 0 {
			_, timestamp, _ := bytes.Cut(rest[:length], []byte(id3TimestampOwner))
			if len(timestamp) >= 8 {
				start, elapsed, clip.body = start+subtractTimestamps(int64(binary.BigEndian.Uint64(timestamp)), start), 0, body
			}
			if timestamp == nil || length > id3TimestampTagLength {
				metadata.samples = append(metadata.samples, sample{decodeTime: start + convertToTicks(elapsed, mpegTSTimeScale), payload: rest[:length]})
			}
			rest = rest[length:]
			continue
		}
		frame, ok := parseAudioFrame(rest)
		if !ok {
			return nil, fmt.Errorf("packed audio has no complete AAC, MP3, AC-3 or E-AC-3 frame at byte %d", len(body)-len(rest))
		}
		audio.stream, audio.codec = &astits.PMTElementaryStream{StreamType: frame.streamType}, codecDescription{name: frame.codecName}
		appendPackedFrame(audio, rest[:frame.length], elapsed == 0, start+convertToTicks(elapsed, mpegTSTimeScale), start+convertToTicks(elapsed+frame.getDuration(), mpegTSTimeScale))
		rest, elapsed = rest[frame.length:], elapsed+frame.getDuration()
	}
	audio.streamID = audioStreamID
	if len(audio.samples) > 0 && audio.stream.StreamType >= astits.StreamTypeAC3Audio {
		audio.streamID = privateStreamID
	}
	if len(metadata.samples) > 0 {
		clip.tracks = append(clip.tracks, metadata)
	}
	return newClip(clip)
}

// encodePackedAudio writes the timestamp, the other ID3 tags and the frames.
func encodePackedAudio(tracks []*track) []byte {
	body := encodePrivateTag(id3TimestampOwner, binary.BigEndian.AppendUint64(nil, uint64(tracks[0].samples[0].decodeTime&(timestampModulus-1))))
	for _, source := range slices.Backward(tracks) {
		for _, next := range source.samples {
			body = append(body, next.payload...)
		}
	}
	return body
}

func appendPackedFrame(audio *track, frame []byte, isFirst bool, start, end int64) {
	if isFirst || audio.samples[len(audio.samples)-1].duration >= packedPacketTicks && end > start {
		audio.samples = append(audio.samples, sample{decodeTime: start, isSync: true})
	}
	last := &audio.samples[len(audio.samples)-1]
	last.payload, last.duration = append(last.payload, frame...), end-last.decodeTime
}

// measureID3Tag returns the length of the complete ID3v2 tag that begins data, or 0.
func measureID3Tag(data []byte) int {
	if len(data) < id3HeaderLength || !bytes.HasPrefix(data, []byte("ID3")) {
		return 0
	}
	length := 0
	for _, digit := range data[6:id3HeaderLength] {
		length = length<<7 | int(digit&0x7f)
	}
	if length += id3HeaderLength; length > len(data) {
		return 0
	}
	return length
}

// ConvertAudio returns an audio Clip in container. In fMP4, its ID3 tags are in emsg boxes.
func (c *Clip) ConvertAudio(container media.Container) (*Clip, error) {
	if c.Container == container {
		return c, nil
	}
	if c.Container == media.ContainerPackedAudio && container == media.ContainerMPEGTS {
		return &Clip{Container: container, tracks: c.tracks}, nil
	}
	if container == media.ContainerMPEGTS {
		return c.convertTracks()
	}
	converted := &Clip{Container: container}
	for _, source := range c.tracks {
		if source.kind == kindData && source.stream.StreamType == astits.StreamTypeMetadata {
			for _, tag := range source.samples {
				converted.events = appendID3Event(converted.events, tag)
			}
		} else if audio, ok := convertToFMP4(source); ok {
			converted.tracks = append(converted.tracks, audio)
		} else {
			return nil, errors.New("audio must have the container of the video, unless it is AAC, MP3, AC-3 or E-AC-3")
		}
	}
	return newClip(converted)
}
