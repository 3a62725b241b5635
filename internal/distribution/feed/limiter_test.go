package feed

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplayLimiterServesShortTransfersFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := NewReplayLimiter(8), time.Now()
		limiter.SetSlotCount(1)
		// Each transfer takes its length in milliseconds. A refusal is -1.
		lengths, expected := []int{600, 700, 500, 200, 100}, []time.Duration{0, -1, 800 * time.Millisecond, 600 * time.Millisecond, 0}
		delays := make([]time.Duration, len(lengths))
		var group sync.WaitGroup
		for index, length := range lengths {
			group.Go(func() {
				if delays[index] = -1; limiter.AcquireSlot(t.Context(), length) == nil {
					delays[index] = time.Since(startTime)
					time.Sleep(time.Duration(length) * time.Millisecond)
					limiter.ReleaseSlot(length)
				}
			})
			synctest.Wait()
		}
		if group.Wait(); !slices.Equal(delays, expected) {
			t.Errorf("the transfers of %v started after %v, expected %v", lengths, delays, expected)
		}
	})
}
