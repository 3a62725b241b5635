package placement

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// arrivalDelay is the typical time from a placement to the viewer's attach request.
	arrivalDelay = 50 * time.Millisecond
	// maxClockDriftRatio is the inverse of the largest rate difference between two clocks, 200 ppm.
	maxClockDriftRatio = 5000
)

// edge is one node's knowledge of one edge.
type edge struct {
	candidate wire.Candidate
	// index is the position in pool.edges.
	index  int
	report loadreport.Report
	// hasReport is false while report is only an assumption from the configuration.
	hasReport bool
	// isLoadAssumed is set before the first report, and from extrapolationTimeout after the last.
	isLoadAssumed bool
	// ringWeight is the highest capacity seen. Orders use it because an
	// estimated capacity would reorder them with every report.
	ringWeight float64

	// sampleTime is when the edge took its last report, and receiveTime when it arrived.
	sampleTime, receiveTime time.Duration
	// clockOffset converts the edge's uptime to the local clock.
	clockOffset time.Duration

	pending pendingQueue
	// overlapCount placements of pending precede the report, which may therefore count them too.
	overlapCount float64
	// foreignPending is what the node that wrote a summary had placed beyond report.
	foreignPending placements

	// expectedDepartureCount is how many viewers leave before the next report, at the rate of the last one.
	expectedDepartureCount float64

	health edgeHealth
	stream streamState

	// isDegraded is set while the paths to most of the edge's viewers are worse than those of its peers.
	isDegraded        bool
	nextPathProbeTime time.Duration
	samples           map[uint32]networkSample

	// The fields below are derived by pool.refreshStates.
	state EdgeState
	// isOpen is set if the edge is usable and has spare slots.
	isOpen bool
	// capacity and baseLoad are in bit/s. baseLoad and freeSlots exclude pending.
	capacity, baseLoad float64
	// slots is the number of viewers that max_viewers and the floors allow.
	slots, freeSlots float64
}

// estimateSampleTime returns when report was taken, on the local clock, without
// clock synchronization: the fastest report of an incarnation is taken to have
// had no delay. It returns false for a report older than the last one.
func (e *edge) estimateSampleTime(now time.Duration, report *loadreport.Report) (time.Duration, bool) {
	offset := now - report.Uptime
	if e.isSameIncarnation(report) {
		if report.Uptime <= e.report.Uptime {
			return 0, false
		}
		offset = min(offset, e.clockOffset+(now-e.receiveTime)/maxClockDriftRatio)
	}
	return report.Uptime + offset, true
}

func (e *edge) isSameIncarnation(report *loadreport.Report) bool {
	return e.hasReport && report.Incarnation == e.report.Incarnation
}

// setReport replaces the report and returns the number of own placements that it newly reflects.
func (e *edge) setReport(now, sampleTime time.Duration, report *loadreport.Report) float64 {
	e.stream.observeHeartbeat(sampleTime, report.HeartbeatAge, report.TimelinePosition)
	e.observeFetches(sampleTime, report.HasSlowFetches)
	e.health.isUnreachable, e.health.aliveTime = false, max(e.health.aliveTime, sampleTime)
	e.updateDepartures(report)
	e.report, e.hasReport, e.isLoadAssumed = *report, true, false
	e.report.Networks = nil
	e.candidate.Address, e.candidate.HTTPSHost = report.Address, report.HTTPSHost
	e.sampleTime, e.receiveTime, e.clockOffset = sampleTime, now, sampleTime-report.Uptime
	e.foreignPending = placements{}
	placedCount := e.pending.removeBefore(sampleTime - arrivalDelay)
	e.overlapCount = e.pending.countBefore(sampleTime)
	return placedCount
}

// updateDepartures must precede the replacement of e.report. An extra report covers too short a time to change the estimate.
func (e *edge) updateDepartures(report *loadreport.Report) {
	if !e.isSameIncarnation(report) || report.DepartureCount < e.report.DepartureCount {
		e.expectedDepartureCount = 0
	} else if elapsed := report.Uptime - e.report.Uptime; elapsed >= loadreport.Interval/2 {
		e.expectedDepartureCount = float64(report.DepartureCount-e.report.DepartureCount) * loadreport.Interval.Seconds() / elapsed.Seconds()
	}
}

// deriveLoad recomputes the derived rates and slots from the region's mean demand and floor per viewer.
func (e *edge) deriveLoad(meanDemand, meanFloor float64) {
	report := &e.report
	e.capacity = float64(report.Capacity)
	e.baseLoad = float64(report.Demand) + e.foreignPending.weight*meanDemand
	e.freeSlots = float64(report.MaxViewers - report.ViewerCount)
	if meanFloor > 0 {
		floorCapacity := cmp.Or(report.FloorCapacity, report.Capacity)
		e.freeSlots = min(e.freeSlots, float64(floorCapacity-report.FloorLoad)/meanFloor)
	}
	e.slots = max(1, float64(report.ViewerCount)+e.freeSlots)
}

// getMaxFreeSlots returns an upper bound on the viewers that the edge can still
// admit if departureCount leave: it subtracts only this node's placements since the report. A refusal
// rests on it, so that a wrong estimate of other nodes' placements never causes a refusal.
func (e *edge) getMaxFreeSlots(departureCount float64) float64 {
	freeSlots := e.freeSlots + departureCount + e.overlapCount - e.pending.total.count
	if e.state != EdgeActive {
		return max(freeSlots, 1) // Without reports, departures are unknown; the edge decides.
	}
	return freeSlots
}
