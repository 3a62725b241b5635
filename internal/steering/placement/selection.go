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
)

// computeBound returns the highest utilization at which an edge takes new viewers.
func computeBound(average, epsilon float64) float64 {
	return max((1+epsilon)*average, utilizationFloor)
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
	// isMove admits only edges that can receive a rebalanced viewer.
	isMove  bool
	usesTLS bool
	// isReplay admits only edges with a slot for a replay.
	isReplay bool

	average, bound float64
}

// setBounds derives the limits from sum, the totals of the eligible edges.
func (s *selection) setBounds(sum *totals, epsilon float64) {
	s.average = s.pool.getUtilization(sum) + s.pool.meanDemand/sum.capacity
	s.bound = computeBound(s.average, epsilon)
}

func (s *selection) isEligible(e *edge) bool {
	isAvailable := e.state.isUsable() || s.isLastResort && e.state != EdgeDraining
	hasSlot := s.isLastResort || e.getMaxFreeSlots(e.expectedDepartureCount) >= 1 && (!s.isReplay || s.pool.hasReplaySlot(e))
	return isAvailable && hasSlot && !s.avoided.containsEdge(e) && (!s.isMove || s.pool.canReceiveMove(e)) &&
		!slices.Contains(s.chosen, e) && !slices.Contains(s.excluded, e.candidate.ID) && e.supportsTransport(s.usesTLS)
}

// relaxFilter drops one preference after a selection has found no edge, or returns false if none is left.
func (s *selection) relaxFilter() bool {
	switch {
	case s.avoided != nil && !s.isMove:
		s.avoided = nil
	case s.isReplay && len(s.chosen) > 0:
		s.isReplay = false // A backup may have room by the time of a failover.
	default:
		return false
	}
	return true
}

func (e *edge) supportsTransport(usesTLS bool) bool {
	return !usesTLS || !e.report.HasInvalidCertificate
}

func (s *selection) hasSpareSlots(e *edge) bool {
	return e.isOpen && s.isEligible(e)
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
	if e := drawWeighted(s.random, s.order.edges[:ringLength], s.getHeadroom); e != nil {
		return e
	}
	for _, e := range s.order.edges[ringLength:] {
		if s.getHeadroom(e) > 0 {
			return e
		}
	}
	// Every edge under the bound is excluded or out of slots.
	return drawWeighted(s.random, s.order.edges, func(e *edge) float64 {
		if !s.isEligible(e) {
			return 0
		}
		return e.getMaxFreeSlots(e.expectedDepartureCount)
	})
}

// selectMostFreeSlots returns the edge with the most free slots among maxDrawCount uniform draws, or nil if none has spare slots.
func (s *selection) selectMostFreeSlots() (best *edge) {
	for range maxDrawCount {
		e := s.order.edges[s.random.IntN(len(s.order.edges))]
		if s.hasSpareSlots(e) && (best == nil || s.pool.estimateFreeSlots(e) > s.pool.estimateFreeSlots(best)) {
			best = e
		}
	}
	return best
}

func (s *selection) drawByCapacity(filter func(*edge) bool) *edge {
	return drawWeighted(s.random, s.order.edges, func(e *edge) float64 {
		if !filter(e) {
			return 0
		}
		return e.capacity
	})
}

// drawWeighted draws in proportion to getWeight in one pass. It returns nil if no weight is positive.
func drawWeighted[T any](random *rand.Rand, items []*T, getWeight func(*T) float64) *T {
	var drawn *T
	var weightSum float64
	for _, item := range items {
		if weight := getWeight(item); weight > 0 {
			if weightSum += weight; random.Float64()*weightSum < weight {
				drawn = item
			}
		}
	}
	return drawn
}
