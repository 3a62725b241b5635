package fec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestOneGlobalSymbolReplacesEachLostSourceSymbol(t *testing.T) {
	const minLength, maxLength = wire.MaxPartCount * minPartSymbolCount * MaxSymbolSize, 2 * maxGlobalSourceCount * MaxSymbolSize
	rapid.Check(t, func(t *rapid.T) {
		segment := createSegment(rapid.IntRange(minLength, maxLength).Draw(t, "length"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		encoded := Encode(segment, testKey)
		layout := encoded.GetLayout()
		assembler, lostCount := createAssembler(layout), 0
		var incompleteParts []int
		for block := range layout.GetBlockCount() {
			sourceCount, blockLostCount := layout.GetSourceCount(block), 0
			if block >= layout.GetGlobalStartBlock() && random.IntN(3) > 0 {
				blockLostCount = 1 + random.IntN(min(sourceCount, GlobalCount/wire.MaxPartCount))
			}
			for _, index := range random.Perm(sourceCount)[blockLostCount:] {
				assembler.AddSymbol(block, index, encoded.GetSymbol(block, index))
			}
			// The block's own repair occupies the position of a lost symbol, and sometimes completes the block.
			if assembler.AddSymbol(block, sourceCount, encoded.GetSymbol(block, sourceCount)); assembler.IsPartComplete(block) {
				assembler.DecryptPart(block, testKey)
			} else {
				incompleteParts, lostCount = append(incompleteParts, block), lostCount+blockLostCount
			}
		}
		decoder := NewGlobalDecoder(layout, make([]byte, layout.GetGlobalBufferLength()))
		for addedCount, index := range random.Perm(GlobalCount)[:lostCount] {
			symbol := encoded.GetSymbol(layout.GetBlockCount(), index)
			if !decoder.AddSymbol(index, symbol) || decoder.AddSymbol(index, symbol) || decoder.RecoverBlocks(&assembler, testKey) != (addedCount+1 == lostCount) {
				t.Fatalf("wrong result for global symbol %d of %d", addedCount+1, lostCount)
			}
		}
		for _, part := range incompleteParts {
			if !assembler.IsPartComplete(part) {
				t.Fatalf("part %d is incomplete", part)
			}
			assembler.DecryptPart(part, testKey)
		}
		if !bytes.Equal(assembler.GetBuffer()[:len(segment)], segment) {
			t.Fatal("assembled segment differs from the original")
		}
	})
}

func TestGlobalDecoderRejectsSymbolsOutsideLayout(t *testing.T) {
	layout := NewLayout(100_000)
	decoder, size := NewGlobalDecoder(layout, make([]byte, layout.GetGlobalBufferLength())), layout.GetSymbolSize()
	for _, c := range []struct{ index, size int }{{-1, size}, {GlobalCount, size}, {0, size - 1}, {0, size + 1}} {
		if decoder.AddSymbol(c.index, make([]byte, c.size)) {
			t.Errorf("accepted %+v", c)
		}
	}
}
