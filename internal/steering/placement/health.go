package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// EdgeState says whether an edge receives new viewers, and why not.
type EdgeState string

const (
	// EdgeActive edges report on time and receive viewers.
	EdgeActive EdgeState = "active"
	// EdgeSilent edges miss reports but have not failed a probe. They still receive viewers.
	EdgeSilent EdgeState = "silent"
	// EdgeUnreachable edges failed a probe and have not reported since.
	EdgeUnreachable EdgeState = "unreachable"
	// EdgeSuspended edges lost many viewers at once, or placed viewers did not arrive.
	EdgeSuspended EdgeState = "suspended"
	// EdgeLagging edges miss timeline heartbeats that other nodes receive, are in a cut-off region, or fetch segments slowly while other edges do not.
	EdgeLagging EdgeState = "lagging"
	// EdgeDraining edges asked for no new viewers.
	EdgeDraining EdgeState = "draining"
)

// ListEdgeStates returns every EdgeState.
func ListEdgeStates() []EdgeState {
	return []EdgeState{EdgeActive, EdgeSilent, EdgeUnreachable, EdgeSuspended, EdgeLagging, EdgeDraining}
}

func (s EdgeState) isUsable() bool { return s == EdgeActive || s == EdgeSilent }

const (
	// reportTimeout is the silence after which an edge is probed.
	reportTimeout = loadreport.Interval + maxReportDelay
	// maxReportDelay is the delay from which a report no longer shows that its edge is alive.
	maxReportDelay = 300 * time.Millisecond
	// probeInterval is the time between probes of a silent edge.
	probeInterval = time.Second
	// suspensionDuration outlasts reportTimeout plus a probe, so a dead edge is
	// unreachable before its suspension ends.
	suspensionDuration = 5 * time.Second

	// An edge is suspended when, within failureReportWindow, at least
	// minFailureReportCount clients and failureReportFraction of its viewers name it as failed.
	failureReportWindow   = time.Second
	minFailureReportCount = 3
	failureReportFraction = 0.1
	// maxMissingArrivalCount is the number of consecutive first attempts without an
	// arrival after which an edge is taken to be cut off from viewers.
	maxMissingArrivalCount = 16
)

// edgeHealth is the evidence about an edge other than its load.
type edgeHealth struct {
	isUnreachable, hasPassedProbe bool
	nextProbeTime                 time.Duration
	// aliveTime is the last time at which a report or a probe showed the edge to be running.
	aliveTime time.Duration

	suspensionEndTime  time.Duration
	failureWindowStart time.Duration
	failureReportCount int
	// reportingClients holds the clients of those reports, up to the number that justifies a suspension.
	reportingClients map[uint64]bool
	// probeEndTime ends the probes that failure reports cause.
	probeEndTime        time.Duration
	missingArrivalCount float64

	// slowStartTime is when the edge's current run of reports with slow fetches began.
	slowStartTime     time.Duration
	isSlowerThanPeers bool
	// usualTransferDuration follows the longest recent transfer: at once if that falls, and slowly if it rises.
	usualTransferDuration time.Duration
}

func (h *edgeHealth) observeArrivals(placedCount, arrivedCount float64) {
	h.missingArrivalCount += placedCount
	if arrivedCount > 0 {
		h.missingArrivalCount = 0
	}
}

// isMissingArrivals limits an edge to one unreported first attempt, which serves as a probe.
func (h *edgeHealth) isMissingArrivals() bool { return h.missingArrivalCount >= maxMissingArrivalCount }

// recordFailureReport counts a join of client that names the edge as failed. Enough joins justify a probe, and
// as many clients a suspension. viewerShare is the number of the edge's viewers that would ask this steering node.
func (h *edgeHealth) recordFailureReport(now time.Duration, client uint64, viewerShare float64) (shouldProbe, shouldSuspend bool) {
	if h.reportingClients == nil || now-h.failureWindowStart > failureReportWindow {
		h.failureWindowStart, h.failureReportCount, h.reportingClients = now, 0, map[uint64]bool{}
	}
	minCount := max(minFailureReportCount, failureReportFraction*viewerShare)
	if h.failureReportCount++; float64(len(h.reportingClients)) < minCount {
		h.reportingClients[client] = true
	}
	return float64(h.failureReportCount) >= minCount, float64(len(h.reportingClients)) >= minCount
}

// isConfirmed reports whether a report or a probe has ever shown the edge to be running.
func (e *edge) isConfirmed() bool { return e.hasReport || e.health.hasPassedProbe }

func (e *edge) isSilent(now, timeout time.Duration) bool {
	return !e.hasReport || now-e.receiveTime > timeout
}

func (e *edge) isLagging(progress *feedProgress) bool {
	return progress.isAheadOf(&e.feed) || progress.isCutOff && e.feed.hasLostFeed() || e.health.isSlowerThanPeers
}

// contradictsSuspension reports whether the edge is suspended only on its viewers' word, and has reported or passed a probe since.
func (e *edge) contradictsSuspension(progress *feedProgress) bool {
	return e.state == EdgeSuspended && !e.health.isMissingArrivals() && !e.isLagging(progress) &&
		e.health.aliveTime > e.health.suspensionEndTime-suspensionDuration
}

// hasFreeSlots reports whether the edge can admit a viewer, by its own report.
func (e *edge) hasFreeSlots() bool {
	return e.state.isUsable() && (e.freeSlots >= 1 || e.state != EdgeActive)
}

// classifyState returns the state of e. Its reports count as missing after silenceTimeout.
func (e *edge) classifyState(now, silenceTimeout time.Duration, progress *feedProgress) EdgeState {
	switch {
	case e.report.Draining:
		return EdgeDraining
	case e.health.isUnreachable:
		return EdgeUnreachable
	case now < e.health.suspensionEndTime, e.health.isMissingArrivals() && e.pending.total.firstAttemptCount > 0:
		return EdgeSuspended
	case e.isLagging(progress):
		return EdgeLagging
	case e.isSilent(now, silenceTimeout):
		return EdgeSilent
	}
	return EdgeActive
}

// needsProbeResult reports whether reports are missing or viewers contradict them, so that a probe decides.
func (e *edge) needsProbeResult(now time.Duration) bool {
	return e.isSilent(now, reportTimeout) || now < e.health.probeEndTime
}

func (p *Placer) listDueProbes(now time.Duration) []string {
	var names []string
	for _, e := range p.local.edges {
		hasLateReports := e.receiveTime-e.sampleTime > maxReportDelay
		if (e.needsProbeResult(now) || hasLateReports) && now >= e.health.nextProbeTime {
			e.health.nextProbeTime = now + probeInterval
			names = append(names, e.report.Name)
		}
	}
	return names
}

// HandleProbe records whether the edge called name answered as ready. It tells
// an edge that is down from one whose reports are lost.
func (p *Placer) HandleProbe(now time.Duration, name string, isReady bool) {
	e := p.local.edgesByID[wire.ComputeEdgeID(name)]
	if e == nil {
		return
	}
	if isReady {
		e.health.isUnreachable, e.health.hasPassedProbe, e.health.aliveTime = false, true, now
	} else if e.needsProbeResult(now) && !e.health.isUnreachable {
		e.health.isUnreachable, p.local.holdEndTime = true, now+edgeLossHold
	}
	p.refreshLocal(now)
}

// IsUnreachable reports whether the edge with id is a local one that has failed its latest probe.
func (p *Placer) IsUnreachable(id wire.EdgeID) bool {
	e := p.local.edgesByID[id]
	return e != nil && e.health.isUnreachable
}

// isOverdue reports whether the edge may have died, although no probe has failed yet.
func (e *edge) isOverdue(now time.Duration) bool {
	return !e.health.isUnreachable && now-e.health.aliveTime > reportTimeout
}

// recordFailureReport counts a viewer's report that a local edge failed. That is the
// first evidence of a death, up to 3 s before a probe. Viewers are not trusted
// with more than half of the edges; beyond that, their reports change only their own placement.
func (p *Placer) recordFailureReport(now time.Duration, id wire.EdgeID, client uint64) {
	e := p.local.edgesByID[id]
	if e == nil || !e.state.isUsable() {
		return
	}
	shouldProbe, shouldSuspend := e.health.recordFailureReport(now, client, float64(e.report.ViewerCount)/float64(p.settings.NodeCount))
	if shouldProbe {
		e.health.probeEndTime = now + reportTimeout
	}
	if !shouldSuspend {
		return
	}
	p.local.holdEndTime = now + edgeLossHold
	suspendedCount := 1
	for _, other := range p.local.edges {
		if other.state == EdgeSuspended {
			suspendedCount++
		}
	}
	if 2*suspendedCount <= len(p.local.edges) {
		e.health.suspensionEndTime = now + suspensionDuration
		p.refreshLocal(now)
	} else {
		p.massFailureEndTime = now + reportTimeout
	}
}
