package remux

import (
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
func (t *track) convertSamples(timeScale int64, shift time.Duration) (converted []sample, err error) {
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

// EncodeFragment returns the samples of an fMP4 Clip, later by shift, as a fragment for the initialization section of header.
func (c *Clip) EncodeFragment(header *Clip, shift time.Duration) ([]byte, error) {
	var tracks []*track
	for index, source := range c.tracks {
		if index >= len(header.tracks) || !canShareSampleEntry(source.initTrack.Codec, header.tracks[index].initTrack.Codec) {
			return nil, fmt.Errorf("%w from %q to %q, or in their configuration", ErrCodecChanged, header.Describe().Codecs, c.Describe().Codecs)
		}
		target := *header.tracks[index]
		var err error
		if target.samples, err = source.convertSamples(target.timeScale, shift+source.editOffset-target.editOffset); err != nil {
			return nil, err
		}
		tracks = append(tracks, &target)
	}
	_, body, err := encodeFMP4(tracks, []byte{})
	return slices.Concat(c.events, body), err
}
