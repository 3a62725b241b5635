package admission

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// TransferKind is the purpose of a transfer that belongs to no session.
type TransferKind uint8

// TransferToPeer forwards a segment to another edge. The pulls are those of the CDN.
// TransferDownload sends a viewer a segment ahead of its time, and gets only what nobody else demands.
const (
	TransferToPeer TransferKind = iota
	TransferLivePull
	TransferReplayPull
	TransferDownload
)

const (
	// Transfers go ahead of viewers. Together they may be maxTransferLead ahead of the rate that the floors leave.
	maxTransferLead = time.Second
	// replayPullFraction of that lead is open to replay, so its backlog refuses no join.
	// Replay gets that fraction of the rate too, or what the viewers do not demand if that is more.
	replayPullFraction = 0.4
	// maxPullReserveFraction of the capacity is the most that admission leaves free for live pulls.
	maxPullReserveFraction = 0.3
	livePullAveragingTime  = 4 * time.Second
)

// transferBudget is the state of ReserveTransfer.
type transferBudget struct {
	// totalBits, livePullBits, replayPullBits and downloadBits are leaky buckets.
	totalBits, livePullBits, replayPullBits, downloadBits float64
	// livePullRate is an exponential moving average in bit/s. maxLivePullRate is the argument of SetMaxLivePullRate.
	livePullRate, maxLivePullRate float64
}

// SetMaxLivePullRate sets the rate at which the CDN can pull live segments, or 0 without a CDN. Admission leaves
// it free in advance, because the pulls begin when the edges are full, and an evicted viewer then has no other edge.
func (l *Ledger) SetMaxLivePullRate(rate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transfers.maxLivePullRate = rate
	l.setCapacity(l.load.Capacity)
}

func (l *Ledger) getUnreservedRate() float64 {
	return max(pacing.PacedFraction*l.load.Capacity-l.load.Floor, 0)
}

// computeFloorCapacity returns the part of capacity that admission may reserve as floors.
func (l *Ledger) computeFloorCapacity(capacity float64) float64 {
	return floorFraction * (capacity - l.computePullReserve(capacity))
}

func (l *Ledger) computePullReserve(capacity float64) float64 {
	return min(l.transfers.maxLivePullRate, maxPullReserveFraction*capacity)
}

// getLivePullLimit returns at least the reserve, which the floors can enter after admission if they grow or the capacity falls.
func (l *Ledger) getLivePullLimit() float64 {
	return max(l.getUnreservedRate(), l.computePullReserve(l.load.Capacity))
}

// getSessionCapacity returns the capacity without the part of the reserve that live pulls use.
func (l *Ledger) getSessionCapacity() float64 {
	return l.load.Capacity - min(l.transfers.livePullRate, l.computePullReserve(l.load.Capacity))
}

// getSpareRate returns what neither viewers nor live pulls demand. It can be negative.
func (l *Ledger) getSpareRate() float64 {
	return grantFraction*l.load.Capacity - l.load.Demand - l.transfers.livePullRate
}

func (l *Ledger) advanceTransfers(interval time.Duration) {
	t, seconds := &l.transfers, interval.Seconds()
	replayRate := max(replayPullFraction*l.getUnreservedRate(), l.getSpareRate())
	t.downloadBits = max(t.downloadBits-max(l.getSpareRate()-t.replayPullBits/maxTransferLead.Seconds(), 0)*seconds, 0)
	t.totalBits = max(t.totalBits-l.getUnreservedRate()*seconds, 0)
	t.livePullBits = max(t.livePullBits-l.getLivePullLimit()*seconds, 0)
	t.replayPullBits = max(t.replayPullBits-replayRate*seconds, 0)
	t.livePullRate *= math.Exp(-seconds / livePullAveragingTime.Seconds())
}

// ReserveTransfer reports whether the edge has room for bitCount bits. If so, the viewers' renditions give way, except to a download.
func (l *Ledger) ReserveTransfer(kind TransferKind, bitCount float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t, limit := &l.transfers, l.getUnreservedRate()*maxTransferLead.Seconds()
	switch kind {
	case TransferDownload:
		if t.downloadBits >= l.getSpareRate()*ObservationInterval.Seconds() {
			return false
		}
		t.downloadBits += bitCount
		return true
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
		if t.livePullBits >= l.getLivePullLimit()*maxTransferLead.Seconds() {
			return false
		}
		t.livePullBits += bitCount
		t.livePullRate += bitCount / livePullAveragingTime.Seconds()
	}
	if t.totalBits < limit {
		t.totalBits += bitCount
	}
	l.addBacklog(bitCount)
	return true
}
