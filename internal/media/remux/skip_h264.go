package remux

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
)

// maxMacroblockCount is the picture size of H.264 level 6.2.
const maxMacroblockCount = 139_264

// h264Skipper writes P frames of skipped macroblocks, which repeat an IDR picture.
type h264Skipper struct {
	sps *avc.SPS
	pps *avc.PPS
	// firstOrderCount is the pic_order_cnt_lsb of the IDR picture.
	firstOrderCount, macroblockCount uint
}

// h264Parameters holds the parameter sets of a keyframe by their IDs.
type h264Parameters struct {
	sequenceSets    map[uint32]*avc.SPS
	pictureSets     map[uint32]*avc.PPS
	firstPictureSet *avc.PPS
}

func parseH264Parameters(units [][]byte) (*h264Parameters, error) {
	p := &h264Parameters{sequenceSets: make(map[uint32]*avc.SPS), pictureSets: make(map[uint32]*avc.PPS)}
	for _, unit := range units {
		switch {
		case len(unit) == 0:
		case avc.GetNaluType(unit[0]) == avc.NALU_SPS:
			sps, err := avc.ParseSPSNALUnit(unit, false)
			if err != nil {
				return nil, fmt.Errorf("parse H.264 SPS: %w", err)
			}
			p.sequenceSets[sps.ParameterID] = sps
		case avc.GetNaluType(unit[0]) == avc.NALU_PPS:
			pps, err := avc.ParsePPSNALUnit(unit, p.sequenceSets)
			if err != nil {
				return nil, fmt.Errorf("parse H.264 PPS: %w", err)
			}
			p.pictureSets[pps.PicParameterSetID], p.firstPictureSet = pps, cmp.Or(p.firstPictureSet, pps)
		}
	}
	return p, nil
}

// newH264Skipper takes the parameter sets and the NAL units of a keyframe. It reads the slice header only if isClear.
func newH264Skipper(units [][]byte, isClear bool) (*h264Skipper, error) {
	sets, err := parseH264Parameters(units)
	index := slices.IndexFunc(units, func(unit []byte) bool { return avc.GetNaluType(unit[0]) == avc.NALU_IDR })
	if err != nil || index < 0 {
		return nil, cmp.Or(err, errors.New("an H.264 keyframe must be an IDR picture or a clear intra frame to be held"))
	}
	s := &h264Skipper{pps: sets.firstPictureSet}
	if isClear {
		header, err := avc.ParseSliceHeader(units[index], sets.sequenceSets, sets.pictureSets)
		if err != nil {
			return nil, fmt.Errorf("parse H.264 slice header: %w", err)
		}
		s.pps, s.firstOrderCount = sets.pictureSets[header.PicParamID], uint(header.PicOrderCntLsb)
	}
	return s, s.selectSequenceSet(sets.sequenceSets)
}

func (s *h264Skipper) selectSequenceSet(sets map[uint32]*avc.SPS) error {
	if s.pps == nil || sets[s.pps.SeqParameterSetID] == nil {
		return errors.New("the H.264 keyframe lacks its SPS or PPS")
	}
	s.sps = sets[s.pps.SeqParameterSetID]
	if s.macroblockCount = (s.sps.PicWidthInMbsMinus1 + 1) * (s.sps.PicHeightInMapUnitsMinus1 + 1); !s.sps.FrameMbsOnlyFlag {
		s.macroblockCount *= 2
	}
	if s.macroblockCount > maxMacroblockCount || max(s.sps.Log2MaxFrameNumMinus4, s.sps.Log2MaxPicOrderCntLsbMinus4) > 12 {
		return fmt.Errorf("the H.264 SPS with %d macroblocks exceeds the limits of level 6.2", s.macroblockCount)
	}
	if s.sps.PicOrderCntType == 1 || s.sps.SeparateColourPlaneFlag || s.sps.NumRefFrames == 0 || s.pps.NumSliceGroupsMinus1 > 0 || s.pps.RedundantPicCntPresentFlag {
		return errNoSkipFrames
	}
	return nil
}

// buildFrame returns the NAL unit of the frame at frameIndex after the IDR picture (H.264, section 7.3.3).
func (s *h264Skipper) buildFrame(frameIndex uint) []byte {
	var output bytes.Buffer
	w := bits.NewEBSPWriter(&output)
	w.Write(0x41, 8)    // nal_ref_idc 2, nal_unit_type 1
	w.WriteExpGolomb(0) // first_mb_in_slice
	w.WriteExpGolomb(5) // slice_type P
	w.WriteExpGolomb(uint(s.pps.PicParameterSetID))
	w.Write(frameIndex, int(s.sps.Log2MaxFrameNumMinus4+4))
	if !s.sps.FrameMbsOnlyFlag {
		w.Write(0, 1) // field_pic_flag
	}
	if s.sps.PicOrderCntType == 0 {
		w.Write(s.firstOrderCount+2*frameIndex, int(s.sps.Log2MaxPicOrderCntLsbMinus4+4))
		if s.pps.BottomFieldPicOrderInFramePresentFlag {
			w.WriteExpGolomb(0) // delta_pic_order_cnt_bottom
		}
	}
	w.Write(0b110, 3) // One active reference, and no list modification.
	writeDefaultWeights(w, s.pps.WeightedPredFlag, s.sps.ChromaFormatIDC != 0)
	w.Write(0, 1) // adaptive_ref_pic_marking_mode_flag
	if s.pps.EntropyCodingModeFlag {
		w.WriteExpGolomb(2) // cabac_init_idc
	}
	writeSignedExpGolomb(w, 25-s.pps.PicInitQpMinus26) // slice_qp_delta for a QP of 51
	if s.pps.DeblockingFilterControlPresentFlag {
		w.WriteExpGolomb(1) // disable_deblocking_filter_idc
	}
	s.writeMacroblocks(w)
	w.WriteRbspTrailingBits()
	return output.Bytes()
}

func (s *h264Skipper) writeMacroblocks(w *bits.EBSPWriter) {
	if !s.pps.EntropyCodingModeFlag {
		w.WriteExpGolomb(s.macroblockCount) // mb_skip_run
		return
	}
	for w.NrBitsInBuffer() > 0 {
		w.Write(1, 1)
	}
	// This is the initial context of mb_skip_flag for cabac_init_idc 2 and a QP of 51.
	encoder, skipFlag := newCABACEncoder(w), cabacContext{state: 44, probableBit: 1}
	for index := range s.macroblockCount {
		encoder.encodeDecision(&skipFlag, 1)
		if isLast := index == s.macroblockCount-1; isLast || !s.sps.MbAdaptiveFrameFieldFlag || index%2 == 1 {
			encoder.encodeTermination(isLast) // end_of_slice_flag
		}
	}
}
