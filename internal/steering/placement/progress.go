package placement

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const (
	// minHeartbeatLead exceeds the spread of last-heartbeat times when the origin stops for all nodes.
	minHeartbeatLead = 700 * time.Millisecond
	// fallbackDelay is the further lead that another region needs. If it answers, so
	// do its shields, and the local edges get the feed from those within that time.
	fallbackDelay = time.Second
	// minSteadyDuration lets all nodes regain the feed after an origin outage before one counts as ahead.
	minSteadyDuration = time.Second
	// originAnswerTimeout is how long a summary shows that a region with an origin replica is reachable.
	originAnswerTimeout = 3 * busySummaryInterval
)

// feedState is one node's reception of timeline heartbeats.
type feedState struct {
	isKnown, hasFeed bool
	// startTime is the start of the current run of timely heartbeats.
	heartbeatTime, startTime time.Duration
	position                 uint64
}

func (s *feedState) observeHeartbeat(sampleTime, heartbeatAge time.Duration, position uint64) {
	hasFeed := heartbeatAge < loadreport.IsolationAge
	if hasFeed && !s.hasFeed {
		s.startTime = sampleTime
	}
	// An edge that never had a heartbeat may report the largest duration.
	s.heartbeatTime = sampleTime - min(heartbeatAge, 1000*time.Hour)
	s.isKnown, s.hasFeed, s.position = true, hasFeed, position
}

func (s *feedState) hasHadFeedFor(duration time.Duration) bool {
	return s.hasFeed && s.heartbeatTime-s.startTime >= duration
}

func (s *feedState) hasLostFeed() bool { return s.isKnown && !s.hasFeed }

// feedProgress is the furthest point that any node with a steady feed has reached.
type feedProgress struct {
	isKnown       bool
	heartbeatTime time.Duration
	position      uint64
	// isCutOff is set while the local region has lost both the feed and the regions of the origin.
	isCutOff bool
}

func (s *feedProgress) includeHeartbeat(heartbeatTime time.Duration, position uint64) {
	if !s.isKnown || heartbeatTime > s.heartbeatTime {
		s.isKnown, s.heartbeatTime, s.position = true, heartbeatTime, position
	}
}

func (s *feedProgress) includeNode(node *feedState) {
	if node.hasHadFeedFor(minSteadyDuration) {
		s.includeHeartbeat(node.heartbeatTime, node.position)
	}
}

func (s *feedProgress) isAheadOf(node *feedState) bool {
	return s.isKnown && node.hasLostFeed() && s.heartbeatTime-node.heartbeatTime >= minHeartbeatLead && s.position >= node.position
}

// HandleHeartbeat records the age and position of this node's own timeline, once it has one.
// The caller passes them before each Tick, HandleReport and Summarize.
func (p *Placer) HandleHeartbeat(now, heartbeatAge time.Duration, position uint64) {
	p.feed.observeHeartbeat(now, heartbeatAge, position)
	p.progress.includeNode(&p.feed)
}

// isHeartbeatOverdue reports whether this node has missed heartbeats, and so must ask the regions of the origin.
func (p *Placer) isHeartbeatOverdue(now time.Duration) bool {
	return p.feed.isKnown && now-p.feed.heartbeatTime >= loadreport.OverdueAge
}

// detectCutOff reports whether the stream probably continues in regions that this one cannot reach. It is late
// everywhere only if the origin has no quorum, which takes answers from the regions of the replicas to show.
// A node that hears no edge lose the feed assumes that the fault is its own. See journal/cut-off-region.md.
func (p *Placer) detectCutOff(now time.Duration) bool {
	if !p.feed.hasLostFeed() || p.progress.isAheadOf(&p.feed) {
		return false
	}
	silentCount := 0
	for _, r := range p.references {
		// Parents are asked in one direction only. The replicas' regions ask each other, and would confirm each other's conclusion.
		if r.summaryTime < max(p.feed.heartbeatTime+loadreport.OverdueAge, now-originAnswerTimeout) || r.isCutOff && p.settings.HasParents {
			silentCount++
		}
	}
	for _, e := range p.local.edges {
		if e.feed.hasLostFeed() && !e.isSilent(now, reportTimeout) {
			return 2*silentCount > len(p.references)
		}
	}
	return false
}
