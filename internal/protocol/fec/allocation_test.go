// The race detector moves the decoder's matrix to the heap.
//go:build !race

package fec

import "testing"

func TestAssemblyDoesNotAllocate(t *testing.T) {
	encoded := Encode(createSegment(100_000), testKey)
	layout := encoded.GetLayout()
	buffer := make([]byte, layout.GetBufferLength())
	allocationCount := testing.AllocsPerRun(10, func() {
		assembler := NewAssembler(layout, buffer)
		for index := 5; !assembler.IsPartComplete(0); index++ {
			assembler.AddSymbol(0, index, encoded.GetSymbol(0, index))
		}
	})
	if allocationCount != 0 {
		t.Errorf("assembly made %v allocations, expected 0", allocationCount)
	}
}
