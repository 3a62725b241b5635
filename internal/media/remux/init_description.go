package remux

import (
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// InitDescription is what a manifest repeats of an fMP4 initialization section. A field that the section lacks has its zero value.
type InitDescription struct {
	// SampleRate and ChannelCount are those of the first track, if that is audio.
	SampleRate, ChannelCount int
	// AudioBitrate is the highest that such a track declares, in bit/s.
	AudioBitrate int64
	// Scheme, such as cenc or cbcs, and DefaultKeyID are those of the first encrypted track.
	Scheme       string
	DefaultKeyID [16]byte
	Systems      []ProtectionSystem
}

// ProtectionSystem is a pssh box, with the ID of its DRM system.
type ProtectionSystem struct {
	ID [16]byte
	// Data is the end of Box.
	Box, Data []byte
}

// DescribeInitSection reads as much of initSection as is valid. The result does not alias it.
func DescribeInitSection(initSection []byte) (description InitDescription) {
	clearInit, protection := removeProtection(initSection)
	if tracks, err := parseInitSection(clearInit); err == nil {
		description.SampleRate, description.ChannelCount = describeAudio(tracks[0].initTrack.Codec, tracks[0].trackBox)
		description.AudioBitrate = readAudioBitrate(tracks[0])
	}
	for _, box := range slices.Backward(findBoxes(protection, "sinf/schm")) {
		description.Scheme = string(encodeWords(readWord(box, 0)))
	}
	for _, box := range slices.Backward(findBoxes(protection, "sinf/schi/tenc")) {
		copy(description.DefaultKeyID[:], box[min(len(box), fullBoxHeaderLength+4):])
	}
	description.Systems = ParseProtectionSystems(protection)
	return description
}

// ParseProtectionSystems returns the valid pssh boxes among boxes.
func ParseProtectionSystems(boxes []byte) (systems []ProtectionSystem) {
	for _, box := range findBoxes(boxes, "pssh") {
		// Version 1 has a count of key IDs, and those IDs, between the system's ID and the length of the data.
		const idWordCount = 4
		lengthIndex := idWordCount
		if readWord(box, -1)>>24 > 0 {
			lengthIndex += 1 + idWordCount*int(readWord(box, idWordCount))
		}
		if dataOffset := fullBoxHeaderLength + 4*(lengthIndex+1); dataOffset+int(readWord(box, lengthIndex)) == len(box) {
			systems = append(systems, ProtectionSystem{[16]byte(box[fullBoxHeaderLength:]), box, box[dataOffset:]})
		}
	}
	return systems
}

// EncodeSystemHeader returns a pssh box of version 0.
func EncodeSystemHeader(systemID, data []byte) []byte {
	return encodeBox("pssh", encodeWords(0), systemID, encodeWords(uint32(len(data))), data)
}

func describeAudio(codec codecs.Codec, trak []byte) (sampleRate, channelCount int) {
	switch codec := codec.(type) {
	case *codecs.MPEG4Audio:
		// The configuration 7 stands for 7.1, and 0 leaves the layout to a program_config_element.
		if channelCount = int(codec.Config.ChannelConfig); channelCount >= 7 {
			channelCount = 8
		} else if layout, err := readDeclaredLayout(&codec.Config, trak); err == nil && channelCount == 0 {
			channelCount = layout.countChannels()
		}
		return max(codec.Config.SampleRate, codec.Config.ExtensionSampleRate), channelCount
	case *codecs.MPEG1Audio:
		return codec.SampleRate, codec.ChannelCount
	case *codecs.AC3:
		// The sample entry of AC-3 and E-AC-3 declares 2 channels for any layout.
		return codec.SampleRate, ac3.BSI{Acmod: codec.Acmod, LfeOn: codec.LfeOn}.ChannelCount()
	case *codecs.EAC3:
		if channelCount = (ac3.BSI{Acmod: codec.Acmod, LfeOn: codec.LfeOn}).ChannelCount(); codec.NumDepSub > 0 {
			channelCount += 2 // A dependent substream extends 5.1 to 7.1, as a rule.
		}
		return codec.SampleRate, channelCount
	case *codecs.Opus:
		return 48_000, codec.ChannelCount
	default:
		return 0, 0
	}
}

// ac3Kilobitrates is indexed by the bit_rate_code of a dac3 box (ETSI TS 102 366, table F.4.1).
var ac3Kilobitrates = []int64{32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 576, 640}

// readAudioBitrate returns 0 for video, and for audio that declares none.
func readAudioBitrate(t *track) (bitrate int64) {
	switch codec := t.initTrack.Codec.(type) {
	case *codecs.AC3:
		bitrate = 1000 * ac3Kilobitrates[min(int(codec.BitRateCode), len(ac3Kilobitrates)-1)]
	case *codecs.EAC3:
		bitrate = 1000 * int64(codec.DataRate)
	}
	if config := findDescriptor(t.trackBox, mp4.DecoderConfigDescrTag); config.DecoderConfigDescriptor != nil {
		bitrate = int64(max(config.DecoderConfigDescriptor.AvgBitrate, config.DecoderConfigDescriptor.MaxBitrate))
	}
	if t.kind != kindAudio {
		return 0
	}
	return max(bitrate, readDeclaredBitrate(t))
}
