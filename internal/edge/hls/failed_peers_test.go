package hls

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestFailedEdgesShareOnePollRateAndAreRecheckedBeforeAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const edgeCount, secondCount = 180, 20
		var pollCount atomic.Int64
		var hasRecovered atomic.Bool
		table := peerTable{lifetime: t.Context(), peers: map[wire.EdgeID]*peer{}, fetchStatus: func(context.Context, wire.EdgeID) (Status, error) {
			if pollCount.Add(1); hasRecovered.Load() {
				return Status{}, nil
			}
			return Status{}, syscall.ECONNREFUSED
		}}
		for range secondCount {
			for id := range wire.EdgeID(edgeCount) {
				table.watchPeer(id)
			}
			time.Sleep(time.Second)
		}
		synctest.Wait()
		if maxCount := int64(edgeCount + secondCount*time.Second/recheckInterval); pollCount.Load() > maxCount {
			t.Errorf("%d polls in %d s, expected at most %d", pollCount.Load(), secondCount, maxCount)
		}
		hasRecovered.Store(true)
		time.Sleep(failureLifetime)
		for id := range wire.EdgeID(edgeCount) {
			if status := table.waitForCurrentStatus(t.Context(), id); status.Reason != wire.ReasonJoin {
				t.Fatalf("edge %d has the reason %v, %v after its recovery", id, status.Reason, failureLifetime)
			}
		}
	})
}
