package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// spillMargin is how far below SpillUtilization a region must be to take
	// viewers from another, so that they do not make it spill in turn.
	spillMargin = 0.05
	// levelingFactor is the ratio of two overloaded regions' pressures that justifies the longer path.
	levelingFactor = 1.25
)

// regionChoice is the choice of the regions for one join.
type regionChoice struct {
	*Placer
	now     time.Duration
	request *Request
	// local and remotes hide those of the Placer, and hold only the regions that the viewer may use.
	local   *pool
	remotes []*remoteRegion
}

// newRegionChoice returns a choice that is valid until the next call. To an outsider, the local region has no edges.
func (p *Placer) newRegionChoice(now time.Duration, request *Request) regionChoice {
	c := regionChoice{Placer: p, now: now, request: request, local: p.local, remotes: p.unrestrictedRemotes}
	if request.IsOutsider {
		c.local = p.emptyPool
	}
	if home := p.restrictedRemotes[request.HomeRegion]; home != nil {
		p.choiceRemotes = append(append(p.choiceRemotes[:0], home), c.remotes...)
		c.remotes = p.choiceRemotes
	}
	return c
}

// canServe reports whether the summary of r can be trusted for this viewer. A region in which an edge has just
// failed it may have failed as a whole. A cut-off node keeps the summaries that it had with its last heartbeat.
func (c regionChoice) canServe(r *remoteRegion) bool {
	if c.progress.isCutOff {
		return r.wasAvailableAt(c.feed.heartbeatTime)
	}
	return r.wasAvailableAt(c.now) && !r.isFetchOverdue(c.now) &&
		!slices.ContainsFunc(c.request.Excluded, func(id wire.EdgeID) bool { return r.pool.edgesByID[id] != nil })
}

// isLocalRegionLost reports whether the region is cut off or most of its edges seem dead. Their reports show that later.
func (c regionChoice) isLocalRegionLost() bool {
	return c.progress.isCutOff || c.request.Reason == wire.ReasonFailover && c.now < c.massFailureEndTime
}

func (c regionChoice) getLocalPressure() float64 {
	if c.isLocalRegionLost() {
		return math.Inf(1)
	}
	return c.local.getPressure()
}

// findHome returns the viewer's home region if that is not the local one, and keeps its summary current.
func (c regionChoice) findHome() *remoteRegion {
	if c.request.HomeRegion == "" {
		return nil
	}
	home := c.findRemote(c.request.HomeRegion)
	if home != nil {
		c.extendInterest(home, &home.homeEndTime, c.now+interestTimeout)
	}
	return home
}

// choosePool returns the region in which the viewer gets the best stream, or nil if none has spare slots.
func (c regionChoice) choosePool() *pool {
	limit, home := float64(c.settings.SpillUtilization), c.findHome()
	// A viewer that loses its edge asks its home region first, so that region has not answered.
	if home != nil && c.request.Reason == wire.ReasonJoin && c.canServe(home) && home.pool.getPressure() < limit {
		return home.pool
	}
	hasLocalRoom := c.getLocalPressure() < limit
	// All regions place the viewers of a lost one at once, so each keeps half of its room for the others' excess.
	isShared := home != nil && c.local.room < c.local.pendingScale*c.local.usable.pending.weight
	if hasLocalRoom && !isShared {
		return c.local
	}
	if home != nil || c.progress.isCutOff {
		// No summary shows what the other nodes place meanwhile, so filling the nearest region would herd.
		if drawn := c.drawRemote(func(candidate *pool) float64 { return candidate.room }); drawn != nil {
			return drawn
		}
	}
	if hasLocalRoom {
		return c.local
	}
	// During a global surge every old summary looks better than the local region. A fresh one is on its way.
	canWait := c.getLocalPressure() < levelingFactor*limit
	for _, r := range c.remotes {
		if (r.isFresh(c.now) || !canWait) && r.pool.getPressure() < limit-spillMargin &&
			r.pool.hasFreeSlotFraction(minReceivingSlotFraction) && c.canServe(r) {
			return r.pool
		}
	}
	return c.chooseAmongOverloaded()
}

// chooseAmongOverloaded returns the nearest region whose pressure is within levelingFactor of the lowest.
func (c regionChoice) chooseAmongOverloaded() *pool {
	localPressure := c.getLocalPressure()
	getPressure := func(r *remoteRegion) float64 {
		if (r.isFresh(c.now) || math.IsInf(localPressure, 1)) && c.canServe(r) {
			return r.pool.getPressure()
		}
		return math.Inf(1)
	}
	minPressure := localPressure
	for _, r := range c.remotes {
		minPressure = min(minPressure, getPressure(r))
	}
	if math.IsInf(minPressure, 1) {
		return nil
	}
	maxPressure := levelingFactor * max(minPressure, float64(c.settings.SpillUtilization))
	if localPressure <= maxPressure {
		return c.local
	}
	return c.remotes[slices.IndexFunc(c.remotes, func(r *remoteRegion) bool { return getPressure(r) <= maxPressure })].pool
}

// drawRemote draws among the regions that can serve the viewer, in proportion to getWeight.
func (c regionChoice) drawRemote(getWeight func(*pool) float64) *pool {
	drawn := drawWeighted(c.random, c.remotes, func(r *remoteRegion) float64 {
		if weight := getWeight(r.pool); weight > 0 && c.canServe(r) {
			return weight
		}
		return 0
	})
	if drawn == nil {
		return nil
	}
	return drawn.pool
}

// drawSpareRegion returns a region other than first in proportion to its free slots, or nil.
func (c regionChoice) drawSpareRegion(first *pool) *pool {
	return c.drawRemote(func(candidate *pool) float64 {
		if candidate == first {
			return 0
		}
		return candidate.estimateFreeSlotCount(&candidate.usable)
	})
}

// listCandidatePools returns the region of each candidate. Several regions share a ticket if first
// is known only from a summary, might fill before its next reports, or may have lost more than one edge.
func (c regionChoice) listCandidatePools(first *pool) [wire.MaxCandidateCount]*pool {
	isLocalSafe := c.local.hasFreeSlotFraction(busyMargin) && !c.isLocalRegionLost()
	if first == c.local {
		if isLocalSafe && c.request.Reason != wire.ReasonFailover && c.local.getPressure() < 1 {
			return [...]*pool{first, first, first}
		}
		return [...]*pool{first, first, cmp.Or(c.drawSpareRegion(first), first)}
	}
	if isLocalSafe {
		return [...]*pool{first, first, c.local}
	}
	second := cmp.Or(c.drawSpareRegion(first), first)
	last := c.drawSpareRegion(second)
	if last == nil && !c.progress.isCutOff && c.local.hasFreeSlotFraction(0) {
		last = c.local
	}
	return [...]*pool{first, second, cmp.Or(last, first)}
}
