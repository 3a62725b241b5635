package remux

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// listParameterSets returns the NAL units that must precede a key frame of H.264 or H.265, or nil for another codec.
func listParameterSets(codec codecs.Codec) [][]byte {
	switch codec := codec.(type) {
	case *codecs.H264:
		return [][]byte{codec.SPS, codec.PPS}
	case *codecs.H265:
		return [][]byte{codec.VPS, codec.SPS, codec.PPS}
	default:
		return nil
	}
}

// convertSamples returns the samples of an fMP4 track for use without its initialization section: in units
// of timeScale, later by shift, and with the parameter sets in each key frame.
func (t *track) convertSamples(timeScale int64, shift time.Duration, convertPayload payloadConverter) (converted []sample, err error) {
	convert := func(ticks int64, offset time.Duration) int64 {
		return convertToTicks(convertTicks(ticks, t.timeScale)+offset, timeScale)
	}
	prefix, err := h264.AVCC(listParameterSets(t.initTrack.Codec)).Marshal()
	if err != nil {
		return nil, fmt.Errorf("write parameter sets: %w", err)
	}
	for _, next := range t.samples {
		if next.isSync {
			next.payload = slices.Concat(prefix, next.payload)
		}
		if next.payload, err = convertPayload(next.payload); err != nil {
			return nil, err
		}
		converted = append(converted, sample{convert(next.decodeTime, shift), convert(next.presentationOffset, 0), convert(next.duration, 0), next.isSync, next.payload})
	}
	return converted, nil
}

// canShareSampleEntry reports whether a decoder that is set up for one codec decodes the other. Most codecs repeat their configuration in the samples.
func canShareSampleEntry(a, b codecs.Codec) bool {
	switch a := a.(type) {
	case *codecs.MPEG4Audio, *codecs.Opus:
		return reflect.DeepEqual(a, b)
	default:
		return reflect.TypeOf(a) == reflect.TypeOf(b)
	}
}

// newSampleConverter returns a converter whose results decode with the sample entry of target, or nil if there is none.
func newSampleConverter(source, target *track) payloadConverter {
	if canShareSampleEntry(source.initTrack.Codec, target.initTrack.Codec) {
		return keepPayload
	}
	if !target.isPlaceholder || reflect.TypeOf(source.initTrack.Codec) != reflect.TypeOf(target.initTrack.Codec) {
		return nil
	}
	switch codec := source.initTrack.Codec.(type) {
	case *codecs.MPEG4Audio: // libavcodec prefers an ADTS header to the sample entry.
		if convertPayload, err := newADTSConverter(&codec.Config, source.trackBox); err == nil {
			return convertPayload
		}
	case *codecs.Opus: // Each packet states whether it is mono or stereo.
		if codec.ChannelCount <= 2 {
			return keepPayload
		}
	}
	return nil
}

// EncodeFragment returns the samples of an fMP4 Clip, later by shift, as a fragment for the initialization section of header.
func (c *Clip) EncodeFragment(header *Clip, shift time.Duration) ([]byte, error) {
	var tracks []*track
	for index, source := range c.tracks {
		if len(source.samples) == 0 {
			continue
		}
		var convertPayload payloadConverter
		if index < len(header.tracks) {
			convertPayload = newSampleConverter(source, header.tracks[index])
		}
		if convertPayload == nil {
			return nil, fmt.Errorf("%w from %q to %q, or in their configuration", ErrCodecChanged, header.Describe().Codecs, c.Describe().Codecs)
		}
		target := *header.tracks[index]
		var err error
		if target.samples, err = source.convertSamples(target.timeScale, shift+source.editOffset-target.editOffset, convertPayload); err != nil {
			return nil, err
		}
		tracks = append(tracks, &target)
	}
	_, body, err := encodeFMP4(tracks, []byte{})
	return slices.Concat(c.events, body), err
}

// ReplaceAudioTracks returns initSection with the audio tracks of an fMP4 Clip instead of its own, and the matching header for EncodeFragment.
// Fragments of its other tracks remain valid.
func (c *Clip) ReplaceAudioTracks(initSection []byte) (replaced []byte, header *Clip, err error) {
	previous, err := parseInitSection(initSection)
	if err != nil {
		return nil, nil, err
	}
	audio, err := encodeInitSection(slices.DeleteFunc(slices.Clone(c.tracks), func(t *track) bool { return t.kind != kindAudio }))
	if err != nil {
		return nil, nil, err
	}
	var trackBoxes, defaults [][]byte
	lastID := 0
	addTrack := func(trak []byte, trackID int) {
		// A trex box has flags, the track ID, the index of the sample entry and three defaults, which no fragment uses.
		fields, _ := binary.Append(nil, binary.BigEndian, [6]uint32{1: uint32(trackID), 2: 1}) // An array of integers cannot fail.
		trackBoxes, defaults, lastID = append(trackBoxes, trak), append(defaults, encodeBox("trex", fields)), max(lastID, trackID)
	}
	for _, kept := range previous {
		if kept.kind != kindAudio {
			addTrack(kept.trackBox, kept.initTrack.ID)
		}
	}
	for _, trak := range findBoxes(audio, "moov/trak") {
		setTrackID(trak, lastID+1)
		addTrack(trak, lastID+1)
	}
	// The last field of an mvhd box is the next track ID.
	movieHeader := slices.Concat(findBoxes(initSection, "moov/mvhd")...)
	movieHeader = binary.BigEndian.AppendUint32(movieHeader[:max(0, len(movieHeader)-4)], uint32(lastID+1))
	movie := encodeBox("moov", movieHeader, slices.Concat(trackBoxes...), encodeBox("mvex", defaults...))
	replaced, header = slices.Concat(append(findBoxes(initSection, "ftyp"), movie)...), &Clip{Container: c.Container}
	header.tracks, err = parseInitSection(replaced)
	return replaced, header, err
}
