package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// baseDelayStep raises the base delay with each status, so that it follows clock
// drift of up to 250 ppm at one status in 2 s.
const baseDelayStep = wire.Timestamp(500 * time.Microsecond / wire.TimestampUnit)

// queueEstimator tells how long a status waited in the link's queue. Without it, a deep
// queue makes the live point seem earlier than it is.
type queueEstimator struct {
	// baseDelay is the smallest arrival minus send time.
	baseDelay wire.Timestamp
	hasSample bool
}

// measureDelay returns the queueing delay of a status that was sent at sendTime, on the edge's clock, and arrives at now.
func (q *queueEstimator) measureDelay(now time.Duration, sendTime wire.Timestamp) time.Duration {
	transitTime := wire.NewTimestamp(now) - sendTime
	delay := transitTime.Sub(q.baseDelay)
	if !q.hasSample || delay <= 0 {
		q.baseDelay, q.hasSample = transitTime, true
		return 0
	}
	q.baseDelay += baseDelayStep
	return delay
}
