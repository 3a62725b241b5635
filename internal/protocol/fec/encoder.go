package fec

import "sync/atomic"

// Encoded is an encrypted segment and its repair symbols. It is safe for concurrent use.
type Encoded struct {
	layout     Layout
	ciphertext []byte
	// repair holds RepairCount entries per block, each nil until first requested.
	repair []atomic.Pointer[[MaxSymbolSize]byte]
}

// Encode encrypts a copy of segment, which must not be empty.
func Encode(segment []byte, key Key) *Encoded {
	layout := NewLayout(len(segment))
	encoded := &Encoded{
		layout:     layout,
		ciphertext: make([]byte, layout.getPaddedLength()),
		repair:     make([]atomic.Pointer[[MaxSymbolSize]byte], layout.GetBlockCount()*RepairCount),
	}
	applyKeystream(encoded.ciphertext, segment, key)
	return encoded
}

// GetLayout returns the segment's layout.
func (e *Encoded) GetLayout() Layout { return e.layout }

// GetSymbol returns a symbol, which the caller must not modify. index must be
// below the layout's GetTotalCount(block). The first request for a repair symbol
// computes that symbol alone, in a few microseconds.
func (e *Encoded) GetSymbol(block, index int) []byte {
	sourceCount, size := e.layout.GetSourceCount(block), e.layout.GetSymbolSize()
	if index < sourceCount {
		return symbolArray{data: e.ciphertext, size: size}.getSymbol(e.layout.GetSourceOffset(block) + index)
	}
	cached := &e.repair[block*RepairCount:][:RepairCount][index-sourceCount]
	symbol := cached.Load()
	if symbol == nil {
		// Concurrent callers may both compute the symbol; their results are equal.
		symbol = e.computeRepairSymbol(block, index)
		cached.Store(symbol)
	}
	return symbol[:size:size]
}

func (e *Encoded) computeRepairSymbol(block, index int) *[MaxSymbolSize]byte {
	symbol := new([MaxSymbolSize]byte)
	sources := e.layout.getBlock(e.ciphertext, block)
	for position := range e.layout.GetSourceCount(block) {
		field.GalMulSliceXor(getCoefficient(index, position), sources.getSymbol(position), symbol[:sources.size])
	}
	return symbol
}
