package placement

import "time"

const (
	// heartbeatTimeout is three missed timeline heartbeats.
	heartbeatTimeout = 1500 * time.Millisecond
	// minHeartbeatLead exceeds the spread of last-heartbeat times when the origin stops for all edges.
	minHeartbeatLead = time.Second
)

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
