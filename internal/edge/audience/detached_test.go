package audience

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestDetachedPlayerCountsAsOneFrozenViewerAtAnyRetryRate(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second} {
		var collector Collector
		const duration = 12 * time.Second
		for now := time.Duration(0); now < duration; now += interval {
			for session := range wire.SessionID(7) {
				collector.CountDetachedPlayer(now, &auth.Ticket{Session: session, Channel: "final"})
			}
		}
		summary := qoe.SumGroups(collector.ListRecent(duration))
		if viewerCount, frozenCount := summary.EstimateAudience(); viewerCount != 7 || frozenCount != 7 {
			t.Errorf("with a retry every %v, expected 7 of 7 viewers to be frozen, got %d of %d", interval, frozenCount, viewerCount)
		}
	}
}
