package feed

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// limiterQueueFactor is the number of waiters per slot, and limiterTimeout
	// their longest wait. Together they absorb the burst of one segment interval.
	limiterQueueFactor = 16
	limiterTimeout     = time.Second
	// A transfer that is minLengthRatio times shorter than all running ones may exceed a lowered slot count. It delays them little, and they would delay it much.
	minLengthRatio = 4
)

// ReplayLimiter bounds concurrent replay transfers, and so their share of a link. The shortest waiting transfer
// gets the next slot, so a viewer that has stepped down to a low rendition is served before those that have not.
type ReplayLimiter struct {
	maxSlotCount int

	mutex          sync.Mutex
	slotCount      int
	runningLengths []int
	// waiters is in ascending order of length, and then of arrival.
	waiters []*slotWaiter
}

type slotWaiter struct {
	length int
	// result receives one value when the waiter is removed from the queue by another goroutine.
	result chan error
}

// NewReplayLimiter returns a limiter with slotCount slots.
func NewReplayLimiter(slotCount int) *ReplayLimiter {
	return &ReplayLimiter{maxSlotCount: slotCount, slotCount: slotCount}
}

// AcquireSlot waits briefly for a slot for a transfer of length bytes, and returns ErrOverloaded if there is none.
func (l *ReplayLimiter) AcquireSlot(ctx context.Context, length int) error {
	waiter := &slotWaiter{length, make(chan error, 1)}
	l.updateQueue(func() {
		index := len(l.waiters)
		for index > 0 && l.waiters[index-1].length > length {
			index--
		}
		l.waiters = slices.Insert(l.waiters, index, waiter)
	})
	var cause error
	select {
	case err := <-waiter.result:
		return err
	case <-time.After(limiterTimeout):
		cause = ErrOverloaded
	case <-ctx.Done():
		cause = ctx.Err()
	}
	l.updateQueue(func() {
		if index := slices.Index(l.waiters, waiter); index >= 0 {
			l.waiters = slices.Delete(l.waiters, index, index+1)
			waiter.result <- cause
		}
	})
	return <-waiter.result
}

// ReleaseSlot undoes a successful AcquireSlot with length.
func (l *ReplayLimiter) ReleaseSlot(length int) {
	l.updateQueue(func() {
		index := slices.Index(l.runningLengths, length)
		l.runningLengths = slices.Delete(l.runningLengths, index, index+1)
	})
}

// SetSlotCount changes the number of slots, up to that of NewReplayLimiter. Transfers beyond slotCount continue.
func (l *ReplayLimiter) SetSlotCount(slotCount int) {
	l.updateQueue(func() { l.slotCount = slotCount })
}

// updateQueue calls change under the mutex. It then assigns the free slots, and refuses the longest transfer of a full queue.
func (l *ReplayLimiter) updateQueue(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	for len(l.waiters) > 0 && l.hasSlot(l.waiters[0].length) {
		l.waiters[0].result <- nil
		l.runningLengths, l.waiters = append(l.runningLengths, l.waiters[0].length), l.waiters[1:]
	}
	if maxCount := l.maxSlotCount * limiterQueueFactor; len(l.waiters) > maxCount {
		l.waiters[maxCount].result <- ErrOverloaded
		l.waiters = l.waiters[:maxCount]
	}
}

func (l *ReplayLimiter) hasSlot(length int) bool {
	count := len(l.runningLengths)
	return count < l.slotCount || count < l.maxSlotCount && minLengthRatio*length < slices.Min(l.runningLengths)
}
