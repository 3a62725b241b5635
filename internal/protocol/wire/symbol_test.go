package wire

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestSymbolIsVerifiedInBothForms(t *testing.T) {
	authenticator, other := NewSymbolAuthenticator([16]byte{1}), NewSymbolAuthenticator([16]byte{2})
	datagram := bytes.Repeat([]byte{9}, SymbolOverhead+256)
	authenticator.Seal(datagram, 113, 255)
	var symbol Symbol
	for _, form := range [][]byte{datagram, append(Header{Type: TypeAddressedSymbol, Session: 42}.Append(nil), datagram...)} {
		if err := symbol.Parse(form); err != nil || !authenticator.Verify(&symbol) || other.Verify(&symbol) ||
			symbol.Tag != authenticator.GetTag() || symbol.Block != 113 || symbol.Index != 255 || !bytes.Equal(symbol.Payload, bytes.Repeat([]byte{9}, 256)) {
			t.Errorf("got %+v and error %v, expected symbol 255 of block 113 that only its own key verifies", symbol, err)
		}
	}
	for index := range datagram {
		changed := bytes.Clone(datagram)
		changed[index] ^= 1
		for _, forged := range [][]byte{changed, datagram[:index]} {
			if symbol.Parse(forged) == nil && authenticator.Verify(&symbol) {
				t.Errorf("a symbol that was changed or truncated at byte %d passed", index)
			}
		}
	}
}

func TestArrivalLogRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log []byte
		var written, read, next Arrival
		expected := make([]Arrival, 50)
		for index := range expected {
			maxDelay := rapid.SampledFrom([]time.Duration{10 * ArrivalUnit, 200 * ArrivalUnit, time.Minute}).Draw(t, "maxDelay")
			next.Time += maxDelay - time.Duration(rapid.Int64Range(0, int64(maxDelay)).Draw(t, "delay"))
			next.Position += SymbolPosition(rapid.Int16().Draw(t, "step"))
			next.Tag = SegmentTag(rapid.SampledFrom([]uint32{0, 0, 0, math.MaxUint32}).Draw(t, "tag"))
			entry := AppendArrival(nil, &written, next)
			if len(entry) > MaxArrivalLength {
				t.Fatalf("entry %x is longer than %d bytes", entry, MaxArrivalLength)
			}
			log, expected[index] = append(log, entry...), next
		}
		for batch := range slices.Chunk(expected, 7) {
			var entries [7]Arrival
			var count int
			if count, log = read.ReadEntries(log, entries[:]); count != len(batch) {
				t.Fatalf("read %d entries, expected %d", count, len(batch))
			}
			for index, arrival := range batch {
				actual := entries[index]
				if lateness := arrival.Time - actual.Time; actual.Tag != arrival.Tag || actual.Position != arrival.Position || lateness < 0 || lateness >= ArrivalUnit {
					t.Fatalf("read %+v, expected %+v", actual, arrival)
				}
			}
		}
	})
}
