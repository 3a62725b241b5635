package placement

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// A summary is fetched every idleSummaryInterval, and every busySummaryInterval
	// while viewers may be placed from it. It expires after summaryTimeout.
	idleSummaryInterval = 10 * time.Second
	busySummaryInterval = time.Second
	summaryTimeout      = idleSummaryInterval + 5*time.Second
	// searchSummaryInterval is the least time between two searches of a region for room, or for a viewer's unknown edge.
	searchSummaryInterval = 5 * time.Second
	// freshSummaryAge is the oldest summary that justifies a placement which the viewer could do without.
	freshSummaryAge = 2500 * time.Millisecond
	// interestTimeout is how long a region is tracked after a request or report has named it.
	interestTimeout = 10 * time.Second

	// A fetch is overdue after handshakeRoundTripCount round trips and fetchDelayMargin.
	handshakeRoundTripCount = 4
	fetchDelayMargin        = 200 * time.Millisecond

	// Summaries are fetched at the busy rate from busyMargin below
	// SpillUtilization, or when fewer than busyMargin of the slots are free.
	busyMargin = 0.15
	// rttRiseDivisor slows a rise of the measured RTT, which is usually queueing.
	rttRiseDivisor = 16
)

// Region describes another region that has steering nodes.
type Region struct {
	Name string
	// IsUpstream is set if the region has a replica or shield that the local shields read from, and so shows whether the stream continues.
	IsUpstream bool
	// IsRestricted is set if the region serves only the viewers whose home it is.
	IsRestricted bool
}

// remoteRegion is another region, known through its summaries.
type remoteRegion struct {
	Region
	id wire.RegionID
	// pool is the Placer's emptyPool unless hasSummary is set.
	pool       *pool
	hasSummary bool
	// isCutOff is Summary.IsCutOff.
	isCutOff bool
	// rtt is 0 until the first probe or summary.
	rtt, nextProbeTime time.Duration
	summaryTime        time.Duration
	// hasFailed is set from failureTime, the first failed fetch, until the next summary.
	hasFailed   bool
	failureTime time.Duration

	isFetching, hasBeenFetched bool
	fetchTime                  time.Duration
	// isSpillTarget is set while this node places viewers in the region, or is about to.
	isSpillTarget bool
	// homeEndTime ends the region's role as some viewers' home, and sourceEndTime as a source of rebalanced viewers.
	homeEndTime, sourceEndTime time.Duration
	// requesterEndTime ends the period in which the region counts as polling the local summary.
	requesterEndTime time.Duration
	// isInterest is set while the region is in Placer.interests.
	isInterest bool
}

// wasAvailableAt reports whether the last summary was current at time at, and no fetch had failed since.
func (r *remoteRegion) wasAvailableAt(at time.Duration) bool {
	return r.hasSummary && at-r.summaryTime < summaryTimeout && (!r.hasFailed || r.failureTime > at)
}

func (r *remoteRegion) isFetchOverdue(now time.Duration) bool {
	return r.isFetching && now-r.fetchTime > handshakeRoundTripCount*r.rtt+fetchDelayMargin
}

func (r *remoteRegion) isFresh(now time.Duration) bool {
	return r.wasAvailableAt(now) && now-r.summaryTime <= freshSummaryAge
}

// SetRemoteRegions sets the other regions.
func (p *Placer) SetRemoteRegions(regions []Region) {
	previous := p.regionsByName
	p.regions, p.unprobedRegions, p.references = nil, nil, nil
	p.regionsByName, p.regionsByID, p.restrictedRemotes = map[string]*remoteRegion{}, map[wire.RegionID]*remoteRegion{}, map[string]*remoteRegion{}
	// Different discovery orders keep all nodes from connecting to one region at once.
	for _, index := range p.random.Perm(len(regions)) {
		r := previous[regions[index].Name]
		if r == nil {
			r = &remoteRegion{id: wire.ComputeRegionID(regions[index].Name), pool: p.emptyPool}
		}
		r.Region = regions[index]
		p.regions, p.regionsByName[r.Name], p.regionsByID[r.id] = append(p.regions, r), r, r
		if r.IsRestricted {
			p.restrictedRemotes[r.Name] = r
		}
		if r.rtt == 0 {
			p.unprobedRegions = append(p.unprobedRegions, r)
		}
		if r.IsUpstream {
			p.references = append(p.references, r)
		}
	}
	if len(p.references) == 0 { // No other region is known to have a replica.
		p.references = slices.Clone(p.regions[:min(minNeighborCount, len(p.regions))])
	}
	isRemoved := func(r *remoteRegion) bool { return p.findRemote(r.Name) == nil }
	p.remotes, p.interests, p.isOrderOutdated = slices.DeleteFunc(p.remotes, isRemoved), slices.DeleteFunc(p.interests, isRemoved), true
	p.sortRemotes()
}

func (p *Placer) findRemote(name string) *remoteRegion { return p.regionsByName[name] }

// extendInterest sets endTime, a field of r, to value.
func (p *Placer) extendInterest(r *remoteRegion, endTime *time.Duration, value time.Duration) {
	if *endTime = value; !r.isInterest {
		r.isInterest, p.interests = true, append(p.interests, r)
	}
}

// addRemote makes room for the first summary of r. It discards expired ones, except those that a cut-off node relies on.
func (p *Placer) addRemote(now time.Duration, r *remoteRegion) {
	if len(p.remotes) >= maxNeighborCount {
		p.remotes = slices.DeleteFunc(p.remotes, func(other *remoteRegion) bool {
			if now-other.summaryTime >= summaryTimeout && (!p.feed.hasLostFeed() || (p.feed.heartbeatTime-other.summaryTime).Abs() >= summaryTimeout) {
				other.hasSummary, other.isSpillTarget, other.pool = false, false, p.emptyPool
			}
			return !other.hasSummary
		})
	}
	r.hasSummary, r.pool, p.remotes = true, newPool(&p.settings), append(p.remotes, r)
}

func (p *Placer) sortRemotes() {
	slices.SortStableFunc(p.remotes, compareDistances)
	p.unrestrictedRemotes = slices.DeleteFunc(append(p.unrestrictedRemotes[:0], p.remotes...), func(r *remoteRegion) bool { return r.IsRestricted })
}

// isShortOfCapacity reports whether the local region spills or is about to.
func (p *Placer) isShortOfCapacity() bool {
	return p.local.getPressure() >= float64(p.settings.SpillUtilization)-busyMargin ||
		p.local.estimateFreeSlotFraction(&p.local.usable) < busyMargin
}

// HandleSummary stores a summary that Tick asked for. rtt is the round trip to the node that sent it.
func (p *Placer) HandleSummary(now time.Duration, region string, summary *Summary, rtt time.Duration) {
	r := p.findRemote(region)
	if r == nil {
		return
	}
	if !r.hasSummary {
		p.addRemote(now, r)
	}
	if rtt = max(rtt, 1); r.rtt == 0 || rtt < r.rtt {
		r.rtt = rtt
	}
	r.rtt += (rtt - r.rtt) / rttRiseDivisor
	r.isFetching, r.hasFailed, r.summaryTime = false, false, now
	if summary.HasSteadyFeed {
		// The summary was taken after the fetch began, so this never overstates the progress.
		p.progress.includeHeartbeat(r.fetchTime-summary.HeartbeatAge-fallbackDelay, summary.TimelinePosition)
	}
	isListed := r.pool.applySummary(now, summary, func(*edge) bool { return true })
	r.pool.removeEdges(func(e *edge) bool { return !isListed[e.candidate.ID] })
	r.pool.pendingScale = float64(max(p.settings.NodeCount, summary.SpillingNodeCount)) * min(p.local.pendingScale, 1)
	r.pool.refreshStates(now, summaryTimeout, &p.progress)
	r.pool.mayHaveLostEdge = summary.MayHaveLostEdge
	r.isCutOff, p.isOrderOutdated = summary.IsCutOff, true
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
