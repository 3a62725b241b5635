package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// A summary is fetched every idleSummaryInterval, and every busySummaryInterval
	// while viewers may be placed from it. It expires after summaryTimeout.
	idleSummaryInterval = 10 * time.Second
	busySummaryInterval = time.Second
	summaryTimeout      = idleSummaryInterval + 5*time.Second
	// searchSummaryInterval applies to regions that have shown no edge, and to all while a viewer's edge is unknown.
	searchSummaryInterval = 5 * time.Second
	// freshSummaryAge is the oldest summary that justifies a placement which the viewer could do without.
	freshSummaryAge = 2500 * time.Millisecond
	// interestTimeout is how long a region is tracked after a request or report has named it.
	interestTimeout = 10 * time.Second

	// A fetch is overdue after handshakeRoundTripCount round trips and fetchDelayMargin.
	handshakeRoundTripCount = 4
	fetchDelayMargin        = 200 * time.Millisecond

	// minNeighborCount is the fewest regions with room that a node tracks.
	minNeighborCount = 3
	// Summaries are fetched at the busy rate from busyMargin below
	// SpillUtilization, or when fewer than busyMargin of the slots are free.
	busyMargin = 0.15
	// rttRiseDivisor slows a rise of the measured RTT, which is usually queueing.
	rttRiseDivisor = 16
)

// Region describes another region that has steering nodes.
type Region struct {
	Name string
	// HasOrigin is set if the region has an origin replica, and so shows whether the stream continues.
	HasOrigin bool
	// IsRestricted is set if the region serves only the viewers whose home it is.
	IsRestricted bool
}

// remoteRegion is another region, known through its summaries.
type remoteRegion struct {
	Region
	id wire.RegionID
	// isReference is set if the region is queried whether the stream continues when this node loses it.
	isReference bool
	pool        *pool
	// rtt is 0 until the first summary.
	rtt         time.Duration
	summaryTime time.Duration
	// hasFailed is set from failureTime, the first failed fetch, until the next summary.
	hasFailed   bool
	failureTime time.Duration

	isFetching bool
	fetchCount int
	fetchTime  time.Duration
	// isSpillTarget is set while this node places viewers in the region, or is about to.
	isSpillTarget bool
	// homeEndTime ends the region's role as some viewers' home, and sourceEndTime as a source of rebalanced viewers.
	homeEndTime, sourceEndTime time.Duration
}

// wasAvailableAt reports whether the last summary was current at time at, and no fetch had failed since.
func (r *remoteRegion) wasAvailableAt(at time.Duration) bool {
	return r.rtt > 0 && at-r.summaryTime < summaryTimeout && (!r.hasFailed || r.failureTime > at)
}

func (r *remoteRegion) isFetchOverdue(now time.Duration) bool {
	return r.isFetching && now-r.fetchTime > handshakeRoundTripCount*r.rtt+fetchDelayMargin
}

func (r *remoteRegion) isFresh(now time.Duration) bool {
	return r.wasAvailableAt(now) && now-r.summaryTime <= freshSummaryAge
}

// SetRemoteRegions sets the other regions.
func (p *Placer) SetRemoteRegions(regions []Region) {
	remotes := make([]*remoteRegion, len(regions))
	for index, region := range regions {
		if remotes[index] = p.findRemote(region.Name); remotes[index] == nil {
			remotes[index] = &remoteRegion{id: wire.ComputeRegionID(region.Name), pool: newPool(&p.settings)}
		}
		remotes[index].Region = region
	}
	// Different discovery orders keep all nodes from connecting to one region at once.
	p.random.Shuffle(len(remotes), func(i, j int) { remotes[i], remotes[j] = remotes[j], remotes[i] })
	// If no other region is known to have a replica, any few regions are the reference.
	hasOrigin := slices.ContainsFunc(regions, func(region Region) bool { return region.HasOrigin })
	for index, r := range remotes {
		r.isReference = r.HasOrigin || !hasOrigin && index < minNeighborCount
	}
	p.remotes, p.restrictedRemotes = remotes, map[string]*remoteRegion{}
	for _, r := range remotes {
		if r.IsRestricted {
			p.restrictedRemotes[r.Name] = r
		}
	}
	p.sortRemotes()
}

func (p *Placer) findRemote(name string) *remoteRegion {
	if index := slices.IndexFunc(p.remotes, func(r *remoteRegion) bool { return r.Name == name }); index >= 0 {
		return p.remotes[index]
	}
	return nil
}

func (p *Placer) sortRemotes() {
	slices.SortStableFunc(p.remotes, func(a, b *remoteRegion) int { return cmp.Compare(a.rtt, b.rtt) })
	p.unrestrictedRemotes = slices.DeleteFunc(append(p.unrestrictedRemotes[:0], p.remotes...), func(r *remoteRegion) bool { return r.IsRestricted })
}

// isShortOfCapacity reports whether the local region spills or is about to.
func (p *Placer) isShortOfCapacity() bool {
	return p.local.getPressure() >= float64(p.settings.SpillUtilization)-busyMargin ||
		p.local.estimateFreeSlotFraction(&p.local.usable) < busyMargin
}

// SummaryRequest asks for the summary of one region.
type SummaryRequest struct {
	Region string
	// IsSpilling makes this node count in the region's Summary.SpillingNodeCount.
	IsSpilling bool
}

// listDueSummaries returns the summaries that should be fetched now.
func (p *Placer) listDueSummaries(now time.Duration) (requests []SummaryRequest) {
	fetchIfDue := func(r *remoteRegion, interval time.Duration) {
		if !r.isFetching && (r.fetchCount == 0 || now-r.fetchTime >= interval) {
			r.isFetching, r.fetchTime = true, now
			r.fetchCount++
			requests = append(requests, SummaryRequest{Region: r.Name, IsSpilling: r.isSpillTarget})
		}
	}
	p.trackNeighbors(now, fetchIfDue)
	p.trackRestrictedRegions(now, fetchIfDue)
	for _, r := range p.remotes {
		if r.isReference && p.isHeartbeatOverdue(now) {
			fetchIfDue(r, min(busySummaryInterval, now-p.stream.heartbeatTime-loadreport.OverdueAge+1))
		}
		if now < p.searchEndTime {
			fetchIfDue(r, searchSummaryInterval)
		}
		if now < r.sourceEndTime {
			fetchIfDue(r, sourceSummaryInterval)
		}
		if now < r.homeEndTime {
			fetchIfDue(r, busySummaryInterval)
		}
	}
	if r := p.findUndiscoveredRegion(); r != nil {
		fetchIfDue(r, searchSummaryInterval)
	}
	return requests
}

// trackNeighbors passes the nearest regions to fetchIfDue, until their room could take the whole local audience.
func (p *Placer) trackNeighbors(now time.Duration, fetchIfDue func(*remoteRegion, time.Duration)) {
	isBusy, maxPressure := p.isShortOfCapacity(), p.local.getPressure()/levelingFactor
	unplacedCount, targetCount := p.local.viewerCount, 0
	for _, r := range p.unrestrictedRemotes {
		isAvailable := r.wasAvailableAt(now)
		isBetter := isAvailable && (r.pool.room >= 1 || r.pool.getPressure() < maxPressure)
		r.isSpillTarget = isAvailable && (isBusy && isBetter && targetCount < minNeighborCount || r.pool.usable.pending.count > 0)
		switch {
		case r.isSpillTarget:
			fetchIfDue(r, busySummaryInterval)
		case targetCount >= minNeighborCount && unplacedCount <= 0, r.rtt == 0 && !isBusy:
			continue
		case !isAvailable || len(r.pool.edges) == 0:
			fetchIfDue(r, busySummaryInterval) // It is starting or has failed, and may return at any time.
		default:
			fetchIfDue(r, idleSummaryInterval)
		}
		if isBetter {
			unplacedCount, targetCount = unplacedCount-max(r.pool.room, 0), targetCount+1
		}
	}
}

// trackRestrictedRegions passes the nearest ones to fetchIfDue, so that the first of their viewers to ask this node need not return by rebalancing.
func (p *Placer) trackRestrictedRegions(now time.Duration, fetchIfDue func(*remoteRegion, time.Duration)) {
	trackedCount := 0
	for _, r := range p.remotes {
		if r.IsRestricted && r.rtt > 0 {
			r.isSpillTarget = r.wasAvailableAt(now) && r.pool.usable.pending.count > 0
			if trackedCount++; trackedCount <= minNeighborCount {
				fetchIfDue(r, idleSummaryInterval)
			}
		}
	}
}

// findUndiscoveredRegion returns the least tried region that has shown no edge, so that a dead one does not hide the others.
func (p *Placer) findUndiscoveredRegion() *remoteRegion {
	var found *remoteRegion
	for _, r := range p.remotes {
		if len(r.pool.edges) == 0 && !r.isFetching && (found == nil || r.fetchCount < found.fetchCount) {
			found = r
		}
	}
	return found
}

// HandleSummary stores a summary that Tick asked for. rtt is the round trip to the node that sent it.
func (p *Placer) HandleSummary(now time.Duration, region string, summary *Summary, rtt time.Duration) {
	r := p.findRemote(region)
	if r == nil {
		return
	}
	if rtt = max(rtt, 1); r.rtt == 0 || rtt < r.rtt {
		r.rtt = rtt
	}
	r.rtt += (rtt - r.rtt) / rttRiseDivisor
	r.isFetching, r.hasFailed, r.summaryTime = false, false, now
	if summary.HasSteadyStream {
		// The summary was taken after the fetch began, so this never overstates the progress.
		p.progress.includeHeartbeat(r.fetchTime-summary.HeartbeatAge-fallbackDelay, summary.TimelinePosition)
	}
	isListed := r.pool.applySummary(now, summary, func(*edge) bool { return true })
	r.pool.removeEdges(func(e *edge) bool { return !isListed[e.candidate.ID] })
	r.pool.pendingScale = float64(max(p.settings.NodeCount, summary.SpillingNodeCount)) * min(p.local.pendingScale, 1)
	r.pool.refreshStates(now, summaryTimeout, &p.progress)
	r.pool.mayHaveLostEdge = summary.MayHaveLostEdge
	p.sortRemotes()
}

// HandleSummaryFailure records that no steering node of region answered.
func (p *Placer) HandleSummaryFailure(now time.Duration, region string) {
	if r := p.findRemote(region); r != nil {
		if !r.hasFailed {
			r.hasFailed, r.failureTime = true, now
		}
		r.isFetching = false
	}
}
