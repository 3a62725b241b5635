package hlsformat

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

func FuzzParseFileNumber(f *testing.F) {
	f.Add("17.ts")
	f.Add("init-3.mp4")
	f.Fuzz(func(t *testing.T, name string) {
		number, isInit, ok := ParseFileNumber(name)
		if !ok || isInit {
			return
		}
		if reparsed, _, _ := ParseFileNumber(FormatSegmentName(&media.Entry{Sequence: number})); reparsed != number {
			t.Errorf("%q parses to %d, whose name parses to %d", name, number, reparsed)
		}
	})
}
