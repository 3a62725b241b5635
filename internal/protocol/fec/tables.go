package fec

// PrepareTables builds the tables that the library's portable kernels otherwise build during
// the first repair. That takes over 100 ms in WebAssembly, and no time with vector kernels.
func PrepareTables() {
	var source, target [symbolAlignment]byte
	field.GalMulSliceXor(2, source[:], target[:])
}
