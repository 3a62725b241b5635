package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MaxEdgeCount bounds the edges of one region.
	MaxEdgeCount = 4096
	// maxScaleFactor bounds pendingScale at this multiple of the steering node count.
	maxScaleFactor = 4
	// minScaleWeight, in placements, keeps the sampling error of pendingScale near 3% at any join rate.
	minScaleWeight = 300
	// recoveryWeight, in placements, draws a pendingScale below 1 back to 1, so that it does not outlast the unused tickets.
	recoveryWeight = 10
	// extrapolationTimeout is how long a load is extrapolated from placements
	// alone. Departures are invisible, so after it the region's mean is a better guess.
	extrapolationTimeout = 10 * loadreport.Interval
)

// totals is a sum over edges.
type totals struct {
	capacity, baseLoad float64
	slots, freeSlots   float64
	// maxFreeSlots counts expected departures, and no placement of another node.
	maxFreeSlots float64
	pending      placements
}

func (t *totals) addEdge(e *edge, sign float64) {
	t.capacity += sign * e.capacity
	t.baseLoad += sign * e.baseLoad
	t.slots += sign * e.slots
	t.freeSlots += sign * (e.freeSlots - e.foreignPending.count)
	t.maxFreeSlots += sign * e.getTicketLimit(e.expectedDepartureCount)
	t.pending.addPlacements(placements{count: sign * e.pending.total.count, weight: sign * e.pending.total.weight})
}

// pool is the edges of one region, as seen by this steering node.
type pool struct {
	settings  *Settings
	edges     []*edge
	edgesByID map[wire.EdgeID]*edge
	rings     ringTable
	quality   qualityTable

	// pendingScale is the number of placements by all nodes that one placement
	// by this node stands for. It is below 1 while tickets go unused.
	pendingScale float64
	// arrivalsEndTime is when the last arrival on any edge stops being recent.
	arrivalsEndTime time.Duration
	// holdEndTime is edgeLossHold after the last edge failure. mayHaveLostEdge is set while an edge is overdue.
	holdEndTime     time.Duration
	mayHaveLostEdge bool

	// The fields below are derived by refreshStates. open is the usable edges with spare slots.
	usable, open totals
	slotReserve  float64
	// room is the number of viewers that the pool can gain at their whole demand.
	room float64
	// viewerCount includes the edges that are not usable.
	viewerCount float64
	// isLoadAssumed is set if there are usable edges, and the load of all is assumed.
	isLoadAssumed bool
	// reportedUtilization is from the last time at which an edge reported on time.
	reportedUtilization float64
	// meanDemand is in bit/s. Until an edge reports one, it is capacity per viewer slot.
	meanDemand    float64
	isDemandKnown bool
	hasActiveEdge bool
	// hasConfirmedEdge is set if a usable edge is confirmed.
	hasConfirmedEdge bool
	renditionCounts  [media.MaxRenditionCount]int
}

func newPool(settings *Settings) *pool {
	return &pool{settings: settings, edgesByID: map[wire.EdgeID]*edge{}, pendingScale: 1}
}

// findOrAddEdge returns the edge that report describes, or nil if the pool is full.
func (p *pool) findOrAddEdge(now time.Duration, report *loadreport.Report) *edge {
	id := wire.ComputeEdgeID(report.Name)
	e := p.edgesByID[id]
	if e == nil {
		if len(p.edges) >= MaxEdgeCount {
			return nil
		}
		e = &edge{
			candidate:     wire.Candidate{ID: id, Address: report.Address, HTTPSHost: report.HTTPSHost},
			index:         len(p.edges),
			report:        *report,
			sampleTime:    now - extrapolationTimeout,
			receiveTime:   now,
			isLoadAssumed: true,
			health:        edgeHealth{aliveTime: now},
		}
		p.edges, p.edgesByID[id] = append(p.edges, e), e
		p.quality.invalidate()
	}
	if capacity := float64(report.Capacity); capacity > e.ringWeight {
		e.ringWeight = capacity
		p.rings.invalidate()
	}
	return e
}

func (p *pool) removeEdges(shouldRemove func(*edge) bool) {
	previousCount := len(p.edges)
	if p.edges = slices.DeleteFunc(p.edges, shouldRemove); len(p.edges) == previousCount {
		return
	}
	clear(p.edgesByID)
	for index, e := range p.edges {
		e.index, p.edgesByID[e.candidate.ID] = index, e
	}
	p.rings.invalidate()
	p.quality.invalidate()
}

// applyReport stores a report that came directly from e.
func (p *pool) applyReport(now time.Duration, e *edge, report *loadreport.Report, nodeCount int) {
	sampleTime, isNewest := e.estimateSampleTime(now, report)
	if !isNewest {
		return
	}
	if e.hasReport && !e.isSameIncarnation(report) && !e.health.isUnreachable {
		p.holdEndTime = now + edgeLossHold
	}
	hasBaseline := e.isSameIncarnation(report) && report.ArrivalCount >= e.report.ArrivalCount
	arrivedCount := float64(report.ArrivalCount - e.report.ArrivalCount)
	placed := e.setReport(now, sampleTime, report)
	p.quality.recordSamples(now, e, report.Networks)
	if !hasBaseline {
		return
	}
	p.updatePendingScale(placed.count, arrivedCount, nodeCount)
	if arrivedCount > 0 {
		p.arrivalsEndTime = now + reportTimeout
	}
	// Tickets that go unused on every edge are no evidence against this one.
	if now < p.arrivalsEndTime {
		e.health.observeArrivals(placed.firstAttemptCount, arrivedCount)
	}
}

// updatePendingScale moves pendingScale toward one report's ratio of all
// arrivals to own placements. The old value weighs as much as the unreported
// placements. That matters at the start of a surge, when a report covers few
// placements and many of those viewers are still on their way.
func (p *pool) updatePendingScale(placedCount, arrivedCount float64, nodeCount int) {
	priorWeight, pendingCount := float64(minScaleWeight), p.usable.pending.count
	if p.pendingScale < 1 {
		priorWeight = recoveryWeight
	}
	scale := (priorWeight*max(p.pendingScale, 1) + pendingCount*p.pendingScale + arrivedCount) / (priorWeight + pendingCount + placedCount)
	p.pendingScale = min(scale, maxScaleFactor*float64(nodeCount))
}

// refreshStates recomputes the derived fields of the pool and its edges.
func (p *pool) refreshStates(now, silenceTimeout time.Duration, progress *feedProgress) {
	meanFloor := p.deriveMeans()
	p.markSlowEdges(now)
	p.usable, p.hasActiveEdge, p.hasConfirmedEdge = totals{}, false, false
	hasKnownLoad := false
	for _, e := range p.edges {
		e.state = e.classifyState(now, silenceTimeout, progress)
		e.deriveLoad(p.meanDemand, meanFloor)
		if e.state.isUsable() {
			p.usable.addEdge(e, 1)
			hasKnownLoad = hasKnownLoad || !e.isLoadAssumed
			p.hasConfirmedEdge = p.hasConfirmedEdge || e.isConfirmed()
		}
		p.hasActiveEdge = p.hasActiveEdge || e.state == EdgeActive
	}
	p.isLoadAssumed = p.usable.capacity > 0 && !hasKnownLoad
	if p.hasActiveEdge {
		p.reportedUtilization = p.usable.baseLoad / p.usable.capacity
	}
	p.refreshRoom()
}

// deriveMeans sets the mean demand and the rendition mix, and returns the mean floor of a joining viewer.
func (p *pool) deriveMeans() float64 {
	var demandSum, demandWeight, floorLoad, viewerCount, capacity, maxViewers float64
	p.renditionCounts = [media.MaxRenditionCount]int{}
	for _, e := range p.edges {
		report := &e.report
		capacity += float64(report.Capacity)
		maxViewers += float64(report.MaxViewers)
		floorLoad += float64(cmp.Or(report.JoinFloorLoad, report.FloorLoad))
		viewerCount += float64(report.ViewerCount)
		if report.MeanDemand > 0 {
			demandSum += float64(report.MeanDemand) * float64(report.ViewerCount+1)
			demandWeight += float64(report.ViewerCount + 1)
		}
		for index, count := range report.RenditionViewerCounts {
			p.renditionCounts[index] += max(count, 0)
		}
	}
	p.meanDemand, p.isDemandKnown = capacity/max(maxViewers, 1), demandWeight > 0
	if p.isDemandKnown {
		p.meanDemand = demandSum / demandWeight
	}
	p.viewerCount = viewerCount
	return floorLoad / max(viewerCount, 1)
}

// assumeMeanLoad gives the region's utilization to each silent edge whose own is
// unknown. Taking such an edge as idle would direct a surge at it.
func (p *pool) assumeMeanLoad(now time.Duration) {
	var reference totals
	for _, e := range p.edges {
		if e.state == EdgeActive || !p.hasActiveEdge && e.state.isUsable() {
			reference.addEdge(e, 1)
		}
	}
	if reference.capacity == 0 {
		return
	}
	utilization := p.getUtilization(&reference)
	if !p.hasActiveEdge {
		utilization = min(utilization, 1) // Nothing else stops placements from accumulating.
	}
	for _, e := range p.edges {
		if e.state == EdgeSilent && (now-e.sampleTime >= extrapolationTimeout || !e.hasReport && p.hasActiveEdge) {
			e.report.Demand = int64(utilization * e.capacity)
			e.pending, e.foreignPending, e.sampleTime, e.isLoadAssumed = pendingQueue{}, placements{}, now, true
		}
	}
}

// chargePlacement records a placement on e.
func (p *pool) chargePlacement(now time.Duration, e *edge, added placements) {
	e.pending.pushPlacements(now, added)
	if e.state.isUsable() {
		p.usable.pending.addPlacements(added)
	}
	if !e.isOpen {
		return
	}
	p.open.pending.addPlacements(added)
	p.room -= p.pendingScale * added.weight
	if !p.hasSpareSlots(e) {
		p.refreshRoom()
	}
}
