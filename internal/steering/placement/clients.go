package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const (
	// clientTableSize bounds the table of recent clients. A collision only restores a client's allowance.
	clientTableSize = 1 << 15
	// A client has one first attempt per report interval, and firstAttemptBurst at once: one household's screens.
	firstAttemptBurst = 4
)

// clientEntry is a leaky bucket of one client's joins, which is empty at emptyTime.
type clientEntry struct {
	client    uint64
	emptyTime time.Duration
}

// recordAttempt reports whether request is a first attempt: that of a viewer who has not been waiting, from a client that has
// not been asking. Any number of other requests can come from a few viewers that no edge admits, or that ask no edge.
func (p *Placer) recordAttempt(now time.Duration, request *Request) bool {
	hasWaited := request.WaitTime >= minRetryAfter
	if request.Client == 0 {
		return !hasWaited
	}
	entry := &p.clients[request.Client%clientTableSize]
	if entry.client != request.Client {
		*entry = clientEntry{client: request.Client}
	}
	emptyTime, limit := max(entry.emptyTime, now)+loadreport.Interval, now+firstAttemptBurst*loadreport.Interval
	entry.emptyTime = min(emptyTime, limit)
	return emptyTime <= limit && !hasWaited
}
