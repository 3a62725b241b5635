package departure

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// See journal/rebalancing.md for these values.
const (
	// An edge starts to request moves once its utilization has exceeded the offer's by overloadMargin for overloadDelay.
	overloadMargin = 0.05
	overloadDelay  = loadreport.Interval / 2
	// moveInterval lets an edge use one offer per report, although every steering node replies.
	moveInterval = loadreport.Interval * 3 / 4
	// One offer moves at most moveFraction of the viewers that would gain, or else minMoveCount.
	moveFraction = 0.2
	minMoveCount = 4
)

// ListHomeRegions returns the regions other than local that have viewers in ledger.
func ListHomeRegions(ledger *admission.Ledger, local wire.RegionID) []wire.RegionID {
	regions := map[wire.RegionID]bool{}
	ledger.VisitSessions(func(s *admission.Session) {
		if s.HomeRegion != local && s.HomeRegion != 0 && len(regions) < loadreport.MaxHomeRegionCount {
			regions[s.HomeRegion] = true
		}
	})
	return slices.Sorted(maps.Keys(regions))
}

// RequestMoves asks the sessions of ledger that gain from offer to find another edge, and returns their number.
// A viewer whose own link is the limit gains only by leaving a degraded path.
// The excess comes from the ledger and not from steering, so a late report cannot move too many.
func (p *Policy) RequestMoves(now time.Time, offer *loadreport.MoveOffer, ledger *admission.Ledger) int {
	load := ledger.GetLoad()
	isOverloaded := p.detectOverload(now, offer, load)
	if now.Before(p.nextMoveTime) {
		return 0
	}
	round := moveRound{now: now, ledger: ledger, demand: load.Demand}
	if now.Before(p.nextMoveTime.Add(moveInterval)) {
		round.demand = min(round.demand, p.expectedDemand) // The viewers of the previous round may still be attached.
	}
	for _, home := range offer.Returns {
		round.requestMoves(home.Count, math.Inf(-1), func(s *admission.Session) bool { return s.HomeRegion == home.Region && !s.IsLinkBusy.Load() })
	}
	if offer.IsDegraded {
		round.requestMoves(offer.Count, math.Inf(-1), func(*admission.Session) bool { return true })
	} else if isOverloaded {
		round.requestMoves(offer.Count, offer.MaxUtilization*load.Capacity, func(s *admission.Session) bool { return s.IsLimited() && !s.IsLinkBusy.Load() })
	}
	if round.requestedCount > 0 {
		p.nextMoveTime, p.expectedDemand = now.Add(moveInterval), round.demand
	}
	return round.requestedCount
}

// moveRound is the use of one offer.
type moveRound struct {
	now    time.Time
	ledger *admission.Ledger
	// demand is that of the edge without the requestedCount viewers.
	demand         float64
	requestedCount int
}

// requestMoves asks up to maxCount sessions that would gain, while the demand is above minDemand.
func (r *moveRound) requestMoves(maxCount int, minDemand float64, wouldGain func(*admission.Session) bool) {
	isMovable := func(s *admission.Session) bool { return wouldGain(s) && !r.now.Before(s.EarliestMoveTime) }
	movableCount := 0
	r.ledger.VisitSessions(func(s *admission.Session) {
		if isMovable(s) {
			movableCount++
		}
	})
	maxCount = min(maxCount, max(int(moveFraction*float64(movableCount)), minMoveCount))
	r.requestedCount += r.ledger.RequestMoves(maxCount, isMovable, func(s *admission.Session) bool {
		if r.demand <= minDemand {
			return false
		}
		r.demand -= s.GetDemand()
		return true
	})
}

// detectOverload reports whether the demand has been well above offer.MaxUtilization for overloadDelay.
func (p *Policy) detectOverload(now time.Time, offer *loadreport.MoveOffer, load admission.Load) bool {
	if offer.MaxUtilization == 0 {
		return false // Steering holds all moves.
	}
	if load.Demand <= (offer.MaxUtilization+overloadMargin)*load.Capacity {
		p.overloadStartTime = time.Time{}
		return false
	}
	if p.overloadStartTime.IsZero() {
		p.overloadStartTime = now
	}
	return now.Sub(p.overloadStartTime) >= overloadDelay
}
