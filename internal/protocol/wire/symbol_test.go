package wire

import (
	"bytes"
	"math"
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
		var written, read, expected Arrival
		for range 50 {
			expected.Time += time.Duration(rapid.Int64Range(0, int64(time.Minute)).Draw(t, "delay"))
			expected.Position += SymbolPosition(rapid.Int16().Draw(t, "step"))
			expected.Tag = SegmentTag(rapid.SampledFrom([]uint32{0, 0, 0, math.MaxUint32}).Draw(t, "tag"))
			log = AppendArrival(log[:0], &written, expected)
			rest := read.ReadNext(log)
			if lateness := expected.Time - read.Time; read.Tag != expected.Tag || read.Position != expected.Position ||
				lateness < 0 || lateness >= ArrivalUnit || len(rest) > 0 || len(log) > MaxArrivalLength {
				t.Fatalf("read %+v from %x, expected %+v", read, log, expected)
			}
		}
	})
}
