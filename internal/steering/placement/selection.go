package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// utilizationFloor is the lowest bound. Below it balance is worth less than
	// keeping a cold channel on one edge.
	utilizationFloor = 0.05
	// maxDrawCount is the number of O(log n) draws before a linear scan.
	maxDrawCount = 4
	// maxSlotReserve is the fraction of an edge's slots that stays free while others have more.
	maxSlotReserve = 0.05
)

// computeBound returns the highest utilization at which an edge takes new
// viewers. Near capacity the margin shrinks to half of what is free, so that no
// edge lowers renditions while others have spare capacity; it never vanishes, because the
// draw needs edges under the bound.
func computeBound(average, epsilon float64) float64 {
	margin := epsilon * average
	return max(average+min(margin, max((1-average)/2, margin/4)), utilizationFloor)
}

// selection is the choice of one join's candidates within one pool.
type selection struct {
	pool   *pool
	random *rand.Rand
	order  *ringOrder

	// excluded and chosen are never selected, nor is an edge in avoided.
	excluded []wire.EdgeID
	chosen   []*edge
	avoided  *avoidance
	// isLastResort admits edges that seem to have failed.
	isLastResort bool

	average, bound, slotReserve float64
}

// setBounds derives the limits from sum, the totals of the eligible edges.
func (s *selection) setBounds(sum *totals, epsilon float64) {
	s.average = s.pool.getUtilization(sum) + s.pool.meanDemand/sum.capacity
	s.bound = computeBound(s.average, epsilon)
	s.slotReserve = min(maxSlotReserve, s.pool.estimateFreeSlotFraction(sum)/2)
}

func (s *selection) isEligible(e *edge) bool {
	isAvailable := e.state.isUsable() || s.isLastResort && e.state != EdgeDraining
	return isAvailable && !s.avoided.containsEdge(e) && e.getMaxFreeSlots(e.expectedDepartureCount) >= 1 &&
		!slices.Contains(s.chosen, e) && !slices.Contains(s.excluded, e.candidate.ID)
}

func (s *selection) hasSpareSlots(e *edge) bool {
	return s.isEligible(e) && (e.state == EdgeSilent || s.pool.estimateFreeSlots(e) > s.slotReserve*e.slots)
}

// getHeadroom returns the rate in bit/s that e may gain before it reaches the bound.
func (s *selection) getHeadroom(e *edge) float64 {
	if !s.hasSpareSlots(e) {
		return 0
	}
	return s.bound*e.capacity - s.pool.getLoad(e)
}

// selectBounded picks an edge among the first ringLength of the key's order
// with probability proportional to headroom, or else the next under the bound.
// It returns nil if no edge can admit a viewer.
func (s *selection) selectBounded(ringLength int) *edge {
	// Rejection sampling. Headroom counts up to twice the mean, so an empty edge
	// fills at about twice the rate of its peers instead of taking every join.
	fullHeadroom := 2 * (s.bound - s.average)
	for range maxDrawCount {
		e := s.order.drawEdge(ringLength, s.random.Float64())
		if s.getHeadroom(e) > s.random.Float64()*fullHeadroom*e.ringWeight {
			return e
		}
	}
	if e := s.drawWeighted(s.order.edges[:ringLength], s.getHeadroom); e != nil {
		return e
	}
	for _, e := range s.order.edges[ringLength:] {
		if s.getHeadroom(e) > 0 {
			return e
		}
	}
	return s.selectAboveBound()
}

// selectAboveBound handles a pool in which every edge under the bound is excluded or out of slots.
func (s *selection) selectAboveBound() *edge {
	if e := s.selectLessUtilized(s.hasSpareSlots, s.pool.getLoad); e != nil {
		return e
	}
	return s.drawWeighted(s.order.edges, func(e *edge) float64 {
		if !s.isEligible(e) {
			return 0
		}
		return e.getMaxFreeSlots(e.expectedDepartureCount)
	})
}

// selectLessUtilized returns the less utilized of two draws by capacity among the edges that pass filter.
func (s *selection) selectLessUtilized(filter func(*edge) bool, getLoad func(*edge) float64) *edge {
	first := s.drawByCapacity(filter)
	if first == nil {
		return nil
	}
	if second := s.drawByCapacity(filter); getLoad(second)/second.capacity < getLoad(first)/first.capacity {
		return second
	}
	return first
}

func (s *selection) drawByCapacity(filter func(*edge) bool) *edge {
	return s.drawWeighted(s.order.edges, func(e *edge) float64 {
		if !filter(e) {
			return 0
		}
		return e.capacity
	})
}

// drawWeighted draws in proportion to getWeight in one pass. It returns nil if no weight is positive.
func (s *selection) drawWeighted(edges []*edge, getWeight func(*edge) float64) *edge {
	var drawn *edge
	var weightSum float64
	for _, e := range edges {
		if weight := getWeight(e); weight > 0 {
			if weightSum += weight; s.random.Float64()*weightSum < weight {
				drawn = e
			}
		}
	}
	return drawn
}
