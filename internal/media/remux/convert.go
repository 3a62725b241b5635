package remux

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
)

// conversionOffset keeps the program clock, which runs ahead of the first frames, from being negative.
const conversionOffset = time.Second

// CanConvertToMPEGTS reports whether MPEG-TS can carry the codecs of an fMP4 initialization section.
func CanConvertToMPEGTS(initSection []byte) bool {
	tracks, err := parseInitSection(initSection)
	if err == nil {
		_, err = newMPEGTSWriter(io.Discard, tracks)
	}
	return err == nil
}

// ConvertToMPEGTS returns the samples of an fMP4 Clip as MPEG-TS.
func (c *Clip) ConvertToMPEGTS() ([]byte, error) {
	var output bytes.Buffer
	writer, err := newMPEGTSWriter(&output, c.tracks)
	if err != nil {
		return nil, err
	}
	var tracks []*track
	for _, source := range c.tracks {
		samples, err := source.convertSamples(mpegTSTimeScale, conversionOffset+source.editOffset-c.tracks[0].editOffset)
		if err != nil {
			return nil, err
		}
		tracks = append(tracks, &track{samples: samples})
	}
	for _, next := range interleaveSamples(tracks) {
		if err := writeSample(writer, writer.Tracks[next.trackIndex], next.sample); err != nil {
			return nil, fmt.Errorf("convert fMP4 track %d: %w", next.trackIndex, err)
		}
	}
	return output.Bytes(), nil
}

func newMPEGTSWriter(output io.Writer, tracks []*track) (*mpegts.Writer, error) {
	writer := &mpegts.Writer{W: output}
	for _, source := range tracks {
		added := &mpegts.Track{}
		switch codec := source.initTrack.Codec.(type) {
		case *codecs.H264:
			added.Codec = &tscodecs.H264{}
		case *codecs.H265:
			added.Codec = &tscodecs.H265{}
		case *codecs.MPEG4Audio:
			added.Codec = &tscodecs.MPEG4Audio{Config: codec.Config}
		case *codecs.Opus:
			added.Codec = &tscodecs.Opus{ChannelCount: codec.ChannelCount}
		case *codecs.MPEG1Audio:
			added.Codec = &tscodecs.MPEG1Audio{}
		case *codecs.AC3:
			added.Codec = &tscodecs.AC3{SampleRate: codec.SampleRate, ChannelCount: codec.ChannelCount}
		default:
			return nil, fmt.Errorf("fMP4 track %d has codec %T; only H.264, H.265, AAC, Opus, MP3 and AC-3 can be converted to MPEG-TS", source.initTrack.ID, codec)
		}
		writer.Tracks = append(writer.Tracks, added)
	}
	return writer, writer.Initialize()
}

func writeSample(writer *mpegts.Writer, target *mpegts.Track, source sample) error {
	presentationTime, writeVideo := source.decodeTime+source.presentationOffset, writer.WriteH264
	switch target.Codec.(type) {
	case *tscodecs.MPEG4Audio:
		return writer.WriteMPEG4Audio(target, presentationTime, [][]byte{source.payload})
	case *tscodecs.Opus:
		return writer.WriteOpus(target, presentationTime, [][]byte{source.payload})
	case *tscodecs.MPEG1Audio:
		return writer.WriteMPEG1Audio(target, presentationTime, [][]byte{source.payload})
	case *tscodecs.AC3:
		return writer.WriteAC3(target, presentationTime, source.payload)
	case *tscodecs.H265:
		writeVideo = writer.WriteH265
	}
	var units h264.AVCC // H.265 samples have the same length prefixes.
	if err := units.Unmarshal(source.payload); err != nil {
		return err
	}
	return writeVideo(target, presentationTime, source.decodeTime, units)
}
