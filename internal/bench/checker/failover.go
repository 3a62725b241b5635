package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

const (
	// floorFactor is the capacity that one viewer is assumed to need, as a
	// multiple of the lowest rendition: headers, repair and size variation.
	floorFactor = 1.5
	// fullOccupancy is the share of all slots above which a refusal is justified.
	fullOccupancy = 0.9
	// streamMargin is the time to deliver a segment that is saved during a failover.
	streamMargin = time.Second
)

// checkFailover evaluates a viewer of a dead edge when it resumes or leaves.
func (c *Checker) checkFailover(viewer *Viewer, step *history.Step) {
	failover := &step.Failover
	if failover.Fault == nil || !failover.Fault.IsDeath() || failover.WaitsForRegion || viewer.hasFailoverViolation {
		return
	}
	start := failover.Fault.At
	elapsed := step.Event.Time - start
	if elapsed <= history.FailoverLimit && failover.FirstSkipped == 0 {
		c.result.markChecked(Failover)
		return
	}
	nextSequence := cmp.Or(failover.FirstSkipped, viewer.nextSequence)
	if !c.hadStream(step.Session.Channel, nextSequence, start) || !c.hadCapacity(failover, step.Session) {
		return
	}
	viewer.hasFailoverViolation = true
	c.addViolation(Failover, 1, step, "lost %s at %s; %s later: resumed %t, skipped %t, refused %t",
		c.getEdgeName(failover.Edge), formatTime(start), formatTime(elapsed),
		failover.IsResumed, failover.FirstSkipped != 0, failover.WasRefused)
}

// checkMove finds a playing viewer that left a healthy edge soon after another edge died, or at any time without a cause or a gain.
// A move that the viewer calls a rebalancing one has the rules of checkRebalancing instead, if its gain can be observed.
func (c *Checker) checkMove(viewer *Viewer, step *history.Step) {
	if step.MovedFrom == history.NoEdge || !step.Session.IsPlaying || step.Event.Reason == history.ReasonRebalance && c.hasObservableGain(step) ||
		step.Event.FollowsLinkLoss || viewer.hasFailoverViolation {
		return
	}
	now := step.Event.Time
	for _, fault := range c.run.ListFaults() {
		if !fault.IsDeath() || fault.At > now || now > fault.At+history.FailoverLimit ||
			!slices.ContainsFunc(fault.Nodes, func(node int) bool { return node < c.run.Scenario.EdgeCount }) {
			continue
		}
		if !c.run.WasImpaired(step.MovedFrom, min(viewer.lastNoticeTime, now-history.FailoverLimit), now) {
			viewer.hasFailoverViolation = true
			c.addViolation(Failover, 1, step, "left the healthy edge %s after the %s at %s",
				c.getEdgeName(step.MovedFrom), fault.Action, formatTime(fault.At))
		}
		return
	}
	if step.IsRebalancing && step.Event.Reason != history.ReasonRebalance && !c.hasObservableGain(step) {
		viewer.hasFailoverViolation = true
		c.addViolation(Failover, 1, step, "left the healthy edge %s without a cause", c.getEdgeName(step.MovedFrom))
	}
}

// hadStream reports whether nextSequence was saved in time and a shield could pass it on.
func (c *Checker) hadStream(channel int, nextSequence uint64, start time.Duration) bool {
	end := start + history.FailoverLimit
	isSaved := slices.ContainsFunc(c.run.ListSaves(channel), func(save history.Save) bool {
		return save.Sequence >= nextSequence && save.Time <= end-streamMargin
	})
	return isSaved && c.hasNodeWithout(scenario.RoleShield, (*history.Fault).IsOutage, start, end)
}

// hadCapacity reports whether the viewer could be placed. A refusal is taken as
// proof of the contrary only if the audience nearly fills the working edges.
func (c *Checker) hadCapacity(failover *history.Failover, session *history.ViewerState) bool {
	plan, start := c.run.Scenario, failover.Fault.At
	end := start + history.FailoverLimit
	if !c.canReachSteering(session, start) || !c.canReachSteering(session, end) {
		return false
	}
	var slotCount float64
	for edge := range plan.EdgeCount {
		capacity := min(c.run.GetRealCapacity(edge, start), c.run.GetRealCapacity(edge, end))
		slotCount += countSlots(&plan.Nodes[edge], capacity, plan.Channels[session.Channel].Renditions[0])
	}
	audienceSize := max(countAudience(plan, start), countAudience(plan, end))
	return slotCount > 0 && (!failover.WasRefused || audienceSize <= fullOccupancy*slotCount)
}

// countSlots returns how many viewers of lowestBitrate fit on an edge whose real capacity is capacity.
func countSlots(edge *scenario.Node, capacity float64, lowestBitrate units.Rate) float64 {
	return min(float64(edge.MaxViewers), capacity/(floorFactor*float64(lowestBitrate)))
}

func countAudience(plan *scenario.Scenario, now time.Duration) float64 {
	var total float64
	for index := range plan.Audience {
		total += plan.Audience[index].GetViewerCount(now)
	}
	return total
}

// hasNodeWithout reports whether a node of role had no matching fault in [start, end].
func (c *Checker) hasNodeWithout(role scenario.Role, matches func(*history.Fault) bool, start, end time.Duration) bool {
	nodes := c.run.Scenario.Nodes
	for node := c.run.Scenario.EdgeCount; node < len(nodes); node++ {
		if nodes[node].Role == role && !c.run.HasFault(node, matches, start, end) {
			return true
		}
	}
	return false
}
