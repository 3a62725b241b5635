package admission

import (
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
	// replayPullFraction of that rate and of that lead is open to replay. Its backlog then refuses no join.
	replayPullFraction = 0.4
)

func (l *Ledger) getUnreservedRate() float64 {
	return max(pacing.PacedFraction*l.load.Capacity-l.load.Floor, 0)
}

// ReserveTransfer reports whether bitCount bits fit beside the viewers' floors. If so, their renditions give way.
func (l *Ledger) ReserveTransfer(kind TransferKind, bitCount float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := l.getUnreservedRate() * maxTransferLead.Seconds()
	switch kind {
	case TransferToPeer:
		limit -= bitCount // The peer can ask a shield, whereas the CDN must get a segment of any length from an edge.
	case TransferReplayPull:
		if limit *= replayPullFraction; l.replayPullBits >= limit {
			return false
		}
	case TransferLivePull:
	}
	if l.transferBits >= limit {
		return false
	}
	if kind == TransferReplayPull {
		l.replayPullBits += bitCount
	}
	l.transferBits += bitCount
	l.backlogBits += bitCount
	return true
}
