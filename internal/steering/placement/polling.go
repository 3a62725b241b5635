package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// These limits make the rate of fetches independent of the number of regions. See journal/neighbor-discovery.md.
const (
	// minNeighborCount is the fewest regions with room that a node tracks, and maxNeighborCount the most.
	minNeighborCount, maxNeighborCount = 3, 64
	// nearRegionCount is the number of nearest regions that are tracked even while they are full or have failed.
	nearRegionCount = 8
	// Each tick fetches at most maxInterestFetchCount regions of Placer.interests, of which one may have failed.
	maxInterestFetchCount = 8
	// explorationIntervalPerRank, times a region's rank by distance, is the least time between two searches for room there.
	explorationIntervalPerRank = 2 * time.Second
)

// SummaryRequest asks for the summary of one region.
type SummaryRequest struct {
	Region string
	// IsSpilling makes this node count in the region's Summary.SpillingNodeCount.
	IsSpilling bool
	// ClosesConnection is set if the request will probably not be repeated.
	ClosesConnection bool
}

// summaryPoll collects the requests of one tick.
type summaryPoll struct {
	*Placer
	now      time.Duration
	requests []SummaryRequest
}

// listDueSummaries returns the summaries that should be fetched now.
func (p *Placer) listDueSummaries(now time.Duration) []SummaryRequest {
	if p.isOrderOutdated {
		p.sortRemotes()
		slices.SortStableFunc(p.regions, compareDistances)
		p.isOrderOutdated = false
	}
	poll := summaryPoll{Placer: p, now: now}
	poll.trackSpillTargets()
	needsRoom := poll.trackNeighbors()
	poll.trackRestrictedRegions()
	if p.isHeartbeatOverdue(now) {
		for _, r := range p.references {
			poll.fetchIfDue(r, min(busySummaryInterval, now-p.feed.heartbeatTime-loadreport.OverdueAge+1))
		}
	}
	poll.trackInterests()
	if needsRoom || now < p.searchEndTime {
		poll.exploreRegion()
	}
	return poll.requests
}

func (p *summaryPoll) fetchIfDue(r *remoteRegion, interval time.Duration) bool {
	if r.isFetching || r.hasBeenFetched && p.now-r.fetchTime < interval {
		return false
	}
	r.isFetching, r.hasBeenFetched, r.fetchTime = true, true, p.now
	p.requests = append(p.requests, SummaryRequest{
		Region: r.Name, IsSpilling: r.isSpillTarget && r.wasAvailableAt(p.now), ClosesConnection: len(p.unprobedRegions) > 0,
	})
	return true
}

// trackSpillTargets polls the regions in which this node has placed viewers since their last summaries.
func (p *summaryPoll) trackSpillTargets() {
	for _, r := range p.remotes {
		if r.isSpillTarget = r.wasAvailableAt(p.now) && r.pool.usable.pending.count > 0; r.isSpillTarget {
			p.fetchIfDue(r, busySummaryInterval)
		}
	}
}

// trackNeighbors polls the nearest regions until their room could take the whole local audience, and reports whether it cannot.
func (p *summaryPoll) trackNeighbors() (needsRoom bool) {
	isBusy, maxPressure := p.isShortOfCapacity(), p.local.getPressure()/levelingFactor
	var room, freeSlotCount float64
	var trackedCount, targetCount int
	for _, r := range p.regions {
		if r.rtt == 0 {
			break
		}
		isAvailable := r.wasAvailableAt(p.now)
		isBetter := isAvailable && (r.pool.room >= 1 || r.pool.getPressure() < maxPressure)
		hasNeededSlots := isAvailable && freeSlotCount < p.local.viewerCount && r.pool.estimateFreeSlotCount(&r.pool.usable) >= 1
		if r.IsRestricted || trackedCount >= nearRegionCount && !isBetter && !hasNeededSlots {
			continue
		}
		r.isSpillTarget = r.isSpillTarget || isBusy && isBetter && targetCount < minNeighborCount
		p.trackNeighbor(r)
		if isBetter {
			room, targetCount = room+max(r.pool.room, 0), targetCount+1
		} else if r.isFetching && !r.hasSummary && !r.hasFailed {
			targetCount++ // Its first summary will probably show room.
		}
		if hasNeededSlots {
			freeSlotCount += r.pool.estimateFreeSlotCount(&r.pool.usable)
		}
		if trackedCount++; trackedCount == maxNeighborCount || targetCount >= minNeighborCount && room >= p.local.viewerCount {
			return false
		}
	}
	return true
}

func (p *summaryPoll) trackNeighbor(r *remoteRegion) {
	// A region without edges is starting or has failed, and may return at any time.
	if r.isSpillTarget || !r.wasAvailableAt(p.now) || len(r.pool.edges) == 0 {
		p.fetchIfDue(r, busySummaryInterval)
	} else {
		p.fetchIfDue(r, idleSummaryInterval)
	}
}

// trackRestrictedRegions polls the nearest ones, so that the first of their viewers to ask this node need not return by rebalancing.
func (p *summaryPoll) trackRestrictedRegions() {
	remainingCount := min(minNeighborCount, len(p.restrictedRemotes))
	for _, r := range p.regions[:min(len(p.regions), maxNeighborCount)] {
		if remainingCount > 0 && r.IsRestricted && r.rtt > 0 {
			remainingCount--
			p.fetchIfDue(r, idleSummaryInterval)
		}
	}
}

// trackInterests polls the homes and sources of viewers, least recently fetched first. The region
// of a viewer's unknown edge polls that viewer's home, and so is among the requesters.
func (p *summaryPoll) trackInterests() {
	p.interests = slices.DeleteFunc(p.interests, func(r *remoteRegion) bool {
		r.isInterest = p.now < max(r.homeEndTime, r.sourceEndTime, r.requesterEndTime)
		return !r.isInterest
	})
	slices.SortStableFunc(p.interests, func(a, b *remoteRegion) int { return cmp.Compare(a.fetchTime, b.fetchTime) })
	fetchCount, hasRetried := 0, false
	for _, r := range p.interests {
		if fetchCount == maxInterestFetchCount || r.hasFailed && hasRetried {
			continue
		}
		if p.now < r.sourceEndTime && p.fetchIfDue(r, sourceSummaryInterval) || p.now < r.homeEndTime && p.fetchIfDue(r, busySummaryInterval) ||
			p.now < min(p.searchEndTime, r.requesterEndTime) && p.fetchIfDue(r, searchSummaryInterval) {
			fetchCount, hasRetried = fetchCount+1, hasRetried || r.hasFailed
		}
	}
}

// exploreRegion fetches the nearest region that is due and has no current summary with edges.
func (p *summaryPoll) exploreRegion() {
	for rank, r := range p.regions {
		if r.wasAvailableAt(p.now) && len(r.pool.edges) > 0 || r.IsRestricted && rank >= nearRegionCount && p.now >= p.searchEndTime {
			continue
		}
		if p.fetchIfDue(r, max(searchSummaryInterval, time.Duration(rank)*explorationIntervalPerRank)) {
			// A region that is short of capacity repeats its search, and all regions are short at once in a surge.
			p.requests[len(p.requests)-1].ClosesConnection = len(p.regions) > nearRegionCount && (rank >= maxNeighborCount || !p.isShortOfCapacity())
			return
		}
	}
}
