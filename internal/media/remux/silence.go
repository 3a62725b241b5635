package remux

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// silence is an audio frame without sound.
type silence struct {
	payload                 []byte
	sampleCount, sampleRate int64
	// pendingConfig replaces payload for ADTS whose channel layout is unknown.
	pendingConfig *mpeg4audio.AudioSpecificConfig
}

// buildSilence returns a frame in the format of the samples of t, which has some.
func buildSilence(t *track, initSection []byte) (silence, error) {
	last := t.samples[len(t.samples)-1].payload
	frame, _ := parseAudioFrame(last)
	result, codec := silence{sampleCount: int64(frame.sampleCount), sampleRate: int64(frame.sampleRate)}, frame.mp4Codec
	if t.initTrack != nil {
		// The codec determines the duration, because an encoder shortens that of its last sample, which can be a file's only one.
		codec = t.initTrack.Codec
	}
	var err error
	switch codec := codec.(type) {
	case *codecs.MPEG4Audio:
		if result.sampleCount, result.sampleRate = mpeg4audio.SamplesPerAccessUnit, int64(codec.Config.SampleRate); codec.Config.FrameLengthFlag {
			result.sampleCount = 960
		}
		err = result.buildAAC(t, &codec.Config)
	case *codecs.Opus:
		result.payload, err = buildSilentOpus(codec.ChannelCount, initSection)
		result.sampleCount, result.sampleRate = 960, 48_000
	case *codecs.MPEG1Audio:
		result.payload, err = buildSilentMPEGAudio(last)
	case *codecs.AC3:
		result.payload, err = buildSilentAC3(codec)
		result.sampleCount, result.sampleRate = dolbyBlockCount*eac3BlockSamples, int64(codec.SampleRate)
	case *codecs.EAC3:
		result.payload, err = buildSilentEAC3(codec)
		result.sampleCount, result.sampleRate = dolbyBlockCount*eac3BlockSamples, int64(codec.SampleRate)
	default:
		err = fmt.Errorf("silence must be AAC, MP3, AC-3, E-AC-3 or Opus in fMP4, got %q", t.codec.name)
	}
	return result, err
}

// buildSilentOpus returns 20 ms of CELT with the silence flag for each stream. A mono decoder accepts it too.
// All streams but the last state their length (RFC 6716, appendix B).
func buildSilentOpus(channelCount int, initSection []byte) ([]byte, error) {
	const streamCountOffset = 11
	streamCount := 1
	if _, config, _ := bytes.Cut(initSection, []byte("dOps")); channelCount > 2 {
		if len(config) <= streamCountOffset || config[streamCountOffset] == 0 {
			return nil, fmt.Errorf("silent Opus with %d channels needs the stream count of a dOps box", channelCount)
		}
		streamCount = int(config[streamCountOffset])
	}
	return append(bytes.Repeat([]byte{0xfc, 2, 0xff, 0xfe}, streamCount-1), 0xfc, 0xff, 0xfe), nil
}

func (s *silence) buildAAC(t *track, config *mpeg4audio.AudioSpecificConfig) error {
	layout, err := readDeclaredLayout(config, t.trackBox)
	first := t.samples[0].payload
	if frame, isFramed := parseAudioFrame(first); isFramed && t.initTrack == nil {
		first = frame.mp4Payload
	}
	if config.ChannelConfig == 0 && layout.encoded == nil {
		layout = readFrameLayout(first)
	}
	switch {
	case err != nil:
	case t.initTrack != nil:
		s.payload, err = buildSilentAAC(config.ChannelConfig, layout)
	case config.ChannelConfig == 0 && layout.encoded == nil:
		s.pendingConfig = config
	default:
		s.payload, err = encodeSilentADTS(config, layout)
	}
	return err
}

func encodeSilentADTS(config *mpeg4audio.AudioSpecificConfig, layout channelLayout) ([]byte, error) {
	block, err := buildSilentAAC(config.ChannelConfig, layout)
	if err != nil {
		return nil, err
	}
	return encodeADTS(config, layout, block)
}

// buildSilentAAC returns a raw_data_block without spectral bands, which is valid at any sample rate and as the core of HE-AAC. layout applies to the channelConfig 0.
func buildSilentAAC(channelConfig uint8, layout channelLayout) ([]byte, error) {
	const single, pair, lowFrequency = singleElement, pairElement, lowFrequencyElement
	const globalGain, infoBits, toolFlagBits = 100, 11, 3
	elements, instanceCounts := slices.Clone(layout.elements), [endElement]uint{}
	for _, elementType := range map[uint8][]uint{
		1: {single}, 2: {pair}, 3: {single, pair}, 4: {single, pair, single}, 5: {single, pair, pair},
		6: {single, pair, pair, lowFrequency}, 7: {single, pair, pair, pair, lowFrequency},
	}[channelConfig] {
		elements = append(elements, channelElement{elementType, instanceCounts[elementType]})
		instanceCounts[elementType]++
	}
	if len(elements) == 0 {
		return nil, fmt.Errorf("silent AAC needs a channel configuration in [1, 7] or a program_config_element, got the configuration %d", channelConfig)
	}
	var output bytes.Buffer
	w := bits.NewWriter(&output)
	for _, element := range elements {
		w.Write(element.elementType, elementTypeBits)
		if w.Write(element.tag, 4); element.elementType != pair {
			w.Write(globalGain<<(infoBits+toolFlagBits), 8+infoBits+toolFlagBits)
			continue
		}
		w.Write(1<<(infoBits+2), 1+infoBits+2) // common_window, ics_info and ms_mask_present
		w.Write(globalGain<<toolFlagBits, 8+toolFlagBits)
		w.Write(globalGain<<toolFlagBits, 8+toolFlagBits)
	}
	w.Write(endElement, elementTypeBits)
	w.Flush()
	return output.Bytes(), nil
}

// buildSilentMPEGAudio returns the header of the first frame in payload, without CRC and padding, followed by zeros.
func buildSilentMPEGAudio(payload []byte) ([]byte, error) {
	const headerLength, noChecksumFlag, paddingFlag = 4, 0x01, 0x02
	silent := make([]byte, parseMPEGAudioFrame(payload).length)
	if len(silent) <= headerLength {
		return nil, errors.New("silent MP3 needs a clear frame header")
	}
	copy(silent, []byte{payload[0], payload[1] | noChecksumFlag, payload[2] &^ paddingFlag, payload[3]})
	return silent[:parseMPEGAudioFrame(silent).length], nil
}
