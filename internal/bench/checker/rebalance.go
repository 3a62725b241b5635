package checker

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	// A rebalancing move may not start between these times after an edge died in the region that it leaves.
	minDeathAge, maxDeathAge = 3 * time.Second, 10 * time.Second
	minRebalanceInterval     = 30 * time.Second
	// A move is the cause of a stall or skip within effectSegmentCount segment durations, and of a
	// lower rendition in the next renditionSegmentCount segments: one may still come from the former edge.
	effectSegmentCount    = 3
	renditionSegmentCount = 2
	// A link that slows to less than slowdownHeadroom times the viewer's bitrate costs a rendition also without a move.
	slowdownHeadroom = 2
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
	if goodput := step.Event.ReducedGoodput; goodput > 0 && goodput < slowdownHeadroom*max(step.Session.Bitrate, viewer.rebalance.bitrate) {
		viewer.slowdownEndTime = step.Event.Time + c.getEffectDuration(step.Session)
	}
	var problem string
	if viewer.rebalance.isUnderReview {
		problem = c.findMoveEffect(viewer, step)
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

// hasRegionDied reports whether one fault in [start, end] killed all edges of a region, whose viewers must then go to the others.
func (c *Checker) hasRegionDied(start, end time.Duration) bool {
	plan := c.run.Scenario
	return slices.ContainsFunc(c.run.ListFaults(), func(fault *history.Fault) bool {
		return fault.IsDeath() && start <= fault.At && fault.At <= end && slices.ContainsFunc(fault.Nodes, func(node int) bool {
			return node < plan.EdgeCount && !slices.ContainsFunc(plan.ListNodes(scenario.RoleEdge, plan.Nodes[node].Region), func(edge int) bool {
				return !slices.Contains(fault.Nodes, edge)
			})
		})
	})
}

func (c *Checker) getEffectDuration(session *history.Session) time.Duration {
	return effectSegmentCount * c.run.Scenario.Channels[session.Channel].SegmentDuration
}

// hasObservableGain reports whether the move of step returns the viewer to its region, or leaves an edge on which it had less than its link allows.
func (c *Checker) hasObservableGain(step *history.Step) bool {
	nodes, session := c.run.Scenario.Nodes, step.Session
	return nodes[step.MovedFrom].Region != session.Region && nodes[session.LastEdge].Region == session.Region || session.Bitrate < session.Reference
}

// findMoveEffect ends the review without a finding once the link, the new edge or the stream can explain an effect.
// A slowdown of the link explains only a lower rendition. So does a death that steering could not yet know of, if the new edge takes its viewers.
func (c *Checker) findMoveEffect(viewer *Viewer, step *history.Step) string {
	event, session, move := step.Event, step.Session, &viewer.rebalance
	end := move.time + c.getEffectDuration(session)
	until := min(event.Time, end)
	isStreamLate := func(now time.Duration) bool { return !c.isBeingSaved(session.Channel, now) }
	if event.Reference < move.reference || event.IsLinkTooSlow || c.run.WasImpaired(step.FormerEdge, move.time, until) ||
		findLongestTime(move.time, until, isStreamLate) > 0 || isStreamLate(until) {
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
		since := move.time - minDeathAge
		if event.Time > viewer.slowdownEndTime && c.findDeathNear(step.FormerEdge, since, until) == nil && !c.hasRegionDied(since, until) {
			return "lowered its rendition"
		}
	}
	return ""
}
