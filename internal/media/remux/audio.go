package remux

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/eac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/flac"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	adtsHeaderLength  = 7
	eac3BlockSamples  = 256
	ac3SyncInfoLength = 5
)

// audioFrame describes one frame of a format that has a header in each frame.
type audioFrame struct {
	streamType                      astits.StreamType
	codecName                       string
	length, sampleCount, sampleRate int
	// mp4Codec is nil if the frame cannot be converted to fMP4. Otherwise mp4Payload is its sample.
	mp4Codec   codecs.Codec
	mp4Payload []byte
}

func (f audioFrame) getDuration() time.Duration {
	return convertTicks(int64(f.sampleCount), int64(f.sampleRate))
}

// parseAudioFrame describes the complete frame that begins data.
func parseAudioFrame(data []byte) (audioFrame, bool) {
	for _, parse := range []func([]byte) audioFrame{parseADTSFrame, parseMPEGAudioFrame, parseDolbyFrame} {
		if frame := parse(data); frame.length > 0 && frame.length <= len(data) && frame.sampleRate > 0 {
			return frame, true
		}
	}
	return audioFrame{}, false
}

func parseADTSFrame(data []byte) audioFrame {
	// MP3 has the same sync word, and a layer other than 0.
	if len(data) < adtsHeaderLength || data[1]&0x06 != 0 {
		return audioFrame{}
	}
	length := int(data[3]&0x03)<<11 | int(data[4])<<3 | int(data[5])>>5
	var packets mpeg4audio.ADTSPackets
	if length > len(data) || packets.Unmarshal(data[:length]) != nil || len(packets) != 1 {
		return audioFrame{}
	}
	packet := packets[0]
	codec := &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: packet.Type, SampleRate: packet.SampleRate, ChannelConfig: packet.ChannelConfig}}
	return audioFrame{astits.StreamTypeAACAudio, describeCodec(codec).name, length, mpeg4audio.SamplesPerAccessUnit, packet.SampleRate, codec, packet.AU}
}

func parseMPEGAudioFrame(data []byte) audioFrame {
	var header mpeg1audio.FrameHeader
	if header.Unmarshal(data) != nil {
		return audioFrame{}
	}
	codec := &codecs.MPEG1Audio{SampleRate: header.SampleRate, ChannelCount: 2}
	if header.ChannelMode == mpeg1audio.ChannelModeMono {
		codec.ChannelCount = 1
	}
	// The header's FrameLen assumes the 1,152 samples of MPEG-1.
	length := header.SampleCount() / 8 * header.Bitrate / header.SampleRate
	if header.Padding {
		length++
	}
	return audioFrame{astits.StreamTypeMPEG1Audio, describeCodec(codec).name, length, header.SampleCount(), header.SampleRate, codec, data[:min(length, len(data))]}
}

func parseDolbyFrame(data []byte) audioFrame {
	var enhanced eac3.SyncInfo
	if enhanced.Unmarshal(data) == nil {
		frame := audioFrame{streamType: astits.StreamTypeEAC3Audio, codecName: "ec-3", length: enhanced.FrameSize(), sampleRate: enhanced.SampleRate()}
		// A dependent or further substream adds channels to the same samples.
		if enhanced.Strmtyp != 1 && enhanced.Substreamid == 0 {
			frame.sampleCount = enhanced.NumBlocks() * eac3BlockSamples
		}
		frame.mp4Payload = data[:min(frame.length, len(data))]
		frame.mp4Codec = &codecs.EAC3{SampleRate: frame.sampleRate, ChannelCount: enhanced.ChannelCount(), Acmod: enhanced.Acmod, LfeOn: enhanced.Lfeon}
		return frame
	}
	var info ac3.SyncInfo
	if info.Unmarshal(data) != nil {
		return audioFrame{}
	}
	frame := audioFrame{streamType: astits.StreamTypeAC3Audio, codecName: "ac-3", length: info.FrameSize(), sampleCount: ac3.SamplesPerFrame, sampleRate: info.SampleRate()}
	if stream := new(ac3.BSI); stream.Unmarshal(data[ac3SyncInfoLength:]) == nil {
		frame.mp4Payload, frame.mp4Codec = data[:min(frame.length, len(data))], &codecs.AC3{
			SampleRate: frame.sampleRate, ChannelCount: stream.ChannelCount(),
			Bsid: stream.Bsid, Bsmod: stream.Bsmod, Acmod: stream.Acmod, LfeOn: stream.LfeOn, BitRateCode: info.Frmsizecod >> 1,
		}
	}
	return frame
}

// listAudioFrames returns the leading frames of a PES packet's payload.
func listAudioFrames(payload []byte) (frames []audioFrame) {
	for frame, ok := parseAudioFrame(payload); ok; frame, ok = parseAudioFrame(payload) {
		frames, payload = append(frames, frame), payload[frame.length:]
	}
	return frames
}

// convertToFMP4 returns an MPEG-TS audio track with one sample per frame.
func convertToFMP4(source *track) (*track, bool) {
	converted := &track{kind: kindAudio, codec: source.codec}
	for _, packet := range source.samples {
		frames := listAudioFrames(packet.payload)
		if source.stream == nil || len(frames) == 0 || frames[0].mp4Codec == nil {
			return nil, false
		}
		converted.timeScale = int64(frames[0].sampleRate)
		converted.initTrack = &fmp4.InitTrack{ID: 1, TimeScale: uint32(converted.timeScale), Codec: frames[0].mp4Codec}
		decodeTime := convertToTicks(convertTicks(packet.decodeTime, source.timeScale), converted.timeScale)
		for _, frame := range frames {
			if count := len(converted.samples); frame.sampleCount == 0 && count > 0 { // All E-AC-3 substreams form one sample.
				converted.samples[count-1].payload = slices.Concat(converted.samples[count-1].payload, frame.mp4Payload)
				continue
			}
			converted.samples = append(converted.samples, sample{decodeTime, 0, int64(frame.sampleCount), true, frame.mp4Payload})
			decodeTime += int64(frame.sampleCount)
		}
	}
	return converted, converted.initTrack != nil
}

// DeclareAudio returns a Clip in container, without samples, for the track that initSection describes, or else
// for a stereo track of 48 kHz with codecName. It returns nil for an unknown codec.
func DeclareAudio(container media.Container, codecName string, initSection []byte) (*Clip, error) {
	if len(initSection) > 0 {
		clearInit, protection := removeProtection(initSection)
		tracks, err := parseInitSection(clearInit)
		if err != nil {
			return nil, err
		}
		return (&Clip{Container: media.ContainerFMP4, tracks: tracks, protection: protection}).ConvertAudio(container)
	}
	const sampleRate, stereoMode, ac3Version = 48_000, 2, 8
	aac := &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: stereoMode}}
	codec, isKnown := map[string]codecs.Codec{
		"mp4a.40.2": aac, "mp4a.40.5": aac, "mp4a.40.29": aac,
		"mp4a.40.34": &codecs.MPEG1Audio{SampleRate: sampleRate, ChannelCount: 2},
		"ac-3":       &codecs.AC3{SampleRate: sampleRate, ChannelCount: 2, Acmod: stereoMode, Bsid: ac3Version},
		"ec-3":       &codecs.EAC3{SampleRate: sampleRate, ChannelCount: 2, Acmod: stereoMode},
		"opus":       &codecs.Opus{ChannelCount: 2},
		"flac":       &codecs.FLAC{StreamInfo: &flac.StreamInfo{MinBlockSize: 16, MaxBlockSize: math.MaxUint16, SampleRate: sampleRate, ChannelCount: 2, BitDepth: 16}},
	}[strings.ToLower(codecName)]
	if !isKnown {
		return nil, nil
	}
	declared := &track{kind: kindAudio, timeScale: sampleRate, initTrack: &fmp4.InitTrack{ID: 1, TimeScale: sampleRate, Codec: codec}}
	return (&Clip{Container: media.ContainerFMP4, tracks: []*track{declared}}).ConvertAudio(container)
}
