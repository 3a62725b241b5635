package placement

import (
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
	// extrapolationTimeout is how long a load is extrapolated from placements
	// alone. Departures are invisible, so after it the region's mean is a better guess.
	extrapolationTimeout = 10 * loadreport.Interval
)

// totals is a sum over edges.
type totals struct {
	capacity, baseLoad float64
	slots, freeSlots   float64
	pending            placements
}

func (t *totals) addEdge(e *edge, sign float64) {
	t.capacity += sign * e.capacity
	t.baseLoad += sign * e.baseLoad
	t.slots += sign * e.slots
	t.freeSlots += sign * (e.freeSlots - e.foreignPending.count)
	t.pending.addPlacements(placements{count: sign * e.pending.total.count, weight: sign * e.pending.total.weight})
}

// pool is the edges of one region, as seen by this steering node.
type pool struct {
	edges     []*edge
	edgesByID map[wire.EdgeID]*edge
	rings     ringTable
	quality   qualityTable

	// pendingScale is the number of placements by all nodes that one placement
	// by this node stands for.
	pendingScale float64
	// arrivalsEndTime is when the last arrival on any edge stops being recent.
	arrivalsEndTime time.Duration

	// The fields below are derived by refreshStates.
	usable totals
	// meanDemand is in bit/s. Until an edge reports one, it is capacity per viewer slot.
	meanDemand      float64
	isDemandKnown   bool
	hasActiveEdge   bool
	renditionCounts [media.MaxRenditionCount]int
}

func newPool() *pool {
	return &pool{edgesByID: map[wire.EdgeID]*edge{}, pendingScale: 1}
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
			candidate:   wire.Candidate{ID: id, Address: report.Address, HTTPSHost: report.HTTPSHost},
			index:       len(p.edges),
			report:      *report,
			sampleTime:  now - extrapolationTimeout,
			receiveTime: now,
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
	hasBaseline := e.isSameIncarnation(report) && report.ArrivalCount >= e.report.ArrivalCount
	arrivedCount := float64(report.ArrivalCount - e.report.ArrivalCount)
	placedCount := e.setReport(now, sampleTime, report)
	p.quality.recordSamples(now, e, report.Networks)
	if !hasBaseline {
		return
	}
	p.updatePendingScale(placedCount, arrivedCount, nodeCount)
	if arrivedCount > 0 {
		p.arrivalsEndTime = now + reportTimeout
	}
	// Tickets that go unused on every edge are no evidence against this one.
	if now < p.arrivalsEndTime {
		e.health.observeArrivals(placedCount, arrivedCount)
	}
}

// updatePendingScale moves pendingScale toward one report's ratio of all
// arrivals to own placements. The old value weighs as much as the unreported
// placements. That matters at the start of a surge, when a report covers few
// placements and many of those viewers are still on their way.
func (p *pool) updatePendingScale(placedCount, arrivedCount float64, nodeCount int) {
	weight := minScaleWeight + p.usable.pending.count
	scale := (weight*p.pendingScale + arrivedCount) / (weight + placedCount)
	p.pendingScale = min(max(scale, 1), maxScaleFactor*float64(nodeCount))
}

// refreshStates recomputes the derived fields of the pool and its edges.
func (p *pool) refreshStates(now, silenceTimeout time.Duration, progress *streamProgress) {
	meanFloor := p.deriveMeans()
	p.markSlowEdges(now)
	p.usable, p.hasActiveEdge = totals{}, false
	for _, e := range p.edges {
		e.state = e.classifyState(now, silenceTimeout, progress)
		e.deriveLoad(p.meanDemand, meanFloor)
		if e.state.isUsable() {
			p.usable.addEdge(e, 1)
		}
		p.hasActiveEdge = p.hasActiveEdge || e.state == EdgeActive
	}
}

// deriveMeans sets the mean demand and the rendition mix, and returns the mean floor per viewer.
func (p *pool) deriveMeans() float64 {
	var demandSum, demandWeight, floorLoad, viewerCount, capacity, maxViewers float64
	p.renditionCounts = [media.MaxRenditionCount]int{}
	for _, e := range p.edges {
		report := &e.report
		capacity += float64(report.Capacity)
		maxViewers += float64(report.MaxViewers)
		floorLoad += float64(report.FloorLoad)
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
			e.pending, e.foreignPending, e.sampleTime = pendingQueue{}, placements{}, now
		}
	}
}

// getLoad returns the estimated demand on e in bit/s.
func (p *pool) getLoad(e *edge) float64 {
	return e.baseLoad + p.pendingScale*p.meanDemand*e.pending.total.weight
}

// estimateFreeSlots returns the estimated number of viewers that e can still admit.
func (p *pool) estimateFreeSlots(e *edge) float64 {
	return e.freeSlots - e.foreignPending.count - p.pendingScale*e.pending.total.count
}

// getUtilization returns estimated demand over capacity. sum must not be empty.
func (p *pool) getUtilization(sum *totals) float64 {
	return (sum.baseLoad + p.pendingScale*p.meanDemand*sum.pending.weight) / sum.capacity
}

// estimateFreeSlotFraction returns the estimated fraction of slots that are free. sum must not be empty.
func (p *pool) estimateFreeSlotFraction(sum *totals) float64 {
	return (sum.freeSlots - p.pendingScale*sum.pending.count) / sum.slots
}

// hasHeadroom reports whether the usable edges are below maxUtilization and have free slots.
func (p *pool) hasHeadroom(maxUtilization float64) bool {
	return p.usable.capacity > 0 && p.getUtilization(&p.usable) < maxUtilization && p.estimateFreeSlotFraction(&p.usable) > 0
}

// chargePlacement records a placement on e.
func (p *pool) chargePlacement(now time.Duration, e *edge, weight float64) {
	added := placements{count: 1, weight: weight}
	e.pending.pushPlacements(now, added)
	if e.state.isUsable() {
		p.usable.pending.addPlacements(added)
	}
}
