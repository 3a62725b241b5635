package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/loadreport"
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
	// EdgeLagging edges miss timeline heartbeats that other edges receive.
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
	reportTimeout = loadreport.Interval + 300*time.Millisecond
	// probeInterval is the time between probes of a silent edge.
	probeInterval = time.Second
	// suspensionDuration outlasts reportTimeout plus a probe, so a dead edge is
	// unreachable before its suspension ends.
	suspensionDuration = 5 * time.Second

	// An edge is suspended when, within complaintWindow, at least
	// minComplaintCount joins and complaintFraction of its viewers name it as failed.
	complaintWindow   = time.Second
	minComplaintCount = 3
	complaintFraction = 0.1
	// maxMissingArrivalCount is the number of consecutive placements without an
	// arrival after which an edge is taken to be cut off from viewers.
	maxMissingArrivalCount = 16

	// heartbeatTimeout is three missed timeline heartbeats.
	heartbeatTimeout = 1500 * time.Millisecond
	// minHeartbeatLead exceeds the spread of last-heartbeat times when the origin stops for all edges.
	minHeartbeatLead = time.Second
)

// edgeHealth is the evidence about an edge other than its load.
type edgeHealth struct {
	isUnreachable bool
	nextProbeTime time.Duration

	suspensionEndTime   time.Duration
	complaintStartTime  time.Duration
	complaintCount      int
	missingArrivalCount float64

	// heartbeatTime is the edge's last timeline heartbeat, and streamStartTime
	// the start of its current run of reports with timely heartbeats.
	heartbeatTime, streamStartTime time.Duration
	hasStream                      bool
}

func (h *edgeHealth) observeHeartbeat(sampleTime, heartbeatAge time.Duration) {
	hasStream := heartbeatAge < heartbeatTimeout
	if hasStream && !h.hasStream {
		h.streamStartTime = sampleTime
	}
	// An edge that never had a heartbeat may report the largest duration.
	h.hasStream, h.heartbeatTime = hasStream, sampleTime-min(heartbeatAge, time.Hour)
}

// hasSteadyStream excludes an edge that has only just regained the stream: after
// an origin outage the others are about to follow, and their viewers should stay.
func (h *edgeHealth) hasSteadyStream() bool {
	return h.hasStream && h.heartbeatTime-h.streamStartTime >= minHeartbeatLead
}

func (h *edgeHealth) observeArrivals(placedCount, arrivedCount float64) {
	h.missingArrivalCount += placedCount
	if arrivedCount > 0 {
		h.missingArrivalCount = 0
	}
}

// isMissingArrivals limits an edge to one unreported placement, which serves as a probe.
func (h *edgeHealth) isMissingArrivals() bool { return h.missingArrivalCount >= maxMissingArrivalCount }

// recordComplaint counts a join that names the edge as failed, and reports
// whether that justifies a suspension. viewerShare is the number of the edge's
// viewers that would ask this steering node.
func (h *edgeHealth) recordComplaint(now time.Duration, viewerShare float64) bool {
	if now-h.complaintStartTime > complaintWindow {
		h.complaintStartTime, h.complaintCount = now, 0
	}
	h.complaintCount++
	return float64(h.complaintCount) >= max(minComplaintCount, complaintFraction*viewerShare)
}

// streamProgress is the furthest point that any edge with a steady stream has reached.
type streamProgress struct {
	isKnown       bool
	heartbeatTime time.Duration
	position      uint64
}

func (s *streamProgress) includeEdge(e *edge) {
	if e.health.hasSteadyStream() && (!s.isKnown || e.health.heartbeatTime > s.heartbeatTime) {
		*s = streamProgress{isKnown: true, heartbeatTime: e.health.heartbeatTime, position: e.report.TimelinePosition}
	}
}

func (s *streamProgress) isAheadOf(e *edge) bool {
	return s.isKnown && e.hasReport && !e.health.hasStream &&
		s.heartbeatTime-e.health.heartbeatTime >= minHeartbeatLead && s.position >= e.report.TimelinePosition
}

// classifyState returns the state of e. Its reports count as missing after silenceTimeout.
func (e *edge) classifyState(now, silenceTimeout time.Duration, progress *streamProgress) EdgeState {
	switch {
	case e.report.Draining:
		return EdgeDraining
	case e.health.isUnreachable:
		return EdgeUnreachable
	case now < e.health.suspensionEndTime, e.health.isMissingArrivals() && e.pending.total.count > 0:
		return EdgeSuspended
	case progress.isAheadOf(e):
		return EdgeLagging
	case !e.hasReport || now-e.receiveTime > silenceTimeout:
		return EdgeSilent
	}
	return EdgeActive
}
