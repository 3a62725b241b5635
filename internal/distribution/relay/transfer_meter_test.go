package relay

import (
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

var lowestReplay = feed.SegmentRequest{Priority: Replay, Length: 10_000}

// newIdleEdge returns a Relay with two upstreams that is not running, so the test alone feeds its meters.
func newIdleEdge() *Relay {
	return New(Options{
		Upstreams: []Upstream{{Name: "shield-0", Tier: TierNear}, {Name: "shield-1", Tier: TierNear}}, Cache: config.NewDefault().Edge.Cache,
		HTTPClient: new(http.Client), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
}

// meterReplay passes a complete transfer of duration from the upstream with upstreamIndex to r.
func meterReplay(r *Relay, upstreamIndex int, duration time.Duration) {
	meter := r.startTransferMeter(r.getUpstreams()[upstreamIndex], lowestReplay)
	defer meter.stopMeter()
	meter.recordProgress(feed.Progress{})
	time.Sleep(duration)
	meter.recordProgress(feed.Progress{Prefix: make([]byte, lowestReplay.Length)})
}

func TestQueueOfTheLowestRenditionIsSlowOnlyOnAFullLink(t *testing.T) {
	for _, test := range []struct {
		name                        string
		transferDuration            time.Duration
		waiterCount                 int
		isUpstreamWaiting, expected bool
	}{
		{"a full link", 300 * time.Millisecond, 2, false, true},
		{"slots that round trips bound", time.Millisecond, 2, false, false},
		{"a single waiter", 300 * time.Millisecond, 1, false, false},
		{"a queue at the shield", 300 * time.Millisecond, 2, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newIdleEdge()
			meterReplay(r, 0, test.transferDuration)
			for range r.replayLimit.GetCount() {
				if err := r.acquireReplaySlot(lowestReplay, r.getUpstreams()); err != nil {
					t.Fatal(err)
				}
				r.startTransferMeter(r.getUpstreams()[0], lowestReplay).recordProgress(feed.Progress{IsWaiting: test.isUpstreamWaiting})
			}
			for range test.waiterCount {
				go func() { _ = r.acquireReplaySlot(lowestReplay, r.getUpstreams()) }()
			}
			time.Sleep(1100 * time.Millisecond)
			hasSlowTransfer := loadreport.FindLongestTransfer(r.ListTransfers(time.Now()), "", loadreport.Interval) >= slowTransferTime
			if isSlow := r.HasSlowFetches(time.Now()); isSlow != test.expected || hasSlowTransfer != test.expected {
				t.Errorf("%s: HasSlowFetches is %t and hasSlowTransfer is %t, expected %t", test.name, isSlow, hasSlowTransfer, test.expected)
			}
		})
	}
}

func TestOneSlowShieldDoesNotLimitTheReplaysFromTheOthers(t *testing.T) {
	for slowIndex, expectedCount := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			r := newIdleEdge()
			meterReplay(r, 0, time.Millisecond)
			if meterReplay(r, slowIndex, 800*time.Millisecond); r.replayLimit.GetCount() != expectedCount {
				t.Errorf("after a slow transfer from upstream %d the limit is %d, expected %d", slowIndex, r.replayLimit.GetCount(), expectedCount)
			}
		})
	}
}
