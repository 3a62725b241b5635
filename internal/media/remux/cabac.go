package remux

import "github.com/Eyevinn/mp4ff/bits"

// These are rangeTabLPS and transIdxLPS of H.264, tables 9-44 and 9-45. H.265 has the same.
var (
	improbableRanges = [...][4]uint8{
		{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195}, {111, 135, 160, 185}, {105, 128, 152, 175},
		{100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150}, {85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122},
		{69, 85, 100, 116}, {66, 80, 95, 110}, {62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89}, {51, 62, 73, 85},
		{48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72}, {41, 50, 59, 69}, {39, 48, 56, 65}, {37, 45, 54, 62}, {35, 43, 51, 59},
		{33, 41, 48, 56}, {32, 39, 46, 53}, {30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45}, {26, 31, 37, 43}, {24, 30, 35, 41},
		{23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33}, {19, 23, 27, 31}, {18, 22, 26, 30}, {17, 21, 25, 28},
		{16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24}, {14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20},
		{11, 14, 16, 19}, {11, 13, 15, 18}, {10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14},
		{8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
	}
	improbableTransitions = [len(improbableRanges)]uint8{
		0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
		24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38,
	}
)

// cabacContext holds pStateIdx and valMPS.
type cabacContext struct{ state, probableBit uint8 }

// cabacEncoder is the arithmetic encoder of H.264, section 9.3.4.
type cabacEncoder struct {
	writer           *bits.EBSPWriter
	low, width       uint
	outstandingCount int
	isFirstBit       bool
}

func newCABACEncoder(writer *bits.EBSPWriter) *cabacEncoder {
	return &cabacEncoder{writer: writer, width: 510, isFirstBit: true}
}

func (e *cabacEncoder) encodeDecision(context *cabacContext, bit uint8) {
	improbableWidth := uint(improbableRanges[context.state][e.width>>6&3])
	if bit == context.probableBit {
		context.state = min(context.state+1, uint8(len(improbableRanges)-1))
		e.renormalizeRange(e.width - improbableWidth)
		return
	}
	if context.state == 0 {
		context.probableBit = bit
	}
	context.state, e.low = improbableTransitions[context.state], e.low+e.width-improbableWidth
	e.renormalizeRange(improbableWidth)
}

// encodeTermination flushes the encoder if isEnd. The caller then writes the stop bit.
func (e *cabacEncoder) encodeTermination(isEnd bool) {
	if !isEnd {
		e.renormalizeRange(e.width - 2)
		return
	}
	e.low += e.width - 2
	e.renormalizeRange(2)
	e.writeBit(e.low >> 9 & 1)
	e.writer.Write(e.low>>8&1, 1)
}

func (e *cabacEncoder) renormalizeRange(width uint) {
	for e.width = width; e.width < 256; e.low, e.width = e.low<<1, e.width<<1 {
		if e.low < 256 || e.low >= 512 {
			e.writeBit(e.low >> 9)
			e.low &= 511
		} else {
			e.low -= 256
			e.outstandingCount++
		}
	}
}

func (e *cabacEncoder) writeBit(bit uint) {
	if !e.isFirstBit {
		e.writer.Write(bit, 1)
	}
	for e.isFirstBit = false; e.outstandingCount > 0; e.outstandingCount-- {
		e.writer.Write(1-bit, 1)
	}
}
