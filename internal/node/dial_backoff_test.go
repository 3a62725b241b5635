package node

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyARefusalAfterTheGatesWaitLimitsDials(t *testing.T) {
	for refusalDelay, expected := range map[time.Duration][2]int64{0: {600, 600}, maxHandshakeWait: {25, 55}} {
		synctest.Test(t, func(t *testing.T) {
			backoff := dialBackoff{retryTimes: map[string]time.Time{}}
			var dialCount atomic.Int64
			var callers sync.WaitGroup
			for range 600 {
				callers.Go(func() {
					_, _ = backoff.dialPeer("peer", func() (net.Conn, error) {
						dialCount.Add(1)
						time.Sleep(refusalDelay)
						return nil, ErrOverloaded
					})
				})
				time.Sleep(100 * time.Millisecond)
			}
			if callers.Wait(); dialCount.Load() < expected[0] || dialCount.Load() > expected[1] {
				t.Errorf("600 calls in a minute made %d dials that failed after %v, expected the range %v", dialCount.Load(), refusalDelay, expected)
			}
		})
	}
}
