package overload

import (
	"context"
	"slices"
	"sort"
	"sync"
)

// PrioritySemaphore bounds the work in progress, so that the excess waits in front of a node's first-in, first-out
// queues, where more urgent work can pass it. It is safe for concurrent use.
type PrioritySemaphore struct {
	// Capacity is the sum of the weights that may be held. It must not change after the first use.
	Capacity int

	mutex      sync.Mutex
	usedWeight int
	// waiters is in order of rank, and then of arrival.
	waiters []*waiter
}

type waiter struct {
	weight  int
	rank    int64
	granted chan struct{}
}

// Acquire waits until weight, which it limits to Capacity, is free and nobody with a lower rank waits. release may be called repeatedly.
func (s *PrioritySemaphore) Acquire(ctx context.Context, weight int, rank int64) (release func(), err error) {
	added := &waiter{weight: min(weight, s.Capacity), rank: rank, granted: make(chan struct{})}
	s.updateWaiters(func() {
		index := sort.Search(len(s.waiters), func(index int) bool { return s.waiters[index].rank > rank })
		s.waiters = slices.Insert(s.waiters, index, added)
	})
	release = sync.OnceFunc(func() { s.updateWaiters(func() { s.removeWaiter(added) }) })
	select {
	case <-added.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

func (s *PrioritySemaphore) removeWaiter(removed *waiter) {
	select {
	case <-removed.granted:
		s.usedWeight -= removed.weight
	default:
		s.waiters = slices.DeleteFunc(s.waiters, func(other *waiter) bool { return other == removed })
	}
}

// updateWaiters calls change under the mutex, and then grants what fits.
func (s *PrioritySemaphore) updateWaiters(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for change(); len(s.waiters) > 0 && s.usedWeight+s.waiters[0].weight <= s.Capacity; s.waiters = s.waiters[1:] {
		s.usedWeight += s.waiters[0].weight
		close(s.waiters[0].granted)
	}
}
