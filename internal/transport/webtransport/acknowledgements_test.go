package webtransport

import (
	"hash/maphash"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestFilterPassesSetupFeedbackAndRegularAcknowledgements(t *testing.T) {
	// QUIC adds at least a flag byte, the connection ID, a packet number, a frame type, a stream ID and the tag.
	const minOverhead = 1 + 4 + 1 + 1 + 1 + 16
	sealer := wire.NewSealer([16]byte{}, 0)
	feedbackLength := minOverhead + len(sealer.Seal(nil, 0, &wire.Feedback{}))
	filter, now := acknowledgementFilter{seed: maphash.MakeSeed()}, time.Now()
	countPassed := func(from string, length, count int) (passedCount int) {
		for range count {
			if now = now.Add(time.Millisecond); !filter.shouldDrop(now, netip.MustParseAddrPort(from), length) {
				passedCount++
			}
		}
		return passedCount
	}
	for _, step := range []struct {
		from                    string
		length, count, expected int
	}{
		{"192.0.2.1:1", 40, setupPacketCount, setupPacketCount},
		{"192.0.2.1:1", 40, 1000, int(time.Second / acknowledgementInterval)},
		{"192.0.2.1:1", feedbackLength, 100, 100},
		{"192.0.2.1:2", 40, setupPacketCount, setupPacketCount},
	} {
		if actual := countPassed(step.from, step.length, step.count); actual != step.expected {
			t.Errorf("%+v: %d packets passed", step, actual)
		}
	}
}
