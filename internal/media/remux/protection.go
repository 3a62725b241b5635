package remux

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
)

// The layout of a senc entry: an IV, the count of subsamples, and the clear and the protected length of each.
const (
	subsampleFlag                         = 2
	subsampleCountLength, subsampleLength = 2, 6
	// keyGroupType is the type of the sample groups that rotate keys.
	keyGroupType = "seig"
)

// sampleProtection is what a fragment of an encrypted fMP4 track says about one sample (ISO/IEC 23001-7).
type sampleProtection struct {
	// DescriptionIndex is that of the sample entry. A clear lead has its own.
	DescriptionIndex uint32 `json:"description_index"`
	// HasEntry is false if the fragment has no senc box, and its samples are therefore clear.
	HasEntry bool   `json:"has_entry,omitempty"`
	IV       []byte `json:"iv,omitempty"`
	// Subsamples begins with their count. It is empty if all of the sample is protected.
	Subsamples []byte `json:"subsamples,omitempty"`
	// GroupDescriptions is the sgpd box of the keys, and GroupIndex the sample's key in it, or 0.
	GroupDescriptions []byte `json:"group_descriptions,omitempty"`
	GroupIndex        uint32 `json:"group_index,omitempty"`
	// SystemHeaders holds the fragment's pssh boxes.
	SystemHeaders []byte `json:"system_headers,omitempty"`
}

// findSampleProtection describes the sample at sampleIndex among those that body has of a track.
func findSampleProtection(body []byte, trackID, sampleIndex, sampleLength int) (*sampleProtection, error) {
	for _, moof := range findBoxes(body, "moof") {
		for _, traf := range findBoxes(moof, "moof/traf") {
			header, sampleCount := parseTrackFragment(traf).header, 0
			if int(header.TrackID) != trackID {
				continue
			}
			for _, run := range findBoxes(traf, "traf/trun") {
				sampleCount += int(readWord(run, 0))
			}
			if sampleIndex < sampleCount {
				p := &sampleProtection{DescriptionIndex: cmp.Or(header.SampleDescriptionIndex, 1), SystemHeaders: slices.Concat(findBoxes(moof, "moof/pssh")...)}
				p.readGroup(traf, sampleIndex)
				return p, p.readEntry(traf, sampleIndex, sampleLength)
			}
			sampleIndex -= sampleCount
		}
	}
	return nil, fmt.Errorf("no fragment of track %d has the sample", trackID)
}

// hasConstantIV reports whether the audio sample entry at descriptionIndex, from 1, declares protected samples without IVs of their own.
func hasConstantIV(initSection []byte, trackID int, descriptionIndex uint32) bool {
	const protectionMask, isProtectedWithoutIV = 0xffff, 0x0100
	for _, trak := range findBoxes(initSection, "moov/trak") {
		descriptions := slices.Concat(findBoxes(trak, "trak/"+sampleEntriesPath)...)
		if parseTrackHeader(trak).initTrack.ID != trackID {
			continue
		}
		for _, entry := range ListBoxes(descriptions[min(firstEntryOffset, len(descriptions)):]) {
			if descriptionIndex--; descriptionIndex == 0 {
				defaults := slices.Concat(findBoxes(entry[min(audioEntryLength, len(entry)):], "sinf/schi/tenc")...)
				return readWord(defaults, 0)&protectionMask == isProtectedWithoutIV
			}
		}
	}
	return false
}

func (p *sampleProtection) readGroup(traf []byte, sampleIndex int) {
	for _, box := range extractBoxes(traf, "traf/sbgp") {
		if groups, ok := box.Payload.(*mp4.Sbgp); ok && string(encodeWords(groups.GroupingType)) == keyGroupType {
			for _, run := range groups.Entries {
				if sampleIndex >= 0 && sampleIndex < int(run.SampleCount) {
					p.GroupIndex = run.GroupDescriptionIndex
				}
				sampleIndex -= int(run.SampleCount)
			}
		}
	}
	for _, box := range findBoxes(traf, "traf/sgpd") {
		if string(encodeWords(readWord(box, 0))) == keyGroupType {
			p.GroupDescriptions = bytes.Clone(box)
		}
	}
}

func (p *sampleProtection) readEntry(traf []byte, sampleIndex, sampleLength int) error {
	senc := slices.Concat(findBoxes(traf, "traf/senc")...)
	start, length := fullBoxHeaderLength+4, 0
	for _, box := range extractBoxes(traf, "traf/saiz") {
		sizes, ok := box.Payload.(*mp4.Saiz)
		for index := 0; ok && index <= sampleIndex; index++ {
			if start, length = start+length, int(sizes.DefaultSampleInfoSize); index < len(sizes.SampleInfoSize) {
				length = int(sizes.SampleInfoSize[index])
			}
		}
	}
	if p.HasEntry = len(senc) > 0 || length > 0; !p.HasEntry {
		return nil
	}
	// Either the sample entry or the key's group states the length of the IV. Only that length leaves subsamples that cover the sample.
	for _, ivLength := range []int{0, 8, 16} {
		if ivLength > length || start+length > len(senc) {
			break
		}
		p.IV, p.Subsamples = senc[start:][:ivLength], senc[start+ivLength:start+length]
		if readWord(senc, -1)&subsampleFlag == 0 && len(p.Subsamples) == 0 || measureSubsamples(p.Subsamples) == sampleLength {
			return nil
		}
	}
	return fmt.Errorf("box senc of %d bytes has no entry of %d bytes at offset %d", len(senc), length, start)
}

// measureSubsamples returns the total length of the subsamples in list, or -1 if it is malformed.
func measureSubsamples(list []byte) (length int) {
	if len(list) < subsampleCountLength || len(list) != subsampleCountLength+subsampleLength*int(binary.BigEndian.Uint16(list)) {
		return -1
	}
	for subsample := range slices.Chunk(list[subsampleCountLength:], subsampleLength) {
		length += int(binary.BigEndian.Uint16(subsample)) + int(binary.BigEndian.Uint32(subsample[2:]))
	}
	return length
}

// getClearLength returns how many leading bytes of a sample of length bytes are clear. p can be nil.
func (p *sampleProtection) getClearLength(length int) (clearLength int) {
	if p == nil || !p.HasEntry {
		return length
	}
	for subsample := range slices.Chunk(p.Subsamples[min(subsampleCountLength, len(p.Subsamples)):], subsampleLength) {
		if clearLength += int(binary.BigEndian.Uint16(subsample)); binary.BigEndian.Uint32(subsample[2:]) > 0 {
			break
		}
	}
	return clearLength
}

// encodeBoxes returns the boxes that describe samples in a traf box. If isVideo, each sync sample is a copy of the one that p describes. The others are clear.
func (p *sampleProtection) encodeBoxes(samples []sample, isVideo bool) (boxes []byte) {
	count := uint32(len(samples))
	if p.GroupIndex != 0 {
		boxes = slices.Concat(encodeBox("sbgp", encodeWords(0), []byte(keyGroupType), encodeWords(1, count, p.GroupIndex)), p.GroupDescriptions)
	}
	if !p.HasEntry {
		return boxes
	}
	// ffmpeg refuses subsamples in cbcs audio. That scheme has a constant IV, and leaves a partial block clear.
	if len(p.IV)+len(p.Subsamples) == 0 && len(samples[0].payload) < aes.BlockSize {
		return append(boxes, encodeBox("senc", encodeWords(0, count))...)
	}
	var entries, sizes []byte
	for _, next := range samples {
		const oneSubsample = 1 << 16
		subsamples := encodeWords(oneSubsample|uint32(len(next.payload)), 0)
		if isVideo && next.isSync {
			if subsamples = p.Subsamples; len(subsamples) == 0 {
				subsamples = encodeWords(oneSubsample, uint32(len(next.payload)))
			}
		}
		entries, sizes = append(append(entries, p.IV...), subsamples...), append(sizes, byte(len(p.IV)+len(subsamples)))
	}
	return slices.Concat(boxes, encodeBox("saiz", make([]byte, 5), encodeWords(count), sizes), encodeBox("saio", encodeWords(0, 1, 0)),
		encodeBox("senc", encodeWords(subsampleFlag, count), entries))
}
