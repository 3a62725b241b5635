package edge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

func TestOverduePollsShareOneRequestAndDoNotCancelIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table statusRequestTable
		requestCount, pollCount := 0, 0
		for status := (hls.Status{}); !status.IsFull && pollCount < 10; pollCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), 750*time.Millisecond)
			status, _ = table.waitForStatus(ctx, "slow", func(ctx context.Context) (hls.Status, error) {
				requestCount++
				err := wait.Sleep(ctx, 2*time.Second)
				return hls.Status{IsFull: err == nil}, err
			})
			cancel()
		}
		if requestCount != 1 || pollCount != 3 {
			t.Errorf("%d polls sent %d requests, expected the third to get the answer to the only one", pollCount, requestCount)
		}
	})
}
