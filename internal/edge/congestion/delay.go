package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// queueThreshold is the standing delay that counts as congestion. It exceeds what jitter adds to a minimum.
	queueThreshold = 18 * time.Millisecond
	// baseDelayWindow is how long the smallest delay is remembered, at least. A route change looks like a queue for up to twice that.
	baseDelayWindow = 15 * time.Second
	// recentDelayWindow is the same for the signal that an edge sums over its viewers, which must forget a route change soon.
	recentDelayWindow = 1500 * time.Millisecond
)

// baseDelayFilter tracks the one-way delay of an empty queue, including the clock offset.
type baseDelayFilter struct {
	current, previous wire.Timestamp
	isSet             bool
	rotationTime      time.Duration
}

// updateDelay records delay and returns its excess over the smallest one of the last one to two windows.
func (f *baseDelayFilter) updateDelay(now, window time.Duration, delay wire.Timestamp) time.Duration {
	switch {
	case !f.isSet:
		*f = baseDelayFilter{current: delay, previous: delay, isSet: true, rotationTime: now + window}
	case now >= f.rotationTime:
		f.previous, f.current, f.rotationTime = f.current, delay, now+window
	case delay.Sub(f.current) < 0:
		f.current = delay
	}
	return max(delay.Sub(f.current), delay.Sub(f.previous))
}
