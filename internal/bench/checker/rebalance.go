package checker

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

const (
	// A rebalancing move may not start between these times after an edge died in the region that it leaves.
	minDeathAge, maxDeathAge = 3 * time.Second, 10 * time.Second
	minRebalanceInterval     = 30 * time.Second
	// A move is the cause of a stall or skip within effectSegmentCount segment durations, and of a
	// lower rendition in the next renditionSegmentCount segments: one may still come from the former edge.
	effectSegmentCount    = 3
	renditionSegmentCount = 2
)

// rebalancingMove is a viewer's latest rebalancing move.
type rebalancingMove struct {
	// isUnderReview is set while a stall, a skip or a lower rendition is attributed to the move.
	hasHappened, isUnderReview bool
	time                       time.Duration
	// bitrate, reference and segmentCount are the viewer's values at the move.
	bitrate, reference int64
	segmentCount       int
}

// checkRebalancing evaluates the time and the effects of each move that a viewer made for its own gain.
func (c *Checker) checkRebalancing(viewer *Viewer, step *history.Step) {
	if viewer.hasFailoverViolation {
		return
	}
	var problem string
	if viewer.rebalance.isUnderReview {
		problem = c.findMoveEffect(&viewer.rebalance, step)
	}
	if session := step.Session; step.IsRebalancing && problem == "" {
		problem = c.findMoveTimeProblem(&viewer.rebalance, step)
		wasFrozen := len(step.Intervals) > 0 && step.Intervals[len(step.Intervals)-1].IsFrozen()
		viewer.rebalance = rebalancingMove{
			hasHappened: true, isUnderReview: !wasFrozen, time: step.Event.Time,
			bitrate: session.Bitrate, reference: session.Reference, segmentCount: session.SegmentCount,
		}
	}
	if problem != "" {
		viewer.hasFailoverViolation = true
		c.addViolation(Failover, 1, step, "made a rebalancing move at %s, which %s", formatTime(viewer.rebalance.time), problem)
	}
}

func (c *Checker) findMoveTimeProblem(previous *rebalancingMove, step *history.Step) string {
	if previous.hasHappened && step.Event.Time-previous.time < minRebalanceInterval {
		return "followed another at " + formatTime(previous.time)
	}
	// The move began at least two round trips before the new edge admitted the viewer.
	start := step.Event.Time - step.Session.JoinFloor
	if death := c.findDeathNear(step.MovedFrom, start-maxDeathAge, start-minDeathAge); death != nil {
		return "left the region in which an edge died at " + formatTime(death.At)
	}
	return ""
}

// findDeathNear returns a fault that killed an edge in the region of edge in [start, end], or nil.
func (c *Checker) findDeathNear(edge int, start, end time.Duration) *history.Fault {
	plan := c.run.Scenario
	for _, fault := range c.run.ListFaults() {
		if fault.IsDeath() && start <= fault.At && fault.At <= end && slices.ContainsFunc(fault.Nodes, func(node int) bool {
			return node < plan.EdgeCount && plan.Nodes[node].Region == plan.Nodes[edge].Region
		}) {
			return fault
		}
	}
	return nil
}

// hasObservableGain reports whether the move of step returns the viewer to its region, or leaves an edge on which it had less than its link allows.
func (c *Checker) hasObservableGain(step *history.Step) bool {
	nodes, session := c.run.Scenario.Nodes, step.Session
	return nodes[step.MovedFrom].Region != session.Region && nodes[session.LastEdge].Region == session.Region || session.Bitrate < session.Reference
}

// findMoveEffect ends the review without a finding once the link, the new edge or the stream can explain an effect.
// A death in the new edge's region that steering could not yet know of explains only a lower rendition: that edge takes the dead one's viewers.
func (c *Checker) findMoveEffect(move *rebalancingMove, step *history.Step) string {
	event, session := step.Event, step.Session
	end := move.time + effectSegmentCount*c.run.Scenario.Channels[session.Channel].SegmentDuration
	until := min(event.Time, end)
	if event.Reference < move.reference || event.IsLinkTooSlow || c.run.WasImpaired(step.FormerEdge, move.time, until) ||
		!c.isBeingSaved(session.Channel, move.time) || !c.isBeingSaved(session.Channel, until) {
		move.isUnderReview = false
		return ""
	}
	move.isUnderReview = event.Time < end
	switch {
	case slices.ContainsFunc(step.Intervals, func(interval history.Interval) bool { return interval.Bitrate == 0 && interval.Start < end }):
		return "caused a stall"
	case event.Time >= end:
		return ""
	case event.Kind == history.KindSkip && !event.IsMissing:
		return "caused a skip"
	case event.Kind == history.KindSegment && session.SegmentCount-move.segmentCount <= renditionSegmentCount && event.Bitrate < min(move.bitrate, move.reference):
		if c.findDeathNear(step.FormerEdge, move.time-minDeathAge, until) == nil {
			return "lowered its rendition"
		}
	}
	return ""
}
