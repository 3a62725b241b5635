package placement

import (
	"cmp"
	"math"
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
	// overlap is the part of pending that precedes the report, which may therefore count it too.
	overlap placements
	// foreignPending is what the node that wrote a summary had placed beyond report.
	foreignPending placements

	// expectedDepartureCount is how many viewers leave before the next report, at the rate of the last one.
	expectedDepartureCount float64
	// unusedTicketRatio is this node's tickets that the edge did not admit, per admitted viewer, between the last two reports.
	unusedTicketRatio float64

	health edgeHealth
	feed   feedState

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

// setReport replaces the report and returns the own placements that it newly reflects.
func (e *edge) setReport(now, sampleTime time.Duration, report *loadreport.Report) placements {
	e.feed.observeHeartbeat(sampleTime, report.HeartbeatAge, report.TimelinePosition)
	e.observeFetches(sampleTime, report)
	e.health.isUnreachable, e.health.aliveTime = false, max(e.health.aliveTime, sampleTime)
	earliestSampleTime := sampleTime
	if report.RoundTrip > maxReportDelay { // sampleTime cannot show a delay that all reports have.
		earliestSampleTime = min(sampleTime, now-report.RoundTrip)
	}
	placed := e.pending.removeBefore(earliestSampleTime - arrivalDelay)
	e.updateTurnover(report, placed.count)
	e.report, e.hasReport, e.isLoadAssumed = *report, true, false
	e.report.Networks = nil
	e.candidate.Address, e.candidate.HTTPSHost = report.Address, report.HTTPSHost
	e.sampleTime, e.receiveTime, e.clockOffset = sampleTime, now, sampleTime-report.Uptime
	e.foreignPending = placements{}
	e.overlap = e.pending.sumBefore(sampleTime)
	return placed
}

// updateTurnover must precede the replacement of e.report. An extra report covers too short a time to change the estimates.
func (e *edge) updateTurnover(report *loadreport.Report, placedCount float64) {
	if !e.isSameIncarnation(report) || report.DepartureCount < e.report.DepartureCount {
		e.expectedDepartureCount, e.unusedTicketRatio = 0, 0
	} else if elapsed := report.Uptime - e.report.Uptime; elapsed >= loadreport.Interval/2 {
		departedCount := float64(report.DepartureCount - e.report.DepartureCount)
		admittedCount := max(float64(report.ViewerCount-e.report.ViewerCount)+departedCount, 0)
		e.expectedDepartureCount = departedCount * loadreport.Interval.Seconds() / elapsed.Seconds()
		e.unusedTicketRatio = max(placedCount-admittedCount, 0) / (admittedCount + 1)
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

// getTicketLimit returns the number of this node's pending placements that can fill the edge if departureCount viewers
// leave. Slots that have stayed free despite earlier tickets take correspondingly more.
func (e *edge) getTicketLimit(departureCount float64) float64 {
	return e.freeSlots + e.unusedTicketRatio*max(math.Floor(e.freeSlots), 0) + departureCount + e.overlap.count
}

// getUnclaimedSlots returns the reported free slots, without this node's placements of first attempts since then.
func (e *edge) getUnclaimedSlots() float64 {
	return math.Floor(e.freeSlots + e.overlap.firstAttemptCount - e.pending.total.firstAttemptCount)
}

// getMaxFreeSlots returns an upper bound on the tickets that the edge can still
// take if departureCount viewers leave: it subtracts only this node's placements since the report. A refusal
// rests on it, so that a wrong estimate of other nodes' placements never causes a refusal.
func (e *edge) getMaxFreeSlots(departureCount float64) float64 {
	freeSlots := e.getTicketLimit(departureCount) - e.pending.total.count
	if e.state != EdgeActive {
		return max(freeSlots, 1) // Without reports, departures are unknown; the edge decides.
	}
	return freeSlots
}
