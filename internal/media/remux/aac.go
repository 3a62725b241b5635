package remux

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// findAudioSpecificConfig returns the AAC configuration in a trak box, or nil.
func findAudioSpecificConfig(trak []byte) []byte {
	return findDescriptor(trak, mp4.DecSpecificInfoTag).Data
}

// findDescriptor returns the one with tag in the esds box of trak, or the zero value.
func findDescriptor(trak []byte, tag int8) mp4.Descriptor {
	for _, box := range extractBoxes(trak, "trak/"+sampleEntriesPath+"/mp4a/esds") {
		if stream, ok := box.Payload.(*mp4.Esds); ok {
			for _, descriptor := range stream.Descriptors {
				if descriptor.Tag == tag {
					return descriptor
				}
			}
		}
	}
	return mp4.Descriptor{}
}

// The types of the elements of a raw_data_block.
const singleElement, pairElement, lowFrequencyElement, programConfigElement, endElement = 0, 1, 3, 5, 7

// channelElement is the type and the instance tag of an element with channels.
type channelElement struct{ elementType, tag uint }

// channelLayout is a program_config_element.
type channelLayout struct {
	// encoded is the first element of a raw_data_block, without a comment.
	encoded  []byte
	elements []channelElement
}

func (l channelLayout) countChannels() (count int) {
	for _, element := range l.elements {
		if count++; element.elementType == pairElement {
			count++
		}
	}
	return count
}

// readDeclaredLayout returns the layout that follows config in trak. It is empty if the channel
// configuration has a number, or if a configuration of two bytes leaves the layout to the frames themselves.
func readDeclaredLayout(config *mpeg4audio.AudioSpecificConfig, trak []byte) (channelLayout, error) {
	// A configuration that ADTS can carry has 16 bits before the element, and 9 more with an explicit extension.
	source, offset := findAudioSpecificConfig(trak), 16
	if config.ChannelConfig != 0 || len(source) <= 2 {
		return channelLayout{}, nil
	} else if config.ExtensionType != 0 {
		offset += 9
	}
	return readChannelLayout(source, offset)
}

// readFrameLayout returns the layout with which a raw_data_block begins, or an empty one.
func readFrameLayout(block []byte) (layout channelLayout) {
	if len(block) > 0 && block[0]>>(8-elementTypeBits) == programConfigElement {
		layout, _ = readChannelLayout(block, elementTypeBits) // An error leaves it empty.
	}
	return layout
}

const elementTypeBits = 3

// readChannelLayout reads a program_config_element from the bit at sourceOffset on. The mpeg4audio package can neither read it in a configuration nor write it.
func readChannelLayout(source []byte, sourceOffset int) (layout channelLayout, err error) {
	const maxLength = 64
	source = source[:min(len(source), maxLength)]
	encoded, offset := make([]byte, len(source)+2), 0
	bits.WriteBitsUnsafe(encoded, &offset, programConfigElement, elementTypeBits)
	copyBits := func(count uint) (value uint) {
		for range count {
			bit, readErr := bits.ReadBits(source, &sourceOffset, 1)
			if err = cmp.Or(err, readErr); err == nil {
				bits.WriteBitsUnsafe(encoded, &offset, bit, 1)
			}
			value = value<<1 | uint(bit)
		}
		return value
	}
	copyBits(4 + 2 + 4) // The instance tag, the object type and the sample rate.
	channelElementCount := copyBits(4) + copyBits(4) + copyBits(4)
	lowFrequencyCount, dataCount, couplingCount := copyBits(2), copyBits(3), copyBits(4)
	for _, mixdownBits := range []uint{4, 4, 3} {
		copyBits(mixdownBits * copyBits(1))
	}
	for range channelElementCount {
		layout.elements = append(layout.elements, channelElement{pairElement * copyBits(1), copyBits(4)})
	}
	for range lowFrequencyCount {
		layout.elements = append(layout.elements, channelElement{lowFrequencyElement, copyBits(4)})
	}
	if copyBits(4*dataCount + 5*couplingCount); err != nil {
		return channelLayout{}, fmt.Errorf("read the channel layout of the AAC configuration %x: %w", source, err)
	}
	// The comment's length, 0, follows at a byte boundary.
	layout.encoded = encoded[:(offset+7)/8+1]
	return layout, nil
}

// AudioLayouts has the program_config_element of each AAC track of MPEG-TS whose channels have no number in the ADTS header, by its
// packet ID. ffmpeg states it only in the first frame of a stream, and the filler for any later segment needs it.
type AudioLayouts map[int][]byte

// FindAudioLayouts returns the layouts that begin a PES packet in segment, or nil.
func FindAudioLayouts(segment []byte) (layouts AudioLayouts) {
	const pesHeaderLength = 9
	for packet := range listPackets(segment) {
		payload := getPayload(packet)
		if packet[1]&unitStartFlag == 0 || len(payload) < pesHeaderLength || !bytes.HasPrefix(payload, startCode) {
			continue
		}
		frame := payload[min(pesHeaderLength+int(payload[pesHeaderLength-1]), len(payload)):]
		// The header has no CRC, and the channel configuration 0.
		if len(frame) <= adtsHeaderLength || frame[0] != 0xff || frame[1]&0xf7 != 0xf1 || frame[2]&1 != 0 || frame[3]>>6 != 0 {
			continue
		}
		if layout := readFrameLayout(frame[adtsHeaderLength:]); layout.encoded != nil {
			if layouts == nil {
				layouts = AudioLayouts{}
			}
			layouts[int(getPID(packet))] = layout.encoded
		}
	}
	return layouts
}

// WithAudioLayouts returns a Template that has silence for the tracks in layouts, even if its own segment has not stated them.
func (t *Template) WithAudioLayouts(layouts AudioLayouts) *Template {
	completed := *t
	completed.Tracks = slices.Clone(t.Tracks)
	for index := range completed.Tracks {
		if source := &completed.Tracks[index]; source.PendingConfig != nil && layouts[source.ID] != nil {
			source.Payload, _ = encodeSilentADTS(source.PendingConfig, readFrameLayout(layouts[source.ID])) // BuildFiller reports a missing payload.
		}
	}
	return &completed
}
