package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// baseDelayStep raises the base delay with each status, so that it follows clock
// drift of up to 250 ppm at one status in 2 s.
const baseDelayStep = wire.Timestamp(500 * time.Microsecond / wire.TimestampUnit)

// queueEstimator tells how long a status waited in the link's queue, from the
// symbols before it. Without it, a deep queue makes the live point seem earlier than it is.
type queueEstimator struct {
	lastArrival time.Duration
	// baseDelay and lastDelay are the smallest and the latest arrival minus send time.
	baseDelay, lastDelay wire.Timestamp
	hasSample            bool
}

func (q *queueEstimator) observeArrival(now time.Duration, sendTime wire.Timestamp) {
	q.lastArrival, q.lastDelay = now, wire.NewTimestamp(now)-sendTime
	if !q.hasSample || q.lastDelay.Sub(q.baseDelay) < 0 {
		q.baseDelay, q.hasSample = q.lastDelay, true
	}
}

// takeDelay returns an upper bound on the queueing delay of a status that arrives at now.
func (q *queueEstimator) takeDelay(now time.Duration) time.Duration {
	delay := q.lastDelay.Sub(q.baseDelay)
	if delay <= 0 {
		return 0
	}
	q.baseDelay += baseDelayStep
	return max(0, delay-(now-q.lastArrival))
}
