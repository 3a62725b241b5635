package remux

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// mayBeginOpenGOP reports whether t is H.264 in fMP4, whose first sample counts as a sync sample only if it is an IDR picture.
func mayBeginOpenGOP(t *track) (isH264 bool) {
	if t.stream == nil {
		_, isH264 = t.initTrack.Codec.(*codecs.H264)
	}
	return isH264
}

// convertToIDR makes an IDR picture of the H.264 keyframe in units, which begins an open GOP. Its numbers and its reference
// marking would otherwise depend on the pictures before it. The macroblocks of an intra slice are the same in both kinds.
func convertToIDR(parameterSets, units [][]byte) (converted [][]byte, err error) {
	sets, err := parseH264Parameters(slices.Concat(parameterSets, units))
	for _, unit := range units {
		if err == nil && avc.GetNaluType(unit[0]) == avc.NALU_NON_IDR {
			unit, err = sets.convertSlice(unit)
		}
		converted = append(converted, unit)
	}
	return converted, err
}

// convertSlice rewrites the header of an intra slice (H.264, section 7.3.3).
func (p *h264Parameters) convertSlice(unit []byte) ([]byte, error) {
	const sliceTypeCount = 5
	header, err := avc.ParseSliceHeader(unit, p.sequenceSets, p.pictureSets)
	if err != nil {
		return nil, fmt.Errorf("parse H.264 slice header: %w", err)
	}
	pps := p.pictureSets[header.PicParamID]
	format := h264Skipper{pps: pps}
	if err := format.selectSequenceSet(p.sequenceSets); err != nil || header.SliceType%sliceTypeCount != avc.SLICE_I || header.FieldPicFlag {
		return nil, cmp.Or(err, errors.New("the keyframe must be a frame of intra slices"))
	}
	var output bytes.Buffer
	sps, r, w := format.sps, bits.NewEBSPReader(bytes.NewReader(unit[1:])), bits.NewEBSPWriter(&output)
	copyNumber := func() uint {
		number := r.ReadExpGolomb()
		w.WriteExpGolomb(number)
		return number
	}
	clearBits := func(count uint) {
		r.Read(int(count))
		w.Write(0, int(count))
	}
	w.Write(0x65, 8) // nal_ref_idc 3, nal_unit_type 5
	copyNumber()     // first_mb_in_slice
	copyNumber()     // slice_type
	copyNumber()     // pic_parameter_set_id
	if clearBits(sps.Log2MaxFrameNumMinus4 + 4); !sps.FrameMbsOnlyFlag {
		clearBits(1) // field_pic_flag
	}
	w.WriteExpGolomb(0) // idr_pic_id
	if sps.PicOrderCntType == 0 {
		if clearBits(sps.Log2MaxPicOrderCntLsbMinus4 + 4); pps.BottomFieldPicOrderInFramePresentFlag {
			copyNumber() // delta_pic_order_cnt_bottom
		}
	}
	if isReference := unit[0]&0x60 != 0; isReference && r.ReadFlag() {
		skipMarkingOperations(r)
	}
	w.Write(0, 2) // no_output_of_prior_pics_flag and long_term_reference_flag
	copyNumber()  // slice_qp_delta
	if pps.DeblockingFilterControlPresentFlag && copyNumber() != 1 {
		copyNumber() // slice_alpha_c0_offset_div2
		copyNumber() // slice_beta_offset_div2
	}
	if err := r.AccError(); err != nil {
		return nil, fmt.Errorf("read H.264 slice header: %w", err)
	}
	copySliceData(w, r, pps.EntropyCodingModeFlag)
	return bytes.TrimRight(output.Bytes(), "\x00"), nil
}

// skipMarkingOperations reads the memory_management_control_operation elements of a slice header.
func skipMarkingOperations(r *bits.EBSPReader) {
	argumentCounts := map[uint]int{1: 1, 2: 1, 3: 2, 4: 1, 6: 1}
	for operation := r.ReadExpGolomb(); operation != 0 && r.AccError() == nil; operation = r.ReadExpGolomb() {
		for range argumentCounts[operation] {
			r.ReadExpGolomb()
		}
	}
}

// copySliceData copies the rest of r, which has its own stop bit. CABAC data begins at a byte boundary.
func copySliceData(w *bits.EBSPWriter, r *bits.EBSPReader, isCABAC bool) {
	headCount := 8 - r.NrBitsReadInCurrentByte()
	if head := r.Read(headCount); !isCABAC {
		w.Write(head, headCount)
	}
	for isCABAC && w.NrBitsInBuffer() > 0 {
		w.Write(1, 1)
	}
	for value := r.Read(8); r.AccError() == nil; value = r.Read(8) {
		w.Write(value, 8)
	}
	w.StuffByteWithZeros()
}
