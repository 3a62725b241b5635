package fec

import (
	"math/bits"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A global repair symbol combines the source symbols of several parts, and so replaces a lost symbol in any of them.
// The global symbols form a block without source symbols, whose index is the layout's block count. See journal/global-repair.md.
const (
	// GlobalCount is the number of global repair symbols of a segment that has any.
	GlobalCount = 64
	// maxGlobalSourceCount leaves one element of GF(2^8) as the index of each global symbol.
	maxGlobalSourceCount = MaxSourceCount + RepairCount - GlobalCount
)

// GetGlobalStartBlock returns the first block that the global symbols cover. They cover all later ones.
// It returns the block count if the segment has none, because they would cover fewer than two parts.
func (l Layout) GetGlobalStartBlock() int {
	if l.blockCount == wire.MaxPartCount {
		for block := range wire.MaxPartCount - 1 {
			if l.GetSegmentSourceCount()-l.GetSourceOffset(block) <= maxGlobalSourceCount {
				return block
			}
		}
	}
	return l.GetBlockCount()
}

// GetGlobalCount returns GlobalCount, or 0 if the segment has no global symbols.
func (l Layout) GetGlobalCount() int {
	if l.GetGlobalStartBlock() == l.GetBlockCount() {
		return 0
	}
	return GlobalCount
}

// GlobalDecoder holds the global symbols of one segment until they complete its Assembler. The zero value holds none.
type GlobalDecoder struct {
	symbols symbolArray
	// heldIndexes has a bit for each symbol that is stored.
	heldIndexes uint64
}

// GetGlobalBufferLength returns the length of the buffer that a GlobalDecoder needs.
func (l Layout) GetGlobalBufferLength() int { return l.GetGlobalCount() * l.GetSymbolSize() }

// NewGlobalDecoder returns a GlobalDecoder that uses buffer, whose length must be at least layout.GetGlobalBufferLength().
func NewGlobalDecoder(layout Layout, buffer []byte) GlobalDecoder {
	return GlobalDecoder{symbols: symbolArray{data: buffer, size: layout.GetSymbolSize()}}
}

// GetBuffer returns the buffer that was passed to NewGlobalDecoder.
func (d *GlobalDecoder) GetBuffer() []byte { return d.symbols.data }

// AddSymbol copies symbol. It returns false for a duplicate, and for a symbol that does not fit the layout.
func (d *GlobalDecoder) AddSymbol(index int, symbol []byte) bool {
	if uint(index) >= GlobalCount || len(symbol) != d.symbols.size || d.heldIndexes&(1<<index) != 0 {
		return false
	}
	copy(d.symbols.getSymbol(index), symbol)
	d.heldIndexes |= 1 << index
	return true
}

// RecoverBlocks completes the covered blocks of assembler and discards the global symbols, if there is one for each source
// symbol that the incomplete blocks lack. It reports whether it did. Every complete part must have been decrypted with key.
func (d *GlobalDecoder) RecoverBlocks(assembler *Assembler, key Key) bool {
	if d.heldIndexes == 0 {
		return false
	}
	var storage [maxGlobalSourceCount]uint8
	erased := assembler.appendGlobalErasures(storage[:0])
	if len(erased) == 0 || len(erased) > bits.OnesCount64(d.heldIndexes) {
		return false
	}
	layout, size := assembler.layout, d.symbols.size
	startBlock := layout.GetGlobalStartBlock()
	startOffset := layout.GetSourceOffset(startBlock)
	symbols := symbolArray{data: assembler.buffer[startOffset*size:], size: size}
	var slots [maxGlobalSourceCount]byte
	for _, position := range erased {
		index := bits.TrailingZeros64(d.heldIndexes)
		copy(symbols.getSymbol(int(position)), d.symbols.getSymbol(index))
		slots[position], d.heldIndexes = byte(maxGlobalSourceCount+index), d.heldIndexes&^(1<<index)
	}
	d.heldIndexes = 0

	// The code covers the ciphertext. A decrypted part may be playing, so it is encrypted again into a copy.
	ciphertext := d.symbols.getSymbol(0)
	for block := startBlock; block < layout.GetBlockCount(); block++ {
		state, offset := assembler.getBlockState(block), layout.GetSourceOffset(block)
		keystream := newKeystream(key, offset*size)
		for index := range layout.GetSourceCount(block) {
			position := offset - startOffset + index
			if source := symbols.getSymbol(position); state[missingOffset] == 0 {
				clear(ciphertext)
				keystream.XORKeyStream(ciphertext, source[:min(size, layout.GetSegmentLength()-(offset+index)*size)])
				subtractSource(symbols, slots[:], erased, position, ciphertext)
			} else if state.hasBit(index) {
				subtractSource(symbols, slots[:], erased, position, source)
			}
		}
		state[missingOffset] = 0
	}
	solveErasures(symbols, slots[:], erased)
	return true
}

// appendGlobalErasures appends the positions, among the covered source symbols, of those that incomplete blocks lack.
func (a *Assembler) appendGlobalErasures(erased []uint8) []uint8 {
	position := uint8(0)
	for block := a.layout.GetGlobalStartBlock(); block < a.layout.GetBlockCount(); block++ {
		state := a.getBlockState(block)
		for index := range a.layout.GetSourceCount(block) {
			if state[missingOffset] > 0 && !state.hasBit(index) {
				erased = append(erased, position)
			}
			position++
		}
	}
	return erased
}
