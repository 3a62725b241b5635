package remux

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/hevc"
)

// h265Skipper writes P frames of skipped coding units, which repeat a random access picture.
type h265Skipper struct {
	sps *hevc.SPS
	pps *hevc.PPS
	// firstOrderCount is the slice_pic_order_cnt_lsb of that picture.
	firstOrderCount uint
	// substreams is the slice data of every frame.
	substreams [][]byte
}

// h265Contexts holds those of split_cu_flag and cu_skip_flag.
type h265Contexts struct {
	split cabacContext
	skip  [3]cabacContext
}

// newH265Skipper is like newH264Skipper.
func newH265Skipper(units [][]byte, isClear bool) (*h265Skipper, error) {
	s, sequenceSets, pictureSets := &h265Skipper{}, make(map[uint32]*hevc.SPS), make(map[uint32]*hevc.PPS)
	for _, unit := range units {
		switch unitType := hevc.GetNaluType(unit[0]); {
		case unitType == hevc.NALU_SPS:
			sps, err := hevc.ParseSPSNALUnit(unit)
			if err != nil {
				return nil, fmt.Errorf("parse H.265 SPS: %w", err)
			}
			sequenceSets[uint32(sps.SpsID)] = sps
		case unitType == hevc.NALU_PPS:
			pps, err := hevc.ParsePPSNALUnit(unit, sequenceSets)
			if err != nil {
				return nil, fmt.Errorf("parse H.265 PPS: %w", err)
			}
			pictureSets[pps.PicParameterSetID], s.pps = pps, cmp.Or(s.pps, pps)
		case unitType >= hevc.NALU_VPS:
		case isClear:
			header, err := hevc.ParseSliceHeader(unit, sequenceSets, pictureSets)
			if err != nil {
				return nil, fmt.Errorf("parse H.265 slice header: %w", err)
			}
			s.pps, s.firstOrderCount = pictureSets[header.PicParameterSetId], uint(header.PicOrderCntLsb)
			return s, s.encodeSliceData(sequenceSets)
		case unitType == hevc.NALU_IDR_W_RADL || unitType == hevc.NALU_IDR_N_LP:
			return s, s.encodeSliceData(sequenceSets)
		}
	}
	return nil, errNoSkipFrames
}

// encodeSliceData sets sps and substreams (H.265, section 7.3.8).
func (s *h265Skipper) encodeSliceData(sets map[uint32]*hevc.SPS) error {
	if s.pps == nil || sets[s.pps.SeqParameterSetID] == nil {
		return errors.New("the H.265 keyframe lacks its SPS or PPS")
	}
	s.sps = sets[s.pps.SeqParameterSetID]
	const maxPictureSide, maxTreeSize = 8192, 64
	width, height, minSize := s.sps.PicWidthInLumaSamples, s.sps.PicHeightInLumaSamples, uint32(8)<<s.sps.Log2MinLumaCodingBlockSizeMinus3
	treeSize := minSize << s.sps.Log2DiffMaxMinLumaCodingBlockSize
	if treeSize == 0 || treeSize > maxTreeSize || max(width, height) > maxPictureSide || height == 0 || (width|height)%minSize != 0 || s.sps.Log2MaxPicOrderCntLsbMinus4 > 12 {
		return fmt.Errorf("the H.265 SPS of %dx%d samples with coding trees of %d is invalid", width, height, treeSize)
	}
	if s.pps.TilesEnabledFlag || s.pps.TransquantBypassEnabledFlag || s.sps.SeparateColourPlaneFlag || s.sps.SccExtensionFlag || width <= treeSize {
		return errNoSkipFrames
	}
	// These follow from the initial values 107, 197, 185 and 201 at a QP of 26.
	contexts := h265Contexts{cabacContext{16, 0}, [3]cabacContext{{15, 0}, {8, 1}, {16, 1}}}
	var rowContexts h265Contexts
	var output bytes.Buffer
	encoder := newCABACEncoder(bits.NewEBSPWriter(&output))
	for y := uint32(0); y < height; y += treeSize {
		isLastRow := y+treeSize >= height
		for x := uint32(0); x < width; x += treeSize {
			if s.encodeQuadtree(encoder, &contexts, x, y, treeSize); x == treeSize {
				rowContexts = contexts
			}
			encoder.encodeTermination(isLastRow && x+treeSize >= width) // end_of_slice_segment_flag
		}
		if !isLastRow && !s.pps.EntropyCodingSyncEnabledFlag {
			continue
		} else if !isLastRow {
			encoder.encodeTermination(true) // end_of_subset_one_bit
		}
		encoder.writer.WriteRbspTrailingBits()
		s.substreams = append(s.substreams, bytes.Clone(output.Next(output.Len())))
		encoder, contexts = newCABACEncoder(encoder.writer), rowContexts
	}
	return nil
}

// encodeQuadtree divides a block only at the border of the picture, so that no block has a smaller one to its left or above.
func (s *h265Skipper) encodeQuadtree(encoder *cabacEncoder, contexts *h265Contexts, x, y, size uint32) {
	switch width, height := s.sps.PicWidthInLumaSamples, s.sps.PicHeightInLumaSamples; {
	case x >= width || y >= height:
	case x+size > width || y+size > height:
		for quadrant := range uint32(4) {
			s.encodeQuadtree(encoder, contexts, x+quadrant%2*size/2, y+quadrant/2*size/2, size/2)
		}
	default:
		if size > 8<<s.sps.Log2MinLumaCodingBlockSizeMinus3 {
			encoder.encodeDecision(&contexts.split, 0)
		}
		encoder.encodeDecision(&contexts.skip[min(x, 1)+min(y, 1)], 1)
	}
}

// buildFrame returns the NAL unit of the frame at frameIndex after the keyframe (H.265, section 7.3.6).
func (s *h265Skipper) buildFrame(frameIndex uint) []byte {
	var output bytes.Buffer
	w, sps, pps, hasChroma := bits.NewEBSPWriter(&output), s.sps, s.pps, s.sps.ChromaFormatIDC != 0
	writeIf := func(isPresent bool, value uint, bitCount int) {
		if isPresent {
			w.Write(value, bitCount)
		}
	}
	w.Write(0x0201<<1|1, 17) // TRAIL_R and first_slice_segment_in_pic_flag
	w.WriteExpGolomb(uint(pps.PicParameterSetID))
	w.Write(0b010, int(pps.NumExtraSliceHeaderBits)+3) // slice_type P
	writeIf(pps.OutputFlagPresentFlag, 1, 1)
	w.Write(s.firstOrderCount+frameIndex, int(sps.Log2MaxPicOrderCntLsbMinus4+4))
	w.Write(0, 1)                                                               // short_term_ref_pic_set_sps_flag
	writeIf(sps.NumShortTermRefPicSets > 0, 0, 1)                               // inter_ref_pic_set_prediction_flag
	w.Write(0b010_1_1_1, 6)                                                     // The previous picture is the only reference.
	writeIf(sps.LongTermRefPicsPresentFlag && sps.NumLongTermRefPics > 0, 1, 1) // num_long_term_sps
	writeIf(sps.LongTermRefPicsPresentFlag, 1, 1)                               // num_long_term_pics
	writeIf(sps.SpsTemporalMvpEnabledFlag, 0, 1)
	writeIf(sps.SampleAdaptiveOffsetEnabledFlag, 0, 1)
	writeIf(sps.SampleAdaptiveOffsetEnabledFlag && hasChroma, 0, 1)
	w.Write(0b11, 2) // One active reference.
	writeIf(pps.CabacInitPresentFlag, 0, 1)
	writeDefaultWeights(w, pps.WeightedPredFlag, hasChroma)
	w.WriteExpGolomb(4)                              // One merge candidate.
	writeSignedExpGolomb(w, -int(pps.InitQpMinus26)) // slice_qp_delta for a QP of 26
	writeIf(pps.SliceChromaQpOffsetsPresentFlag, 0b11, 2)
	writeIf(pps.RangeExtension != nil && pps.RangeExtension.ChromaQpOffsetListEnabledFlag, 0, 1)
	writeIf(pps.DeblockingFilterOverrideEnabledFlag, 0, 1)
	writeIf(pps.LoopFilterAcrossSlicesEnabledFlag && !pps.DeblockingFilterDisabledFlag, 0, 1)
	if pps.EntropyCodingSyncEnabledFlag {
		const offsetBits = 16
		w.WriteExpGolomb(uint(len(s.substreams) - 1))
		writeIf(len(s.substreams) > 1, offsetBits, 9) // offset_len_minus1
		for _, substream := range s.substreams[:len(s.substreams)-1] {
			w.Write(uint(len(substream)-1), offsetBits)
		}
	}
	writeIf(pps.SliceSegmentHeaderExtensionPresentFlag, 1, 1)
	w.WriteRbspTrailingBits()
	return append(output.Bytes(), slices.Concat(s.substreams...)...)
}
