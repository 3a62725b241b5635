package edge

import (
	"time"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// Writes to other nodes delay viewers by at most maxNodeTrafficFraction of the capacity, which is never granted to them,
	// with bursts of maxNodeTrafficLead at that rate. Without a limit, handshakes that need no credential could stall viewers.
	maxNodeTrafficFraction = 0.05
	maxNodeTrafficLead     = 2 * time.Second
	// nodeWriteOverhead is the headers of a short write's packet, and of the acknowledgement of its reply.
	nodeWriteOverhead = 2 * 52
)

// nodeTrafficMeter charges handshakes, requests and replies between nodes to the viewers' pacer, and never delays them.
type nodeTrafficMeter struct {
	pacer, limit *pacing.Pacer
	epoch        time.Time
}

func newNodeTrafficMeter(pacer *pacing.Pacer, epoch time.Time) nodeTrafficMeter {
	return nodeTrafficMeter{pacer, pacing.NewPacer(maxNodeTrafficFraction * pacer.GetCapacity()), epoch}
}

func (m nodeTrafficMeter) chargeWrite(byteCount int) {
	now, wireLength := time.Since(m.epoch), int(pacing.TLSOverheadFactor*float64(byteCount))+nodeWriteOverhead
	capacity := maxNodeTrafficFraction * m.pacer.GetCapacity()
	m.limit.SetCapacity(capacity)
	remainingLead := now + maxNodeTrafficLead - max(now, m.limit.GetSendTime())
	if wireLength = min(wireLength, int(remainingLead.Seconds()*capacity/8)); wireLength > 0 {
		m.limit.Charge(now, wireLength)
		m.pacer.Charge(now, wireLength)
	}
}
