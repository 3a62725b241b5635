package feed

import (
	"context"
	"time"
)

const (
	// limiterQueueFactor is the number of waiters per slot, and limiterTimeout
	// their longest wait. Together they absorb the burst of one segment interval.
	limiterQueueFactor = 16
	limiterTimeout     = time.Second
)

// ReplayLimiter bounds concurrent replay transfers, and so their share of a link.
type ReplayLimiter struct {
	slots chan struct{}
	queue chan struct{}
}

// NewReplayLimiter returns a limiter with slotCount slots.
func NewReplayLimiter(slotCount int) *ReplayLimiter {
	return &ReplayLimiter{make(chan struct{}, slotCount), make(chan struct{}, slotCount*limiterQueueFactor)}
}

// AcquireSlot waits briefly for a slot, and returns ErrOverloaded if there is none.
func (l *ReplayLimiter) AcquireSlot(ctx context.Context) error {
	select {
	case l.queue <- struct{}{}:
		defer func() { <-l.queue }()
	default:
		return ErrOverloaded
	}
	select {
	case l.slots <- struct{}{}:
		return nil
	case <-time.After(limiterTimeout):
		return ErrOverloaded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReleaseSlot undoes a successful AcquireSlot.
func (l *ReplayLimiter) ReleaseSlot() { <-l.slots }
