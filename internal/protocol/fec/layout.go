// Package fec turns a segment into encrypted symbols and back. The code is a
// systematic Cauchy Reed-Solomon code: any k distinct symbols of a block with k
// source symbols recover it. journal/erasure-code.md compares the alternatives.
package fec

import "github.com/bolero-sports/spillway/internal/protocol/wire"

const (
	// MaxSymbolSize leaves room for the symbol header in a 1,200-byte datagram.
	MaxSymbolSize = 1152
	// MaxSourceCount is the largest number of source symbols in a block.
	MaxSourceCount = 128
	// RepairCount is the number of repair symbols of every block. With
	// MaxSourceCount it uses all 256 elements of GF(2^8) as indexes.
	RepairCount = 128

	// minSymbolSize keeps a symbol datagram longer than an announcement, which the
	// edge appends to a burst as its last and shorter UDP GSO segment.
	minSymbolSize = 256
	// minPartSymbolCount keeps a segment that takes one burst from being divided, and so repaired, in parts.
	minPartSymbolCount = 8
	// symbolAlignment is the step of the library's vector kernels.
	symbolAlignment = 64
)

// Layout is the division of a segment into parts, blocks and symbols. It depends only
// on the segment length, so the edge and the viewer derive it independently.
// Within a block, source symbols have the lowest indexes and repair symbols follow.
// Each part is the same number of whole blocks, and none is longer than the first.
type Layout struct {
	segmentLength         int32
	symbolSize            int32
	blockCount, partCount int32
	// The first largeBlockCount blocks have smallSourceCount+1 source symbols.
	smallSourceCount int32
	largeBlockCount  int32
}

// NewLayout returns the layout with the fewest symbols, and among those the
// least padding. segmentLength must be from 1 to media.MaxBundleLength.
func NewLayout(segmentLength int) Layout {
	sourceCount := divideRoundingUp(segmentLength, MaxSymbolSize)
	partCount := wire.MaxPartCount
	if sourceCount < partCount*minPartSymbolCount {
		partCount = 1
	}
	blockCount := partCount * divideRoundingUp(sourceCount, partCount*MaxSourceCount)
	return Layout{
		segmentLength:    int32(segmentLength),
		symbolSize:       int32(max(minSymbolSize, divideRoundingUp(segmentLength, sourceCount*symbolAlignment)*symbolAlignment)),
		blockCount:       int32(blockCount),
		partCount:        int32(partCount),
		smallSourceCount: int32(sourceCount / blockCount),
		largeBlockCount:  int32(sourceCount % blockCount),
	}
}

// GetSegmentLength returns the length that was passed to NewLayout.
func (l Layout) GetSegmentLength() int { return int(l.segmentLength) }

// GetSymbolSize returns the length in bytes of every symbol.
func (l Layout) GetSymbolSize() int { return int(l.symbolSize) }

// GetBlockCount returns the number of blocks.
func (l Layout) GetBlockCount() int { return int(l.blockCount) }

// GetPartCount returns the number of parts.
func (l Layout) GetPartCount() int { return int(l.partCount) }

// GetPartBlock returns the first block of part. For the part count it returns the block count.
func (l Layout) GetPartBlock(part int) int { return part * int(l.blockCount/l.partCount) }

// GetPartOffset returns the offset in bytes at which part begins. For the part count it returns the segment length.
func (l Layout) GetPartOffset(part int) int {
	return min(l.GetSourceOffset(l.GetPartBlock(part))*l.GetSymbolSize(), l.GetSegmentLength())
}

// GetSourceCount returns the number of source symbols in block. The block of the global symbols has none.
func (l Layout) GetSourceCount(block int) int {
	switch {
	case block < int(l.largeBlockCount):
		return int(l.smallSourceCount) + 1
	case block < int(l.blockCount):
		return int(l.smallSourceCount)
	default:
		return 0
	}
}

// GetTotalCount returns the number of source and repair symbols in block, at most 256.
func (l Layout) GetTotalCount(block int) int {
	if block == l.GetBlockCount() {
		return l.GetGlobalCount()
	}
	return l.GetSourceCount(block) + RepairCount
}

// getSegmentRepairCount returns the number of repair symbols in all blocks, with the global ones.
func (l Layout) getSegmentRepairCount() int {
	return l.GetBlockCount()*RepairCount + l.GetGlobalCount()
}

// GetSegmentSourceCount returns the number of source symbols in all blocks.
func (l Layout) GetSegmentSourceCount() int { return l.GetSourceOffset(l.GetBlockCount()) }

// GetSourceOffset returns the number of source symbols in the blocks before block.
func (l Layout) GetSourceOffset(block int) int {
	return block*int(l.smallSourceCount) + min(block, int(l.largeBlockCount))
}

// getPaddedLength returns the length of all source symbols.
func (l Layout) getPaddedLength() int { return l.GetSegmentSourceCount() * l.GetSymbolSize() }

// getBlock returns the source symbols of block within the padded segment.
func (l Layout) getBlock(padded []byte, block int) symbolArray {
	size := l.GetSymbolSize()
	start := l.GetSourceOffset(block) * size
	return symbolArray{data: padded[start : start+l.GetSourceCount(block)*size], size: size}
}

// symbolArray is a sequence of equal-sized symbols in one buffer.
type symbolArray struct {
	data []byte
	size int
}

func (a symbolArray) getSymbol(index int) []byte {
	end := (index + 1) * a.size
	return a.data[end-a.size : end : end]
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
