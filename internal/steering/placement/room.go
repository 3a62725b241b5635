package placement

import (
	"math"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const (
	// maxSlotReserve is the fraction of an edge's slots that stays free while others have more.
	maxSlotReserve = 0.05
	// Above refusalUtilization an edge with free slots may refuse joins until its viewers have lowered their renditions.
	refusalUtilization = 1.5
	// A pool whose free slots last fewer than minFillIntervalCount report intervals may be full before a report shows it.
	minFillIntervalCount = 2
)

// refreshRoom recomputes which edges have spare slots, their totals, and the room of the pool.
func (p *pool) refreshRoom() {
	p.open, p.room, p.slotReserve = totals{}, 0, 0
	if p.usable.capacity > 0 {
		p.slotReserve = min(max(p.estimateFreeSlotFraction(&p.usable)/2, 0), maxSlotReserve)
	}
	for _, e := range p.edges {
		if e.isOpen = e.state.isUsable() && p.hasSpareSlots(e); e.isOpen {
			p.open.addEdge(e, 1)
			p.room += max(p.estimateRoom(e), 0)
		}
	}
}

// hasSpareSlots is true for an edge whose load is assumed, because only the edge knows its departures.
// An edge that may never have started gets viewers only after the confirmed ones.
func (p *pool) hasSpareSlots(e *edge) bool {
	if p.hasConfirmedEdge && !e.isConfirmed() {
		return false
	}
	return e.isLoadAssumed && e.state == EdgeSilent || p.estimateFreeSlots(e) > p.slotReserve*e.slots
}

// hasReplaySlot keeps one slot as a margin for rounding, and for the floor of the joining viewer.
func (p *pool) hasReplaySlot(e *edge) bool {
	return e.isLoadAssumed || p.estimateFreeSlots(e) >= (1-loadreport.ReplayFraction)*e.slots+1
}

// estimateRoom returns the viewers that e can gain at their whole demand, by the lower of its two limits.
func (p *pool) estimateRoom(e *edge) float64 {
	maxUtilization := min(maxReceivingUtilization, float64(p.settings.SpillUtilization)-spillMargin)
	return min((maxUtilization*e.capacity-p.getLoad(e))/p.meanDemand, p.estimateFreeSlots(e)-minReceivingSlotFraction*e.slots)
}

// getPressure returns the utilization that a new viewer meets: that of the edges with spare slots, since
// the capacity of the others is out of its reach. It is infinite once the pool is nearly out of slots.
func (p *pool) getPressure() float64 {
	if p.isLoadAssumed {
		// An assumed load grows for lack of departures. Only recent placements justify a longer path.
		return p.reportedUtilization + p.pendingScale*p.meanDemand*p.usable.pending.weight/p.usable.capacity
	}
	if p.open.capacity == 0 || !p.hasFreeSlotFraction(maxSlotReserve) {
		return math.Inf(1)
	}
	return p.getUtilization(&p.open)
}

// getReachableTotals returns the totals of the edges among which load is balanced.
func (p *pool) getReachableTotals() *totals {
	if p.open.capacity > 0 {
		return &p.open
	}
	return &p.usable
}

func (p *pool) mayRefuseViewers() bool {
	// The pending placements are those of about one report interval.
	isFilling := p.estimateFreeSlotCount(&p.usable) < minFillIntervalCount*p.pendingScale*p.usable.pending.count
	return isFilling || !p.hasFreeSlotFraction(maxSlotReserve) || p.isDemandKnown && p.getUtilization(p.getReachableTotals()) > refusalUtilization
}

func (p *pool) hasFreeSlotFraction(fraction float64) bool {
	return p.usable.capacity > 0 && p.estimateFreeSlotFraction(&p.usable) > fraction
}

// getLoad returns the estimated demand on e in bit/s.
func (p *pool) getLoad(e *edge) float64 {
	return e.baseLoad + p.pendingScale*p.meanDemand*e.pending.total.weight
}

// estimateFreeSlots returns the estimated number of viewers that e can still admit.
func (p *pool) estimateFreeSlots(e *edge) float64 {
	return e.freeSlots - e.foreignPending.count - p.pendingScale*e.pending.total.count
}

// getUtilization returns estimated demand over capacity. sum must not be empty.
func (p *pool) getUtilization(sum *totals) float64 {
	return (sum.baseLoad + p.pendingScale*p.meanDemand*sum.pending.weight) / sum.capacity
}

func (p *pool) estimateFreeSlotCount(sum *totals) float64 {
	return sum.freeSlots - p.pendingScale*sum.pending.count
}

// estimateFreeSlotFraction returns the estimated fraction of slots that are free. sum must not be empty.
func (p *pool) estimateFreeSlotFraction(sum *totals) float64 {
	return p.estimateFreeSlotCount(sum) / sum.slots
}

// getMaxFreeSlotCount is the sum of edge.getMaxFreeSlots, in constant time. A full edge may make it too low.
func (p *pool) getMaxFreeSlotCount() float64 { return p.usable.maxFreeSlots - p.usable.pending.count }
