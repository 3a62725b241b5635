package edge

import (
	"time"

	"github.com/bolero-sports/spillway/internal/edge/delivery"
)

// waitMode is how a worker waits between two steps.
type waitMode uint8

const (
	// waitSkipped starts the next step at once.
	waitSkipped waitMode = iota
	// waitParked leaves arriving datagrams queued.
	waitParked
	// waitForDatagram ends early when a datagram arrives.
	waitForDatagram
)

// waitPolicy decides how long a worker waits, and in which mode. See journal/edge-send-path.md.
type waitPolicy struct {
	// wakeInterval is 0, or the only period at which the worker wakes while it has sessions.
	wakeInterval time.Duration
	// wakeTime is the end of the latest such period.
	wakeTime time.Duration
}

// chooseWait returns the mode and the end of the wait, given the engine's next deadline. While deadlines or
// datagrams are frequent they collect for a tick, so that one wake-up serves many. Otherwise each gets its own.
func (p *waitPolicy) chooseWait(now, deadline, tickInterval time.Duration, areDatagramsFrequent bool) (waitMode, time.Duration) {
	isBusy := areDatagramsFrequent || deadline <= now+2*tickInterval
	switch {
	case deadline <= now:
		return waitSkipped, now
	case p.wakeInterval > 0 && deadline != delivery.NoDeadline:
		if p.wakeTime <= now {
			p.wakeTime += (now - p.wakeTime).Truncate(p.wakeInterval) + p.wakeInterval
		}
		return waitParked, p.wakeTime
	case !isBusy:
		return waitForDatagram, deadline
	default:
		return waitParked, now + tickInterval
	}
}
