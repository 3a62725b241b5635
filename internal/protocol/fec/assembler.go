package fec

// blockState is a view of one block's bookkeeping: a bit for each of the 256
// indexes that is stored, a bit for each position that is filled, and the number
// of symbols still missing.
type blockState []byte

const (
	filledBitOffset = MaxSourceCount + RepairCount
	missingOffset   = (filledBitOffset + MaxSourceCount) / 8
	blockStateSize  = missingOffset + 1
)

func (s blockState) hasBit(bit int) bool { return s[bit/8]&(1<<(bit%8)) != 0 }
func (s blockState) setBit(bit int)      { s[bit/8] |= 1 << (bit % 8) }

// claimPosition marks the lowest empty position as filled and returns it. Source
// symbols are sent in order, so the lowest is the most likely to be lost.
func (s blockState) claimPosition() int {
	position := 0
	for s.hasBit(filledBitOffset + position) {
		position++
	}
	s.setBit(filledBitOffset + position)
	return position
}

// GetBufferLength returns the length of the buffer that an Assembler needs: the
// padded segment and about 0.1% for bookkeeping.
func (l Layout) GetBufferLength() int {
	return l.getPaddedLength() + l.GetSegmentSourceCount() + l.GetBlockCount()*blockStateSize
}

// Assembler rebuilds one segment from symbols in any order. It keeps all its
// state in the caller's buffer, where a repair symbol occupies the position of a
// missing source symbol until the block is decoded. The zero value accepts no symbol.
type Assembler struct {
	layout Layout
	buffer []byte
}

// NewAssembler returns an Assembler that uses buffer, whose length must be at
// least layout.GetBufferLength() and whose contents are arbitrary.
func NewAssembler(layout Layout, buffer []byte) Assembler {
	assembler := Assembler{layout: layout, buffer: buffer}
	for part := range layout.GetPartCount() {
		assembler.ResetPart(part)
	}
	return assembler
}

// ResetPart discards the symbols of part.
func (a *Assembler) ResetPart(part int) {
	for block := a.layout.GetPartBlock(part); block < a.layout.GetPartBlock(part+1); block++ {
		state := a.getBlockState(block)
		clear(state)
		state[missingOffset] = byte(a.layout.GetSourceCount(block))
	}
}

// GetLayout returns the layout that was passed to NewAssembler.
func (a *Assembler) GetLayout() Layout { return a.layout }

// GetBuffer returns the buffer that was passed to NewAssembler.
func (a *Assembler) GetBuffer() []byte { return a.buffer }

// GetMissingCount returns how many more distinct symbols block needs.
func (a *Assembler) GetMissingCount(block int) int { return int(a.getBlockState(block)[missingOffset]) }

// IsPartComplete reports whether every block of part is decoded.
func (a *Assembler) IsPartComplete(part int) bool {
	for block := a.layout.GetPartBlock(part); block < a.layout.GetPartBlock(part+1); block++ {
		if a.GetMissingCount(block) > 0 {
			return false
		}
	}
	return true
}

// AddSymbol copies symbol, and decodes its block if that completes it. It returns
// false for a duplicate, a symbol of a complete block, and one that does not fit the layout.
func (a *Assembler) AddSymbol(block, index int, symbol []byte) bool {
	if uint(block) >= uint(a.layout.blockCount) || uint(index) >= uint(a.layout.GetTotalCount(block)) ||
		len(symbol) != a.layout.GetSymbolSize() {
		return false
	}
	state := a.getBlockState(block)
	if state[missingOffset] == 0 || state.hasBit(index) {
		return false
	}
	symbols, slots := a.layout.getBlock(a.buffer, block), a.getSlots(block)
	position := index
	switch {
	case index >= len(slots):
		position = state.claimPosition()
	case state.hasBit(filledBitOffset + index):
		// A reordered source symbol displaces the repair symbol at its position.
		destination := state.claimPosition()
		copy(symbols.getSymbol(destination), symbols.getSymbol(index))
		slots[destination] = slots[index]
	default:
		state.setBit(filledBitOffset + index)
	}
	copy(symbols.getSymbol(position), symbol)
	slots[position] = byte(index)
	state.setBit(index)
	state[missingOffset]--
	if state[missingOffset] == 0 {
		recoverBlock(symbols, slots)
	}
	return true
}

// DecryptPart decrypts a complete part in place, at its offset in the buffer, and returns it. It must be called only once per part.
func (a *Assembler) DecryptPart(part int, key Key) []byte {
	offset := a.layout.GetPartOffset(part)
	data := a.buffer[offset:a.layout.GetPartOffset(part+1)]
	newKeystream(key, offset).XORKeyStream(data, data)
	return data
}

// getSlots returns, for each filled position of block, the index of its symbol.
func (a *Assembler) getSlots(block int) []byte {
	return a.buffer[a.layout.getPaddedLength()+a.layout.GetSourceOffset(block):][:a.layout.GetSourceCount(block)]
}

func (a *Assembler) getBlockState(block int) blockState {
	return a.buffer[a.layout.getPaddedLength()+a.layout.GetSegmentSourceCount()+block*blockStateSize:][:blockStateSize]
}
