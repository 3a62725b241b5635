package fec

import "github.com/klauspost/reedsolomon"

// field provides the library's vectorized GF(2^8) kernels.
var field reedsolomon.LowLevel

// getCoefficient returns the weight of a source symbol in a repair symbol. The
// weights form a Cauchy matrix, of which every square submatrix is invertible.
func getCoefficient(repairIndex, sourceIndex int) byte {
	return reedsolomon.Inv(byte(repairIndex ^ sourceIndex))
}

// recoverBlock decodes one block in place. slots[i] is the index of the symbol
// that position i of symbols holds: i itself, or a repair index.
//
// With e erasures among k symbols it costs e*k symbol multiplications, where
// inverting the whole generator matrix would add k^3 field operations.
func recoverBlock(symbols symbolArray, slots []byte) {
	var storage [MaxSourceCount]uint8
	erased := storage[:0]
	for position, index := range slots {
		if int(index) != position {
			erased = append(erased, uint8(position))
		}
	}
	if len(erased) == 0 {
		return
	}
	for position, index := range slots {
		if int(index) == position {
			subtractSource(symbols, slots, erased, position, symbols.getSymbol(position))
		}
	}
	solveErasures(symbols, slots, erased)
}

// subtractSource removes the source symbol of position from the repair symbols at the erased positions.
func subtractSource(symbols symbolArray, slots, erased []byte, position int, source []byte) {
	for _, target := range erased {
		field.GalMulSliceXor(getCoefficient(int(slots[target]), position), source, symbols.getSymbol(int(target)))
	}
}

// solveErasures runs Gauss-Jordan elimination on the repair symbols at the
// erased positions, from which the received source symbols have been subtracted.
// No pivot is zero, because every leading minor of a Cauchy matrix is non-zero.
func solveErasures(symbols symbolArray, slots, erased []byte) {
	var storage [MaxSourceCount * MaxSourceCount]byte
	matrix := symbolArray{data: storage[:], size: len(erased)}
	for row, position := range erased {
		for column, unknown := range erased {
			matrix.getSymbol(row)[column] = getCoefficient(int(slots[position]), int(unknown))
		}
	}
	for pivot, position := range erased {
		pivotRow, pivotSymbol := matrix.getSymbol(pivot), symbols.getSymbol(int(position))
		inverse := reedsolomon.Inv(pivotRow[pivot])
		field.GalMulSlice(inverse, pivotRow, pivotRow)
		field.GalMulSlice(inverse, pivotSymbol, pivotSymbol)
		for row, other := range erased {
			if factor := matrix.getSymbol(row)[pivot]; row != pivot {
				field.GalMulSliceXor(factor, pivotRow, matrix.getSymbol(row))
				field.GalMulSliceXor(factor, pivotSymbol, symbols.getSymbol(int(other)))
			}
		}
	}
}
