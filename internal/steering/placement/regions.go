package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A summary is fetched every idleSummaryInterval, and every busySummaryInterval
	// while viewers may be placed from it. It expires after summaryTimeout.
	idleSummaryInterval = 10 * time.Second
	busySummaryInterval = time.Second
	summaryTimeout      = idleSummaryInterval + 5*time.Second
	// fullSummaryInterval applies to a neighbor without headroom. At a global peak that is every neighbor.
	fullSummaryInterval = 5 * time.Second
	// discoveryInterval paces the first fetch from each region, which measures its RTT.
	discoveryInterval = time.Second

	// The nearest regions are tracked until targetNeighborCount of them have
	// headroom. A full mesh would cost 4,680 connections with 40 regions.
	targetNeighborCount = 3
	maxNeighborCount    = 8

	// Summaries are fetched at the busy rate from busyMargin below
	// SpillUtilization, or when fewer than busyMargin of the slots are free.
	busyMargin = 0.15
	// rttRiseDivisor slows a rise of the measured RTT, which is usually queueing.
	rttRiseDivisor = 16
)

// remoteRegion is another region, known through its summaries.
type remoteRegion struct {
	name string
	pool *pool
	// rtt is 0 until the first summary.
	rtt         time.Duration
	isAvailable bool
	summaryTime time.Duration

	isFetching bool
	fetchCount int
	fetchTime  time.Duration
	// homeEndTime is when the region stops counting as some viewers' home.
	homeEndTime time.Duration
}

// SetRemoteRegions sets the names of the other regions that have steering nodes.
func (p *Placer) SetRemoteRegions(names []string) {
	p.remotes = slices.DeleteFunc(p.remotes, func(r *remoteRegion) bool { return !slices.Contains(names, r.name) })
	for _, name := range names {
		if p.findRemote(name) == nil {
			p.remotes = append(p.remotes, &remoteRegion{name: name, pool: newPool()})
		}
	}
	// Different discovery orders keep all nodes from connecting to one region at once.
	p.random.Shuffle(len(p.remotes), func(i, j int) { p.remotes[i], p.remotes[j] = p.remotes[j], p.remotes[i] })
	p.sortRemotes()
}

func (p *Placer) findRemote(name string) *remoteRegion {
	if index := slices.IndexFunc(p.remotes, func(r *remoteRegion) bool { return r.name == name }); index >= 0 {
		return p.remotes[index]
	}
	return nil
}

func (p *Placer) sortRemotes() {
	slices.SortStableFunc(p.remotes, func(a, b *remoteRegion) int { return cmp.Compare(a.rtt, b.rtt) })
}

// IsShortOfCapacity reports whether the local region spills or is about to.
func (p *Placer) IsShortOfCapacity() bool {
	return !p.local.hasHeadroom(float64(p.settings.SpillUtilization)-busyMargin) || p.local.estimateFreeSlotFraction(&p.local.usable) < busyMargin
}

// listDueSummaries returns the regions whose summary should be fetched now.
func (p *Placer) listDueSummaries(now time.Duration) []string {
	var names []string
	fetchIfDue := func(r *remoteRegion, interval time.Duration) {
		if !r.isFetching && (r.fetchCount == 0 || now-r.fetchTime >= interval) {
			r.isFetching, r.fetchTime = true, now
			r.fetchCount++
			names = append(names, r.name)
		}
	}
	isBusy := p.IsShortOfCapacity()
	for _, r := range p.listNeighbors() {
		fetchIfDue(r, p.chooseSummaryInterval(r, isBusy))
	}
	for _, r := range p.remotes {
		if now < r.homeEndTime {
			fetchIfDue(r, busySummaryInterval)
		}
	}
	if r := p.findUnmeasuredRegion(); r != nil && now >= p.nextDiscoveryTime {
		p.nextDiscoveryTime = now + discoveryInterval
		fetchIfDue(r, busySummaryInterval)
	}
	return names
}

func (p *Placer) chooseSummaryInterval(neighbor *remoteRegion, isBusy bool) time.Duration {
	switch {
	case !neighbor.isAvailable || len(neighbor.pool.edges) == 0:
		return busySummaryInterval // It is starting or has failed, and may return at any time.
	case !isBusy:
		return idleSummaryInterval
	case neighbor.pool.usable.pending.count > 0 || p.canTakeSpill(neighbor):
		return busySummaryInterval
	}
	return fullSummaryInterval
}

// listNeighbors returns the nearest regions, as far as needed to include targetNeighborCount with headroom.
func (p *Placer) listNeighbors() []*remoteRegion {
	var neighbors []*remoteRegion
	headroomCount := 0
	for _, r := range p.remotes {
		if r.rtt > 0 && len(neighbors) < maxNeighborCount && headroomCount < targetNeighborCount {
			neighbors = append(neighbors, r)
			if r.isAvailable && r.pool.hasHeadroom(float64(p.settings.SpillUtilization)-busyMargin) {
				headroomCount++
			}
		}
	}
	return neighbors
}

// findUnmeasuredRegion returns the least tried region without an RTT, so that a dead one does not hide the others.
func (p *Placer) findUnmeasuredRegion() *remoteRegion {
	var found *remoteRegion
	for _, r := range p.remotes {
		if r.rtt == 0 && !r.isFetching && (found == nil || r.fetchCount < found.fetchCount) {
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
	r.isFetching, r.isAvailable, r.summaryTime = false, true, now
	isListed := r.pool.applySummary(now, summary, func(*edge) bool { return true })
	r.pool.removeEdges(func(e *edge) bool { return !isListed[e.candidate.ID] })
	r.pool.pendingScale = float64(max(p.settings.NodeCount, summary.SpillingNodeCount))
	r.pool.refreshStates(now, summaryTimeout, &p.progress)
	p.sortRemotes()
}

// HandleSummaryFailure records that no steering node of region answered.
func (p *Placer) HandleSummaryFailure(region string) {
	if r := p.findRemote(region); r != nil {
		r.isFetching, r.isAvailable = false, false
	}
}
