package admission

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// TransferKind is the purpose of a transfer that belongs to no session.
type TransferKind uint8

// TransferToPeer forwards a segment to another edge. The pulls are those of the CDN.
const (
	TransferToPeer TransferKind = iota
	TransferLivePull
	TransferReplayPull
)

const (
	// Transfers go ahead of viewers. Together they may be maxTransferLead ahead of the rate that the floors leave.
	maxTransferLead = time.Second
	// replayPullFraction of that lead is open to replay, so its backlog refuses no join.
	// Replay gets that fraction of the rate too, or what the viewers do not demand if that is more.
	replayPullFraction = 0.4
	// Live pulls serve the viewers of a CDN when the edges are full, so livePullFraction of the capacity is open to them whatever the floors.
	livePullFraction = 0.3
	// The floors leave livePullMargin times the peak rate of live pulls over livePullAveragingTime.
	livePullMargin, livePullAveragingTime = 1.1, 4 * time.Second
	// livePullDecayTime spans several of the longest segments, so that viewers are not admitted between two pulls and then evicted.
	livePullDecayTime = time.Minute
)

// transferBudget is the state of ReserveTransfer.
type transferBudget struct {
	// totalBits, livePullBits and replayPullBits are leaky buckets.
	totalBits, livePullBits, replayPullBits float64
	// livePullRate is an exponential moving average in bit/s, and peakLivePullRate its decaying maximum.
	livePullRate, peakLivePullRate float64
}

func (l *Ledger) getUnreservedRate() float64 {
	return max(pacing.PacedFraction*l.load.Capacity-l.load.Floor, 0)
}

// getSessionCapacity returns the capacity without the reserve for live pulls.
func (l *Ledger) getSessionCapacity() float64 {
	return l.load.Capacity - livePullMargin*min(l.transfers.peakLivePullRate, livePullFraction*l.load.Capacity)
}

func (l *Ledger) advanceTransfers(interval time.Duration) {
	t, seconds := &l.transfers, interval.Seconds()
	replayRate := max(replayPullFraction*l.getUnreservedRate(), grantFraction*l.load.Capacity-l.load.Demand-t.livePullRate)
	t.totalBits = max(t.totalBits-l.getUnreservedRate()*seconds, 0)
	t.livePullBits = max(t.livePullBits-livePullFraction*l.load.Capacity*seconds, 0)
	t.replayPullBits = max(t.replayPullBits-replayRate*seconds, 0)
	t.peakLivePullRate = max(t.peakLivePullRate*math.Exp(-seconds/livePullDecayTime.Seconds()), t.livePullRate)
	t.livePullRate *= math.Exp(-seconds / livePullAveragingTime.Seconds())
	l.setCapacity(l.load.Capacity)
}

// ReserveTransfer reports whether the edge has room for bitCount bits. If so, the viewers' renditions give way.
func (l *Ledger) ReserveTransfer(kind TransferKind, bitCount float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t, limit := &l.transfers, l.getUnreservedRate()*maxTransferLead.Seconds()
	switch kind {
	case TransferToPeer:
		// The peer can ask a shield, whereas the CDN must get a segment of any length from an edge.
		if t.totalBits+bitCount >= limit {
			return false
		}
	case TransferReplayPull:
		if max(t.totalBits, t.replayPullBits) >= replayPullFraction*limit {
			return false
		}
		t.replayPullBits += bitCount
	case TransferLivePull:
		if t.livePullBits < livePullFraction*l.load.Capacity*maxTransferLead.Seconds() {
			t.livePullBits += bitCount
		} else if t.totalBits >= limit {
			return false
		}
		t.livePullRate += bitCount / livePullAveragingTime.Seconds()
	}
	if t.totalBits < limit {
		t.totalBits += bitCount
	}
	l.backlogBits += bitCount
	return true
}
