package remux

import (
	"bytes"
	"errors"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

var errNoSkipFrames = errors.New("the keyframe's parameters need another syntax of skip frames")

// heldPicture is a keyframe that filler repeats.
type heldPicture struct {
	Keyframe []byte `json:"keyframe"`
	// PresentationOffset is that of the keyframe, in ticks.
	PresentationOffset int64 `json:"presentation_offset"`
	// Codec is the stream type of H.264 or H.265, or else 0.
	Codec         astits.StreamType `json:"codec,omitempty"`
	ParameterSets [][]byte          `json:"parameter_sets,omitempty"`
	// HasStartCodes is false if a length precedes each NAL unit.
	HasStartCodes bool `json:"start_codes,omitempty"`
	// ClearLength counts the leading bytes of Keyframe that common encryption has left clear.
	ClearLength int `json:"clear_length"`
}

// newHeldPicture takes the sample of t at index. protection is nil for a clear one.
func newHeldPicture(t *track, index int, protection *sampleProtection) *heldPicture {
	keyframe := t.samples[index]
	p := &heldPicture{Keyframe: bytes.Clone(keyframe.payload), PresentationOffset: keyframe.presentationOffset, HasStartCodes: t.stream != nil}
	if p.HasStartCodes {
		p.Codec = getClearStreamType(t.stream)
	} else {
		switch p.ParameterSets = listParameterSets(t.initTrack.Codec); t.initTrack.Codec.(type) {
		case *codecs.H264:
			p.Codec = astits.StreamTypeH264Video
		case *codecs.H265:
			p.Codec = astits.StreamTypeH265Video
		}
	}
	if units := p.listUnits(); len(units) > 0 {
		if p.Codec == astits.StreamTypeH265Video {
			markBrokenLink(units)
		}
		// After an error, buildFrames reports that the keyframe is no IDR picture.
		if p.Codec == astits.StreamTypeH264Video && protection == nil && (t.stream == nil || t.stream.StreamType == p.Codec) {
			if converted, err := convertToIDR(p.ParameterSets, units); err == nil {
				units = converted
			}
		}
		// SEI messages would repeat the keyframe's captions.
		if protection == nil {
			p.Keyframe = p.joinUnits(slices.DeleteFunc(units, p.isSEI)...)
		}
	}
	p.ClearLength = protection.getClearLength(len(p.Keyframe))
	return p
}

// markBrokenLink turns an H.265 CRA picture into a BLA picture, whose order count does not depend on the pictures before it.
func markBrokenLink(units [][]byte) {
	for _, unit := range units {
		if hevc.GetNaluType(unit[0]) == hevc.NALU_CRA {
			unit[0] = unit[0]&1 | byte(hevc.NALU_BLA_W_LP)<<1
		}
	}
}

func (p *heldPicture) isSEI(unit []byte) bool {
	if p.Codec == astits.StreamTypeH264Video {
		return avc.GetNaluType(unit[0]) == avc.NALU_SEI
	}
	// Other H.265 messages describe the HDR display. Type 4 is the user data that holds captions.
	return hevc.GetNaluType(unit[0]) == hevc.NALU_SEI_PREFIX && len(unit) > 2 && unit[2] == 4
}

func (p *heldPicture) isSlice(unit []byte) bool {
	if p.Codec == astits.StreamTypeH264Video {
		return avc.GetNaluType(unit[0]) <= avc.NALU_IDR
	}
	return hevc.GetNaluType(unit[0]) < hevc.NALU_VPS
}

// listUnits returns the NAL units of Keyframe, which alias it. There are none for another codec or a malformed sample.
func (p *heldPicture) listUnits() (units [][]byte) {
	switch {
	case p.Codec != astits.StreamTypeH264Video && p.Codec != astits.StreamTypeH265Video:
	case p.HasStartCodes:
		units = splitAnnexB(p.Keyframe)
	default:
		units, _ = splitNALUnits(p.Keyframe)
	}
	return units
}

func (p *heldPicture) joinUnits(units ...[]byte) (payload []byte) {
	for _, unit := range units {
		prefix := uint32(len(unit))
		if p.HasStartCodes {
			prefix = 1
		}
		payload = append(append(payload, encodeWords(prefix)...), unit...)
	}
	return payload
}

// buildFrames returns the keyframe and count-1 skip frames, or else count copies of the keyframe.
func (p *heldPicture) buildFrames(count int) (_ [][]byte, err error) {
	frames, units := slices.Repeat([][]byte{p.Keyframe}, count), p.listUnits()
	sliceIndex := slices.IndexFunc(units, p.isSlice)
	if sliceIndex < 0 {
		return frames, nil
	}
	// An encrypter leaves either the whole slice header clear, or only the 1 or 2 bytes of the NAL unit header.
	isClear := cap(p.Keyframe)-cap(units[sliceIndex])+2 < p.ClearLength || p.HasStartCodes
	units = slices.DeleteFunc(slices.Concat(p.ParameterSets, units), func(unit []byte) bool { return len(unit) == 0 })
	var skipper interface{ buildFrame(frameIndex uint) []byte }
	var delimiter, suffix []byte
	if p.Codec == astits.StreamTypeH264Video {
		delimiter = h264Delimiter
		skipper, err = newH264Skipper(units, isClear)
	} else {
		// After an end of sequence, a decoder discards the next keyframe's leading pictures, whose references are missing.
		delimiter, suffix = h265Delimiter, p.joinUnits([]byte{byte(hevc.NALU_EOS) << 1, 1})
		skipper, err = newH265Skipper(units, isClear)
	}
	if err != nil && !errors.Is(err, errNoSkipFrames) {
		return nil, err
	}
	for index := 1; index < count && err == nil; index++ {
		if frames[index] = p.joinUnits(skipper.buildFrame(uint(index))); p.HasStartCodes {
			frames[index] = append(p.joinUnits(delimiter), frames[index]...)
		}
	}
	if count > 1 && err == nil {
		frames[count-1] = append(frames[count-1], suffix...)
	}
	return frames, nil
}

// writeDefaultWeights writes the pred_weight_table of H.264 or H.265 for one reference, if isPresent.
func writeDefaultWeights(w *bits.EBSPWriter, isPresent, hasChroma bool) {
	if isPresent && hasChroma {
		w.Write(0b1100, 4)
	} else if isPresent {
		w.Write(0b10, 2)
	}
}

func writeSignedExpGolomb(w *bits.EBSPWriter, value int) {
	w.WriteExpGolomb(uint(max(2*value-1, -2*value)))
}
