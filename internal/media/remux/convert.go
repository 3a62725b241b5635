package remux

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	videoStreamID = 0xe0
	// opusDescriptorTag is that of the extension descriptor with the channel count.
	opusDescriptorTag = 0x80
)

// These NAL units begin each access unit in MPEG-TS.
var (
	h264Delimiter = []byte{byte(h264.NALUTypeAccessUnitDelimiter), 0xf0}
	h265Delimiter = []byte{byte(h265.NALUType_AUD_NUT) << 1, 1, 0x50}
)

// payloadConverter returns an fMP4 sample in the form that the output needs.
type payloadConverter func(payload []byte) ([]byte, error)

func keepPayload(payload []byte) ([]byte, error) { return payload, nil }

// CanConvertToMPEGTS reports whether a recording with the codecs of an fMP4 initialization section is written
// as MPEG-TS. One with E-AC-3 is not, because only its sample entry signals object audio.
func CanConvertToMPEGTS(initSection []byte) bool {
	tracks, err := parseInitSection(initSection)
	if err == nil {
		_, err = (&Clip{tracks: tracks}).convertTracks()
	}
	return err == nil && !slices.ContainsFunc(tracks, func(t *track) bool { return t.codec.name == "ec-3" })
}

// ConvertToMPEGTS returns the samples and emsg boxes of an fMP4 Clip as MPEG-TS, with the same presentation times. The caller renumbers its continuity counters.
func (c *Clip) ConvertToMPEGTS() ([]byte, error) {
	converted, err := c.convertTracks()
	if err != nil {
		return nil, err
	}
	for _, next := range converted.tracks {
		next.isContinued = true
	}
	return encodeMPEGTS(converted.tracks)
}

// convertTracks returns an fMP4 Clip as one of MPEG-TS.
func (c *Clip) convertTracks() (*Clip, error) {
	converted := &Clip{Container: media.ContainerMPEGTS}
	for _, source := range c.tracks {
		added, err := source.convertToMPEGTS()
		if err != nil {
			return nil, fmt.Errorf("convert fMP4 track %d: %w", source.initTrack.ID, err)
		}
		converted.tracks = append(converted.tracks, added)
	}
	converted.tracks = append(converted.tracks, c.convertEvents()...)
	return converted, nil
}

func (t *track) convertToMPEGTS() (_ *track, err error) {
	stream := &astits.PMTElementaryStream{ElementaryPID: uint16(t.initTrack.ID)}
	added := &track{kind: t.kind, codec: t.codec, timeScale: mpegTSTimeScale, stream: stream, streamID: privateStreamID}
	convertPayload := payloadConverter(keepPayload)
	switch codec := t.initTrack.Codec.(type) {
	case *codecs.H264:
		stream.StreamType, added.streamID = astits.StreamTypeH264Video, videoStreamID
		convertPayload = newAnnexBConverter(h264Delimiter)
	case *codecs.H265:
		stream.StreamType, added.streamID = astits.StreamTypeH265Video, videoStreamID
		convertPayload = newAnnexBConverter(h265Delimiter)
	case *codecs.MPEG4Audio:
		stream.StreamType, added.streamID = astits.StreamTypeAACAudio, audioStreamID
		convertPayload, err = newADTSConverter(&codec.Config, t.trackBox)
	case *codecs.MPEG1Audio:
		stream.StreamType, added.streamID = astits.StreamTypeMPEG1Audio, audioStreamID
	case *codecs.AC3:
		stream.StreamType = astits.StreamTypeAC3Audio
	case *codecs.EAC3:
		stream.StreamType = astits.StreamTypeEAC3Audio
	case *codecs.Opus:
		stream.StreamType, convertPayload = astits.StreamTypePrivateData, convertOpusPacket
		stream.ElementaryStreamDescriptors = []*astits.Descriptor{
			{Tag: astits.DescriptorTagRegistration, Length: 4, Registration: &astits.DescriptorRegistration{FormatIdentifier: opusIdentifier}},
			{Tag: astits.DescriptorTagExtension, Length: 2, Extension: &astits.DescriptorExtension{Tag: opusDescriptorTag, Unknown: &[]byte{byte(codec.ChannelCount)}}},
		}
	default:
		err = fmt.Errorf("MPEG-TS carries only H.264, H.265, AAC, Opus, MP3, AC-3 and E-AC-3, got %T", codec)
	}
	if err == nil {
		added.samples, err = t.convertSamples(mpegTSTimeScale, t.editOffset, convertPayload)
	}
	return added, err
}

// splitNALUnits reads an H.264 or H.265 sample. Unlike h264.AVCC, it accepts any number of units.
func splitNALUnits(payload []byte) (units [][]byte, err error) {
	const prefixLength = 4
	for len(payload) > 0 {
		if len(payload) < prefixLength || uint64(binary.BigEndian.Uint32(payload)) > uint64(len(payload)-prefixLength) {
			return nil, fmt.Errorf("NAL unit %d exceeds the remaining %d bytes of its sample", len(units), len(payload))
		}
		end := prefixLength + int(binary.BigEndian.Uint32(payload))
		if end > prefixLength {
			units = append(units, payload[prefixLength:end])
		}
		payload = payload[end:]
	}
	return units, nil
}

// splitAnnexB is splitNALUnits for units with start codes.
func splitAnnexB(payload []byte) (units [][]byte) {
	for index, unit := range bytes.Split(payload, startCode) {
		if unit = bytes.TrimRight(unit, "\x00"); index > 0 && len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// newAnnexBConverter begins each access unit with delimiter, as MPEG-TS requires.
func newAnnexBConverter(delimiter []byte) payloadConverter {
	return func(payload []byte) ([]byte, error) {
		units, err := splitNALUnits(payload)
		if err != nil {
			return nil, err
		}
		units = slices.DeleteFunc(units, func(unit []byte) bool { return unit[0] == delimiter[0] })
		return h264.AnnexB(slices.Insert(units, 0, delimiter)).Marshal()
	}
}

// newADTSConverter repeats the channel layout of trak in each frame, if the ADTS header has no number for it.
func newADTSConverter(config *mpeg4audio.AudioSpecificConfig, trak []byte) (payloadConverter, error) {
	layout, err := readDeclaredLayout(config, trak)
	return func(payload []byte) ([]byte, error) { return encodeADTS(config, layout, payload) }, err
}

func encodeADTS(config *mpeg4audio.AudioSpecificConfig, layout channelLayout, block []byte) ([]byte, error) {
	return mpeg4audio.ADTSPackets{{Type: config.Type, SampleRate: config.SampleRate, ChannelConfig: config.ChannelConfig, AU: slices.Concat(layout.encoded, block)}}.Marshal()
}

func convertOpusPacket(packet []byte) ([]byte, error) {
	unit := substructs.OpusAccessUnit{ControlHeader: substructs.OpusControlHeader{PayloadSize: len(packet)}, Packet: packet}
	payload := make([]byte, unit.MarshalSize())
	_, err := unit.MarshalTo(payload)
	return payload, err
}
