package checker

import (
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// maxReachableLoss is the highest loss of a degrade_network fault through which an edge counts as reachable.
const maxReachableLoss = 0.25

type slotCountKey struct {
	tick          int
	lowestBitrate units.Rate
}

// checkStarvation bounds the time without a segment or a refusal while the viewer
// could have been served. The client's own notices and skips do not end that time.
func (c *Checker) checkStarvation(viewer *Viewer, step *history.Step) {
	event, start := step.Event, viewer.starvedSince
	isEnd := event.Kind == history.KindSegment || event.Kind == history.KindRetryAfter || event.Kind == history.KindLeave || c.endsRegionWait(viewer, step, start)
	if isEnd || event.IsLinkTooSlow {
		viewer.starvedSince = event.Time
	}
	// The wait begins when the next segment is due.
	starvationLimit := c.run.Scenario.Channels[step.Session.Channel].SegmentDuration + history.FailoverLimit
	if !isEnd || event.IsLinkTooSlow || event.Time-start <= starvationLimit || viewer.hasSilentStall || c.waitsForRegion(viewer, step, start, start+starvationLimit) {
		return
	}
	if findLongestTime(start, event.Time, func(now time.Duration) bool {
		return c.canBeServed(step, now) && !c.waitsForRegion(viewer, step, start, now)
	}) > starvationLimit {
		viewer.hasSilentStall = true
		c.addViolation(SilentStall, 1, step, "got no segment and no refusal from %s until this %s, although an edge had the stream and room",
			formatTime(start), event.Kind)
	}
}

// findLongestTime returns the longest part of [start, end] in which isTrue holds. Its
// conditions change only at faults, saves and link changes, so it is sampled at each tick.
func findLongestTime(start, end time.Duration, isTrue func(now time.Duration) bool) time.Duration {
	var longest time.Duration
	trueSince := start
	for now := start; now < end; now += history.TickInterval {
		if !isTrue(now) {
			longest = max(longest, now-trueSince)
			trueSince = now + history.TickInterval
		}
	}
	return max(longest, end-trueSince)
}

func (c *Checker) canBeServed(step *history.Step, now time.Duration) bool {
	session, plan := step.Session, c.run.Scenario
	if !c.isBeingSaved(session.Channel, now) {
		return false
	}
	// A viewer that has an edge needs no steering node.
	hasServingEdge := step.FormerEdge != history.NoEdge && c.isServing(step.FormerEdge, now)
	return (hasServingEdge || c.canReachSteering(session, now)) &&
		countAudience(plan, now) < fullOccupancy*c.countServingSlots(history.GetTick(now), plan.Channels[session.Channel].Renditions[0])
}

// isBeingSaved reports whether the channel's next save was not overdue at now.
func (c *Checker) isBeingSaved(channel int, now time.Duration) bool {
	saves := c.run.ListSaves(channel)
	count := sort.Search(len(saves), func(index int) bool { return saves[index].Time > now })
	return count > 0 && now-saves[count-1].Time <= c.run.Scenario.Channels[channel].SegmentDuration+streamMargin
}

// countServingSlots returns the number of viewers of lowestBitrate that fit on the edges that serve at tick.
func (c *Checker) countServingSlots(tick int, lowestBitrate units.Rate) float64 {
	key := slotCountKey{tick, lowestBitrate}
	slotCount, isCached := c.slotCounts[key]
	if isCached {
		return slotCount
	}
	plan, now := c.run.Scenario, history.GetTickTime(tick)
	for edge := range plan.EdgeCount {
		if c.isServing(edge, now) {
			slotCount += countSlots(&plan.Nodes[edge], c.run.GetRealCapacity(edge, now), lowestBitrate)
		}
	}
	c.slotCounts[key] = slotCount
	return slotCount
}

// isServing reports whether viewers can reach edge, and whether a shield of its region can give it the stream.
func (c *Checker) isServing(edge int, now time.Duration) bool {
	if conditions := c.run.GetConditions(edge, now); !conditions.IsWorking || conditions.Loss > maxReachableLoss {
		return false
	}
	nodes := c.run.Scenario.Nodes
	for node := c.run.Scenario.EdgeCount; node < len(nodes); node++ {
		if nodes[node].Role == scenario.RoleShield && nodes[node].Region == nodes[edge].Region && c.run.GetConditions(node, now).IsWorking {
			return true
		}
	}
	return false
}
