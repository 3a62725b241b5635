package fec

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/media"
)

var testKey = Key{1, 2, 3}

func createSegment(length int) []byte {
	segment := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(segment)
	return segment
}

// createAssembler uses a dirty buffer, as a pool would supply.
func createAssembler(layout Layout) Assembler {
	return NewAssembler(layout, bytes.Repeat([]byte{0xa5}, layout.GetBufferLength()))
}

// decryptSegment returns the complete parts, which it decrypts last first.
func decryptSegment(assembler *Assembler) (segment []byte) {
	for part := assembler.GetLayout().GetPartCount() - 1; part >= 0 && assembler.IsPartComplete(part); part-- {
		segment = slices.Concat(assembler.DecryptPart(part, testKey), segment)
	}
	return segment
}

func TestFirstPartHasAtLeastAQuarterAndNoPartIsEmpty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(1, media.MaxBundleLength).Draw(t, "length")
		layout := NewLayout(length)
		for part := range layout.GetPartCount() {
			if 4*layout.GetPartOffset(1) < length || layout.GetPartOffset(part) >= layout.GetPartOffset(part+1) {
				t.Fatalf("part %d of %+v has bytes %d to %d", part, layout, layout.GetPartOffset(part), layout.GetPartOffset(part+1))
			}
		}
	})
}

func TestLayoutCoversSegmentWithinLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(1, media.MaxBundleLength).Draw(t, "length")
		layout := NewLayout(length)
		size, sourceCount := layout.GetSymbolSize(), 0
		for block := range layout.GetBlockCount() {
			count := layout.GetSourceCount(block)
			if count < max(1, layout.GetSourceCount(0)-1) || count > MaxSourceCount || layout.GetSourceOffset(block) != sourceCount {
				t.Fatalf("block %d of %+v has %d source symbols", block, layout, count)
			}
			sourceCount += count
		}
		if size > MaxSymbolSize || size%symbolAlignment != 0 || sourceCount != layout.GetSegmentSourceCount() {
			t.Fatalf("invalid layout %+v", layout)
		}
		if sourceCount*size < length || size > minSymbolSize && sourceCount*(size-symbolAlignment) >= length ||
			(sourceCount-1)*MaxSymbolSize >= length {
			t.Fatalf("%d symbols of %d bytes are not the tightest cover of %d bytes", sourceCount, size, length)
		}
	})
}

func TestAnySourceCountSymbolsRecoverBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		segment := createSegment(rapid.IntRange(1, 400_000).Draw(t, "length"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		repairCount := rapid.IntRange(0, RepairCount).Draw(t, "repairCount")
		encoded := Encode(segment, testKey)
		layout := encoded.GetLayout()
		assembler := createAssembler(layout)
		for _, block := range random.Perm(layout.GetBlockCount()) {
			sourceCount := layout.GetSourceCount(block)
			for addedCount, index := range random.Perm(sourceCount + repairCount) {
				if missing, expected := assembler.GetMissingCount(block), max(0, sourceCount-addedCount); missing != expected {
					t.Fatalf("block %d is missing %d symbols, expected %d", block, missing, expected)
				}
				symbol := encoded.GetSymbol(block, index)
				if assembler.AddSymbol(block, index, symbol) != (addedCount < sourceCount) || assembler.AddSymbol(block, index, symbol) {
					t.Fatalf("wrong result for symbol %d of block %d after %d symbols", index, block, addedCount)
				}
			}
		}
		if !bytes.Equal(decryptSegment(&assembler), segment) {
			t.Fatal("assembled segment differs from the original")
		}
	})
}

func TestRepairSymbolsAloneRecoverSegment(t *testing.T) {
	for _, length := range []int{1, 100, MaxSourceCount * MaxSymbolSize, 1_000_000} {
		segment := createSegment(length)
		encoded := Encode(segment, testKey)
		layout := encoded.GetLayout()
		var group sync.WaitGroup
		for range 2 { // Both assemblers race to compute the same repair symbols.
			group.Go(func() {
				assembler := createAssembler(layout)
				for block := range layout.GetBlockCount() {
					for index := layout.GetTotalCount(block) - 1; index >= layout.GetSourceCount(block); index-- {
						assembler.AddSymbol(block, index, encoded.GetSymbol(block, index))
					}
				}
				if !bytes.Equal(decryptSegment(&assembler), segment) {
					t.Errorf("segment of %d bytes was not recovered", length)
				}
			})
		}
		group.Wait()
	}
}

func TestSymbolsAreEncrypted(t *testing.T) {
	segment := createSegment(MaxSymbolSize)
	symbol := Encode(segment, testKey).GetSymbol(0, 0)
	if bytes.Equal(symbol, segment) || bytes.Equal(symbol, Encode(segment, Key{9}).GetSymbol(0, 0)) {
		t.Error("source symbol does not depend on the key")
	}
}

func TestAssemblerRejectsSymbolsOutsideLayout(t *testing.T) {
	layout := NewLayout(10_000)
	assembler := createAssembler(layout)
	size := layout.GetSymbolSize()
	for _, c := range []struct{ block, index, size int }{
		{-1, 0, size}, {layout.GetBlockCount(), 0, size}, {0, -1, size}, {0, layout.GetTotalCount(0), size}, {0, 0, size - 1}, {0, 0, size + 1},
	} {
		if assembler.AddSymbol(c.block, c.index, make([]byte, c.size)) {
			t.Errorf("accepted %+v", c)
		}
	}
	if new(Assembler).AddSymbol(0, 0, nil) {
		t.Error("the zero Assembler accepted a symbol")
	}
}
