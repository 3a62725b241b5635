package disk

import (
	"bytes"
	"testing"
)

func FuzzFrame(f *testing.F) {
	f.Add([]byte("payload"), uint(3))
	f.Add([]byte{}, uint(0))
	f.Fuzz(func(t *testing.T, payload []byte, bitIndex uint) {
		frame := AppendFrame(nil, payload)
		if actual, rest, isIntact := CutFrame(append(frame, "rest"...)); !isIntact || !bytes.Equal(actual, payload) || string(rest) != "rest" {
			t.Fatalf("expected %q and the rest, got %q and %q", payload, actual, rest)
		}
		if _, _, isIntact := CutFrame(frame[:len(frame)-1]); isIntact {
			t.Error("expected a truncated frame to be damaged")
		}
		frame[bitIndex/8%uint(len(frame))] ^= 1 << (bitIndex % 8)
		if _, _, isIntact := CutFrame(frame); isIntact {
			t.Errorf("expected a frame with bit %d inverted to be damaged", bitIndex)
		}
	})
}

// A file system can extend a file with zeros before a power loss.
func TestZerosAreNotAFrame(t *testing.T) {
	if _, _, isIntact := CutFrame(make([]byte, 4096)); isIntact {
		t.Error("expected zeros to be damaged")
	}
}
