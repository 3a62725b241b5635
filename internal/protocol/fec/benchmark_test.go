package fec

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
)

const blockLength = MaxSourceCount * MaxSymbolSize

var erasureCounts = []int{1, 7, 16, 64}

// createLibraryCodecs returns the library's complete codecs, which are the
// baselines of journal/erasure-code.md.
func createLibraryCodecs(b *testing.B) map[string]reedsolomon.Encoder {
	codecs := map[string]reedsolomon.Encoder{}
	for name, option := range map[string]reedsolomon.Option{
		"leopard": reedsolomon.WithLeopardGF(true),
		"matrix":  reedsolomon.WithCauchyMatrix(),
	} {
		codec, err := reedsolomon.New(MaxSourceCount, RepairCount, option,
			reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			b.Fatal(err)
		}
		codecs[name] = codec
	}
	return codecs
}

func createShards() [][]byte {
	symbols := symbolArray{data: createSegment(2 * blockLength), size: MaxSymbolSize}
	shards := make([][]byte, MaxSourceCount+RepairCount)
	for index := range shards {
		shards[index] = symbols.getSymbol(index)
	}
	return shards
}

// BenchmarkFirstRepairSymbol measures the delay until a block's first repair symbol exists.
func BenchmarkFirstRepairSymbol(b *testing.B) {
	b.Run("spillway", func(b *testing.B) {
		encoded := Encode(createSegment(blockLength), testKey)
		for b.Loop() {
			encoded.repair[0].Store(nil)
			encoded.GetSymbol(0, MaxSourceCount)
		}
	})
	for name, codec := range createLibraryCodecs(b) {
		b.Run(name, func(b *testing.B) {
			shards := createShards()
			for b.Loop() {
				if err := codec.Encode(shards); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkDecodeBlock(b *testing.B) {
	for _, erasureCount := range erasureCounts {
		erased := rand.New(rand.NewPCG(1, 1)).Perm(MaxSourceCount)[:erasureCount]
		b.Run(fmt.Sprintf("erasures=%d/spillway", erasureCount), func(b *testing.B) {
			symbols, slots := symbolArray{data: createSegment(blockLength), size: MaxSymbolSize}, make([]byte, MaxSourceCount)
			for position := range slots {
				slots[position] = byte(position)
			}
			for repairOffset, position := range erased {
				slots[position] = byte(MaxSourceCount + repairOffset)
			}
			for b.Loop() {
				recoverBlock(symbols, slots)
			}
		})
		for name, codec := range createLibraryCodecs(b) {
			b.Run(fmt.Sprintf("erasures=%d/%s", erasureCount, name), func(b *testing.B) {
				shards := createShards()
				clear(shards[MaxSourceCount+erasureCount:])
				for b.Loop() {
					for _, position := range erased {
						shards[position] = shards[position][:0]
					}
					if err := codec.ReconstructData(shards); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func BenchmarkGetSymbol(b *testing.B) {
	encoded := Encode(createSegment(2_000_000), testKey)
	for index := 0; b.Loop(); index++ {
		encoded.GetSymbol(index%8, index%MaxSourceCount)
	}
}
