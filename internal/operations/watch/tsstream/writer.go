// Package tsstream joins the segments of any renditions into one MPEG-TS stream.
//
// Players that read a pipe or file use only the first fMP4 initialization section,
// so they cannot follow a rendition change. MPEG-TS carries the parameter sets with
// each key frame, and allows timestamps to restart.
package tsstream

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

const (
	clockRate = 90_000
	// timestampOffset keeps the program clock, which runs ahead of the first frames, from being negative.
	timestampOffset = clockRate
)

// Writer writes consecutive segments as MPEG-TS.
type Writer struct {
	output   io.Writer
	counters remux.Counters
}

// NewWriter returns a Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output, counters: remux.Counters{}} }

// frame is one sample with its timestamps at clockRate.
type frame struct {
	trackIndex int
	pts, dts   int64
	sample     *fmp4.Sample
}

// WriteFMP4 converts segment, whose first initLength bytes are its initialization section.
func (w *Writer) WriteFMP4(segment []byte, initLength int) error {
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(segment[:initLength])); err != nil {
		return fmt.Errorf("parse fMP4 initialization section: %w", err)
	}
	var parts fmp4.Parts
	if err := parts.Unmarshal(segment[initLength:]); err != nil {
		return fmt.Errorf("parse fMP4 fragments: %w", err)
	}
	var converted bytes.Buffer
	muxer, err := createMuxer(&converted, init.Tracks)
	if err != nil {
		return err
	}
	for _, frame := range listFrames(init.Tracks, parts) {
		if err := writeFrame(muxer, init.Tracks[frame.trackIndex].Codec, frame); err != nil {
			return err
		}
	}
	return w.WriteMPEGTS(converted.Bytes())
}

// CanConvert reports whether MPEG-TS can carry the codecs of an fMP4 initialization section.
func CanConvert(initSection []byte) bool {
	var init fmp4.Init
	if init.Unmarshal(bytes.NewReader(initSection)) != nil {
		return false
	}
	_, err := createMuxer(io.Discard, init.Tracks)
	return err == nil
}

func createMuxer(output io.Writer, initTracks []*fmp4.InitTrack) (*mpegts.Writer, error) {
	var tracks []*mpegts.Track
	for _, track := range initTracks {
		if track.TimeScale == 0 {
			return nil, fmt.Errorf("fMP4 track %d has time scale 0", track.ID)
		}
		switch codec := track.Codec.(type) {
		case *mp4codecs.H264:
			tracks = append(tracks, &mpegts.Track{Codec: &tscodecs.H264{}})
		case *mp4codecs.H265:
			tracks = append(tracks, &mpegts.Track{Codec: &tscodecs.H265{}})
		case *mp4codecs.MPEG4Audio:
			tracks = append(tracks, &mpegts.Track{Codec: &tscodecs.MPEG4Audio{Config: codec.Config}})
		case *mp4codecs.Opus:
			tracks = append(tracks, &mpegts.Track{Codec: &tscodecs.Opus{ChannelCount: codec.ChannelCount}})
		case *mp4codecs.MPEG1Audio:
			tracks = append(tracks, &mpegts.Track{Codec: &tscodecs.MPEG1Audio{}})
		case *mp4codecs.AC3:
			tracks = append(tracks, &mpegts.Track{Codec: &tscodecs.AC3{SampleRate: codec.SampleRate, ChannelCount: codec.ChannelCount}})
		default:
			return nil, fmt.Errorf("fMP4 track %d has codec %T; only H.264, H.265, AAC, Opus, MP3 and AC-3 can be converted to MPEG-TS", track.ID, codec)
		}
	}
	muxer := &mpegts.Writer{W: output, Tracks: tracks}
	return muxer, muxer.Initialize()
}

// listFrames returns the samples of all tracks in decoding order.
func listFrames(tracks []*fmp4.InitTrack, parts fmp4.Parts) []frame {
	var frames []frame
	for _, part := range parts {
		for _, fragment := range part.Tracks {
			index := slices.IndexFunc(tracks, func(track *fmp4.InitTrack) bool { return track.ID == fragment.ID })
			if index < 0 {
				continue
			}
			time, scale := int64(fragment.BaseTime), int64(tracks[index].TimeScale)
			for _, sample := range fragment.Samples {
				frames = append(frames, frame{
					trackIndex: index, sample: sample, dts: convertTime(time, scale), pts: convertTime(time+int64(sample.PTSOffset), scale),
				})
				time += int64(sample.Duration)
			}
		}
	}
	slices.SortStableFunc(frames, func(a, b frame) int { return cmp.Compare(a.dts, b.dts) })
	return frames
}

// convertTime divides first, because epoch-based times would overflow the product.
func convertTime(time, scale int64) int64 {
	return timestampOffset + time/scale*clockRate + time%scale*clockRate/scale
}

func writeFrame(muxer *mpegts.Writer, codec mp4codecs.Codec, frame frame) error {
	track := muxer.Tracks[frame.trackIndex]
	switch codec := codec.(type) {
	case *mp4codecs.H264:
		units, err := listUnits(frame.sample, h264.IsRandomAccess, remux.ListParameterSets(codec)...)
		if err != nil {
			return err
		}
		return muxer.WriteH264(track, frame.pts, frame.dts, units)
	case *mp4codecs.H265:
		units, err := listUnits(frame.sample, h265.IsRandomAccess, remux.ListParameterSets(codec)...)
		if err != nil {
			return err
		}
		return muxer.WriteH265(track, frame.pts, frame.dts, units)
	case *mp4codecs.Opus:
		return muxer.WriteOpus(track, frame.pts, [][]byte{frame.sample.Payload})
	case *mp4codecs.MPEG1Audio:
		return muxer.WriteMPEG1Audio(track, frame.pts, [][]byte{frame.sample.Payload})
	case *mp4codecs.AC3:
		return muxer.WriteAC3(track, frame.pts, frame.sample.Payload)
	default:
		return muxer.WriteMPEG4Audio(track, frame.pts, [][]byte{frame.sample.Payload})
	}
}

// listUnits returns the NAL units of a video frame, after parameterSets if it is a key frame.
// The sample's own flag is not used, because the parser ignores the first_sample_flags that ffmpeg writes.
func listUnits(sample *fmp4.Sample, isKeyFrame func([][]byte) bool, parameterSets ...[]byte) ([][]byte, error) {
	var units h264.AVCC // H.265 samples have the same length prefixes.
	if err := units.Unmarshal(sample.Payload); err != nil {
		return nil, fmt.Errorf("parse fMP4 video sample: %w", err)
	}
	if !isKeyFrame(units) {
		return units, nil
	}
	return append(parameterSets, units...), nil
}
