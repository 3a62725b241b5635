package remux

import (
	"cmp"
	"fmt"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// findAudioSpecificConfig returns the AAC configuration in a trak box, or nil.
func findAudioSpecificConfig(trak []byte) []byte {
	for _, box := range extractBoxes(trak, "trak/"+sampleEntriesPath+"/mp4a/esds") {
		if stream, ok := box.Payload.(*mp4.Esds); ok {
			for _, descriptor := range stream.Descriptors {
				if descriptor.Tag == mp4.DecSpecificInfoTag {
					return descriptor.Data
				}
			}
		}
	}
	return nil
}

// copyProgramConfigElement returns the program_config_element that follows config in trak, as the first element of a
// raw_data_block and without its comment. The mpeg4audio package can neither read it there nor write it.
func copyProgramConfigElement(config *mpeg4audio.AudioSpecificConfig, trak []byte) (_ []byte, err error) {
	const elementID, elementIDBits = 5, 3
	// A configuration that ADTS can carry has 16 bits before the element, and 9 more with an explicit extension.
	source, sourceOffset := findAudioSpecificConfig(trak), 16
	if config.ExtensionType != 0 {
		sourceOffset += 9
	}
	element, offset := make([]byte, len(source)+2), 0
	bits.WriteBitsUnsafe(element, &offset, elementID, elementIDBits)
	copyBits := func(count int) (value int) {
		for range count {
			bit, readErr := bits.ReadBits(source, &sourceOffset, 1)
			if err = cmp.Or(err, readErr); err == nil {
				bits.WriteBitsUnsafe(element, &offset, bit, 1)
			}
			value = value<<1 | int(bit)
		}
		return value
	}
	copyBits(4 + 2 + 4) // The instance tag, the object type and the sample rate.
	channelElementCount := copyBits(4) + copyBits(4) + copyBits(4)
	lowFrequencyCount, dataCount, couplingCount := copyBits(2), copyBits(3), copyBits(4)
	for _, mixdownBits := range []int{4, 4, 3} {
		copyBits(mixdownBits * copyBits(1))
	}
	copyBits(5*(channelElementCount+couplingCount) + 4*(lowFrequencyCount+dataCount))
	if err != nil {
		return nil, fmt.Errorf("read the channel layout of the AAC configuration %x: %w", source, err)
	}
	// The comment's length, 0, follows at a byte boundary.
	return element[:(offset+7)/8+1], nil
}
