package remux

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// ListParameterSets returns the NAL units that must precede a key frame of H.264 or H.265, or nil for another codec.
func ListParameterSets(codec codecs.Codec) [][]byte {
	switch codec := codec.(type) {
	case *codecs.H264:
		return [][]byte{codec.SPS, codec.PPS}
	case *codecs.H265:
		return [][]byte{codec.VPS, codec.SPS, codec.PPS}
	default:
		return nil
	}
}

// EncodeFragment returns the samples of an fMP4 Clip, later by shift, as a fragment for the initialization section of header.
func (c *Clip) EncodeFragment(header *Clip, shift time.Duration) ([]byte, error) {
	var tracks []*track
	for index, source := range c.tracks {
		if index >= len(header.tracks) || reflect.TypeOf(source.initTrack.Codec) != reflect.TypeOf(header.tracks[index].initTrack.Codec) {
			return nil, fmt.Errorf("codecs have changed from %q to %q", header.Describe().Codecs, c.Describe().Codecs)
		}
		target := *header.tracks[index]
		convert := func(ticks int64, offset time.Duration) int64 {
			return convertToTicks(convertTicks(ticks, source.timeScale)+offset, target.timeScale)
		}
		for _, next := range source.samples {
			if units := ListParameterSets(source.initTrack.Codec); units != nil && next.isSync {
				prefix, err := h264.AVCC(units).Marshal()
				if err != nil {
					return nil, fmt.Errorf("write parameter sets: %w", err)
				}
				next.payload = slices.Concat(prefix, next.payload)
			}
			target.samples = append(target.samples, sample{
				convert(next.decodeTime, shift+source.editOffset-target.editOffset), convert(next.presentationOffset, 0), convert(next.duration, 0), next.isSync, next.payload,
			})
		}
		tracks = append(tracks, &target)
	}
	_, body, err := encodeFMP4(tracks, []byte{})
	return slices.Concat(c.events, body), err
}
