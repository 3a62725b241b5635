package placement

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// See journal/rebalancing.md for these values.
const (
	// An edge takes moved viewers below maxReceivingUtilization, where it grants every demand. It sheds
	// viewers down to reliefUtilization, so that a viewer's move never causes another.
	maxReceivingUtilization = 0.85
	reliefUtilization       = 0.9
	// minReceivingSlotFraction of an edge's or a region's slots must be free for a viewer that has another option.
	minReceivingSlotFraction = 0.1
	// minReceivingDuration is how long an edge must have had the feed before viewers are moved to it.
	// Its shields may recover later than its timeline.
	minReceivingDuration = 5 * time.Second
	// edgeLossHold keeps rebalancing apart from the failovers that follow the death of an edge.
	edgeLossHold = 10 * time.Second
	// A move from another region needs a summary of at most maxSourceSummaryAge. With reportTimeout, that
	// stops rebalancing within 3 s of a death there. sourceSummaryInterval is two ticks.
	maxSourceSummaryAge   = 700 * time.Millisecond
	sourceSummaryInterval = TickInterval * 3 / 2
)

// isRebalancingHeld reports whether an edge has recently died, or may have.
func (p *pool) isRebalancingHeld(now time.Duration) bool {
	return p.mayHaveLostEdge || now < p.holdEndTime
}

// canReceiveMove requires evidence that e works: a move is optional, so it takes no risk.
func (p *pool) canReceiveMove(e *edge) bool {
	return e.state == EdgeActive && e.feed.hasHadFeedFor(minReceivingDuration) && !e.isDegraded && p.estimateRoom(e) >= 1
}

// getReliefUtilization returns the utilization above which the viewers of an edge are better off elsewhere.
func (p *Placer) getReliefUtilization() float64 {
	if p.local.room >= 1 {
		return reliefUtilization
	}
	return max(reliefUtilization, float64(p.settings.SpillUtilization))
}

// buildMoveOffer tells reporter how many viewers other edges have room for. The offer only bounds the
// requests: each one is decided again, with the placements since then, by chooseBetterEdges.
func (p *Placer) buildMoveOffer(now time.Duration, reporter *edge) (offer loadreport.MoveOffer) {
	divideRoom := func(room float64) int { return int(math.Ceil(math.Floor(max(room, 0)) / float64(len(p.local.edges)))) }
	room := max(p.local.room, 0)
	for _, id := range reporter.report.HomeRegions {
		if home := p.regionsByID[id]; home != nil {
			p.extendInterest(home, &home.homeEndTime, now+interestTimeout)
		}
	}
	for _, r := range p.remotes {
		if !r.isFresh(now) || r.pool.room < 1 {
			continue
		}
		if !r.IsRestricted {
			room += r.pool.room
		}
		if slices.Contains(reporter.report.HomeRegions, r.id) {
			offer.Returns = append(offer.Returns, loadreport.ReturnOffer{Region: r.id, Count: divideRoom(r.pool.room)})
		}
	}
	if p.local.isRebalancingHeld(now) || reporter.state != EdgeActive {
		return loadreport.MoveOffer{}
	}
	offer.Count, offer.MaxUtilization = divideRoom(room), p.getReliefUtilization()
	offer.IsDegraded = reporter.isDegraded && p.local.room >= 1
	return offer
}

// chooseBetterEdges adds candidates only if they are nearer than the viewer's edge or grant
// more, and can give the viewer its whole demand. Without candidates the viewer stays.
func (c regionChoice) chooseBetterEdges(decision *Decision) {
	source := c.findSource()
	if source == nil || source.isRebalancingHeld(c.now) || c.progress.isCutOff {
		return
	}
	current := source.edgesByID[c.request.CurrentEdge]
	tryPool := func(target *pool) {
		if decision.edgeCount == 0 && target.room >= 1 {
			c.addCandidates(c.now, target, c.request, decision, wire.MaxCandidateCount)
		}
	}
	homePool := source
	if home := c.findHome(); home == nil {
		homePool = c.local
	} else if home.isFresh(c.now) {
		homePool = home.pool
	}
	// A death at home takes the room for which the viewer was asked to return, and its spill overloads the viewer's edge.
	if homePool.isRebalancingHeld(c.now) {
		return
	}
	if homePool != source {
		tryPool(homePool)
	}
	isLimited := !c.request.HasHighestRendition && current.baseLoad > c.getReliefUtilization()*current.capacity
	if isLimited || current.isDegraded {
		tryPool(c.local)
	}
	for _, r := range c.remotes {
		if isLimited && r.isFresh(c.now) {
			tryPool(r.pool)
		}
	}
}

// findSource returns the region of the viewer's edge, or nil until its summary is recent enough.
// Only summaries tell the region, because a node's configuration need not list the edges of other regions.
func (c regionChoice) findSource() *pool {
	if c.local.edgesByID[c.request.CurrentEdge] != nil {
		return c.local
	}
	index := slices.IndexFunc(c.remotes, func(r *remoteRegion) bool { return r.pool.edgesByID[c.request.CurrentEdge] != nil })
	if index < 0 {
		c.searchEndTime = c.now + busySummaryInterval
		return nil
	}
	source := c.remotes[index]
	c.extendInterest(source, &source.sourceEndTime, c.now+interestTimeout)
	if !source.isFresh(c.now) || c.now-source.summaryTime > maxSourceSummaryAge {
		return nil
	}
	return source.pool
}

// AppendFailoverCandidates completes the candidates of a rebalancing ticket with other local edges,
// for a viewer whose new edge fails while no steering node answers.
func (p *Placer) AppendFailoverCandidates(candidates []wire.Candidate, viewer netip.Addr) []wire.Candidate {
	for len(candidates) < wire.MaxCandidateCount {
		drawn := drawWeighted(p.random, p.local.edges, func(e *edge) float64 {
			if !e.state.isUsable() || slices.ContainsFunc(candidates, func(c wire.Candidate) bool { return c.ID == e.candidate.ID }) {
				return 0
			}
			return max(e.freeSlots, 1) // The viewer's own slot is about to be free.
		})
		if drawn == nil {
			break
		}
		candidates = append(candidates, drawn.getCandidate(viewer))
	}
	return candidates
}
