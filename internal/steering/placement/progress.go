package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const (
	// minHeartbeatLead exceeds the spread of last-heartbeat times when the origin stops for all nodes.
	minHeartbeatLead = 700 * time.Millisecond
	// fallbackDelay is the further lead that another region needs. If it answers, so
	// do its shields, and the local edges get the stream from those within that time.
	fallbackDelay = time.Second
	// minSteadyDuration lets all nodes regain the stream after an origin outage before one counts as ahead.
	minSteadyDuration = time.Second
	// originAnswerTimeout is how long a summary shows that a region with an origin replica is reachable.
	originAnswerTimeout = 3 * busySummaryInterval
)

// streamState is one node's reception of timeline heartbeats.
type streamState struct {
	isKnown, hasStream bool
	// startTime is the start of the current run of timely heartbeats.
	heartbeatTime, startTime time.Duration
	position                 uint64
}

func (s *streamState) observeHeartbeat(sampleTime, heartbeatAge time.Duration, position uint64) {
	hasStream := heartbeatAge < loadreport.IsolationAge
	if hasStream && !s.hasStream {
		s.startTime = sampleTime
	}
	// An edge that never had a heartbeat may report the largest duration.
	s.heartbeatTime = sampleTime - min(heartbeatAge, 1000*time.Hour)
	s.isKnown, s.hasStream, s.position = true, hasStream, position
}

func (s *streamState) hasHadStreamFor(duration time.Duration) bool {
	return s.hasStream && s.heartbeatTime-s.startTime >= duration
}

func (s *streamState) hasLostStream() bool { return s.isKnown && !s.hasStream }

// streamProgress is the furthest point that any node with a steady stream has reached.
type streamProgress struct {
	isKnown       bool
	heartbeatTime time.Duration
	position      uint64
	// isCutOff is set while the local region has lost both the stream and the regions of the origin.
	isCutOff bool
}

func (s *streamProgress) includeHeartbeat(heartbeatTime time.Duration, position uint64) {
	if !s.isKnown || heartbeatTime > s.heartbeatTime {
		s.isKnown, s.heartbeatTime, s.position = true, heartbeatTime, position
	}
}

func (s *streamProgress) includeNode(node *streamState) {
	if node.hasHadStreamFor(minSteadyDuration) {
		s.includeHeartbeat(node.heartbeatTime, node.position)
	}
}

func (s *streamProgress) isAheadOf(node *streamState) bool {
	return s.isKnown && node.hasLostStream() && s.heartbeatTime-node.heartbeatTime >= minHeartbeatLead && s.position >= node.position
}

// HandleHeartbeat records the age and position of this node's own timeline, once it has one.
// The caller passes them before each Tick, HandleReport and Summarize.
func (p *Placer) HandleHeartbeat(now, heartbeatAge time.Duration, position uint64) {
	p.stream.observeHeartbeat(now, heartbeatAge, position)
	p.progress.includeNode(&p.stream)
}

// isHeartbeatOverdue reports whether this node has missed heartbeats, and so must ask the regions of the origin.
func (p *Placer) isHeartbeatOverdue(now time.Duration) bool {
	return p.stream.isKnown && now-p.stream.heartbeatTime >= loadreport.OverdueAge
}

// detectCutOff reports whether the stream probably continues in regions that this one cannot reach. It is late
// everywhere only if the origin has no quorum, which takes answers from the regions of the replicas to show.
// A node that hears no edge lose the stream assumes that the fault is its own. See journal/cut-off-region.md.
func (p *Placer) detectCutOff(now time.Duration) bool {
	if !p.stream.hasLostStream() || p.progress.isAheadOf(&p.stream) {
		return false
	}
	silentCount := 0
	for _, r := range p.references {
		// Parents are asked in one direction only. The replicas' regions ask each other, and would confirm each other's conclusion.
		if r.summaryTime < max(p.stream.heartbeatTime+loadreport.OverdueAge, now-originAnswerTimeout) || r.isCutOff && p.settings.HasParents {
			silentCount++
		}
	}
	for _, e := range p.local.edges {
		if e.stream.hasLostStream() && !e.isSilent(now, reportTimeout) {
			return 2*silentCount > len(p.references)
		}
	}
	return false
}
