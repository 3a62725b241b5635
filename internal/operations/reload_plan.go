package operations

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
)

const (
	// minHarmedCount viewers do not leave one edge together by chance.
	minHarmedCount = 10
	// Fewer than minSteadyDenialCount denials before a reload do not predict minHarmedCount after it.
	minSteadyDenialCount = minHarmedCount / 3
	// The second stage of a reload has one in secondStageInterval nodes of each role.
	secondStageInterval = 10
)

// reloadPlan decides the order of a reload, and whether it harms viewers. It does no I/O.
type reloadPlan struct {
	// statuses holds every edge and target by name, from before the reload.
	statuses    map[string]NodeStatus
	viewerCount int
	floorLoad   int64
	// evictionCounts holds the viewers that an edge's new limits send to other edges with room.
	evictionCounts map[string]int
	// restrictedRegions holds the region of each edge in a restricted one.
	restrictedRegions map[string]string
}

func newReloadPlan(statuses []NodeStatus, regions ...config.Region) *reloadPlan {
	plan := &reloadPlan{statuses: map[string]NodeStatus{}, evictionCounts: map[string]int{}, restrictedRegions: map[string]string{}}
	for _, region := range regions {
		for _, entry := range region.Edges {
			if region.IsRestricted {
				plan.restrictedRegions[entry.Name] = region.Name
			}
		}
	}
	for _, status := range statuses {
		if plan.statuses[status.Name] = status; status.Edge != nil {
			plan.viewerCount += status.Edge.ViewerCount
			plan.floorLoad += status.Edge.FloorLoad
		}
	}
	return plan
}

// listPreviewTargets returns the edges among targets whose new limits checkLimits needs.
func (p *reloadPlan) listPreviewTargets(targets []config.Node) []config.Node {
	return slices.DeleteFunc(slices.Clone(targets), func(target config.Node) bool { return p.viewerCount == 0 || p.statuses[target.Name].Edge == nil })
}

// checkLimits returns an error if the limits in previews would evict most viewers, or more than the other edges can take.
func (p *reloadPlan) checkLimits(previews map[string]node.ReloadPreview) error {
	meanFloor := max(p.floorLoad/int64(max(p.viewerCount, 1)), 1)
	evictionCount, worstName := 0, ""
	// The key "" stands for all unrestricted regions.
	freeSlotsByRegion, evictionsByRegion := map[string]int{}, map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(p.statuses)) {
		current := p.statuses[name].Edge
		if current == nil {
			continue
		}
		limits, isTarget := previews[name]
		if !isTarget {
			limits = node.ReloadPreview{Capacity: current.Capacity, MaxViewers: current.MaxViewers}
		}
		floorCapacity := float64(limits.Capacity) * float64(cmp.Or(current.FloorCapacity, current.Capacity)) / float64(current.Capacity)
		if p.statuses[name].IsReady {
			freeSlotsByRegion[p.restrictedRegions[name]] += max(min(limits.MaxViewers-current.ViewerCount, int((int64(floorCapacity)-current.FloorLoad)/meanFloor)), 0)
		}
		if isTarget {
			keptFraction := min(float64(limits.Capacity)/float64(max(current.FloorLoad, 1)), 1)
			p.evictionCounts[name] = current.ViewerCount - min(limits.MaxViewers, int(keptFraction*float64(current.ViewerCount)))
		}
		evictionsByRegion[p.restrictedRegions[name]] += p.evictionCounts[name]
		if evictionCount += p.evictionCounts[name]; p.evictionCounts[name] > p.evictionCounts[worstName] {
			worstName = name
		}
	}
	freeSlotCount := countUsableSlots(freeSlotsByRegion, evictionsByRegion)
	if evictionCount <= freeSlotCount && !isMassLoss(evictionCount, p.viewerCount) {
		return nil
	}
	worst := previews[worstName]
	return fmt.Errorf("the new limits would evict %d of %d viewers, with room for %d elsewhere: %s has %d, and would get capacity %s and max_viewers %d",
		evictionCount, p.viewerCount, freeSlotCount, worstName, p.statuses[worstName].Edge.ViewerCount, units.Rate(worst.Capacity), worst.MaxViewers)
}

// countUsableSlots counts the free slots of a restricted region only for the viewers that its own edges evict.
func countUsableSlots(freeSlotsByRegion, evictionsByRegion map[string]int) (slotCount int) {
	for region, freeSlotCount := range freeSlotsByRegion {
		if region != "" {
			freeSlotCount = min(freeSlotCount, evictionsByRegion[region])
		}
		slotCount += freeSlotCount
	}
	return slotCount
}

func isMassLoss(lostCount, totalCount int) bool {
	return lostCount >= minHarmedCount && 2*lostCount > totalCount
}

// divideIntoStages returns one node of each role, then a tenth of each, and then the rest. Nodes that can show harm come first.
func (p *reloadPlan) divideIntoStages(targets []config.Node) [][]config.Node {
	getPriority := func(target config.Node) int {
		switch status := p.statuses[target.Name]; {
		case !status.IsReady:
			return 0
		case status.Edge != nil:
			return 1 + min(status.Edge.ViewerCount, 2*minHarmedCount)
		default:
			return 1
		}
	}
	ordered := slices.Clone(targets)
	slices.SortStableFunc(ordered, func(a, b config.Node) int { return getPriority(b) - getPriority(a) })
	stages, counts := make([][]config.Node, 3), map[pki.Role]int{}
	for _, target := range ordered {
		stageIndex := 2
		if counts[target.Role]%secondStageInterval == 0 {
			stageIndex = min(counts[target.Role], 1)
		}
		stages[stageIndex] = append(stages[stageIndex], target)
		counts[target.Role]++
	}
	return slices.DeleteFunc(stages, func(stage []config.Node) bool { return len(stage) == 0 })
}

// findHarm compares a node's statuses before its reload and trialDuration after. The error continues the node's name.
func (p *reloadPlan) findHarm(before, after NodeStatus) error {
	switch {
	case before.IsReady && !after.IsReady:
		return fmt.Errorf("is no longer ready: %s", cmp.Or(after.Error, after.NotReadyReason))
	case before.IsReady && !before.hasStaleTimeline() && after.hasStaleTimeline():
		return errors.New("no longer receives the stream")
	case before.IsReady && before.Edge != nil && after.Edge != nil:
		playingCount := countPlayingViewers(before.Edge) - p.evictionCounts[after.Name]
		if lostCount := playingCount - countPlayingViewers(after.Edge); isMassLoss(lostCount, playingCount) {
			return fmt.Errorf("stopped serving %d of its %d viewers", lostCount, playingCount)
		}
	case before.Steering != nil && after.Steering != nil:
		// Recent refusals began before the reload.
		countsRefusals := qoe.SumGroups(before.Steering.Audience.Joins).RefusalCount == 0
		rejectionCount, joinCount := countRejections(before.Steering, after.Steering, countsRefusals)
		expectedCount := float64(joinCount)
		if first := p.statuses[after.Name].Steering; first != nil {
			if earlierRejectionCount, earlierJoinCount := countRejections(first, before.Steering, countsRefusals); earlierRejectionCount >= minSteadyDenialCount {
				expectedCount *= 1 - float64(earlierRejectionCount)/float64(earlierJoinCount)
			}
		}
		if isMassLoss(int(expectedCount)-(joinCount-rejectionCount), int(expectedCount)) {
			return fmt.Errorf("refused or denied %d of %d joins", rejectionCount, joinCount)
		}
	}
	return nil
}

// countRejections returns the denied joins between two statuses, with the refused ones if countsRefusals, and all joins.
func countRejections(start, end *steering.Status, countsRefusals bool) (rejectionCount, joinCount int) {
	denialCount, refusalCount := int(end.DenialCount-start.DenialCount), int(end.RefusalCount-start.RefusalCount)
	if joinCount = denialCount + refusalCount + int(end.PlacementCount-start.PlacementCount); countsRefusals {
		return denialCount + refusalCount, joinCount
	}
	return denialCount, joinCount
}

// needsBaseline reports whether a steering node has denied joins, so that findHarm needs their share over trialDuration before the reload.
func (p *reloadPlan) needsBaseline() bool {
	for _, status := range p.statuses {
		if status.Steering != nil && status.Steering.DenialCount >= minSteadyDenialCount {
			return true
		}
	}
	return false
}

func (s *NodeStatus) hasStaleTimeline() bool {
	return s.Shield != nil && s.Shield.IsStale || s.Edge != nil && s.Edge.Relay.IsStale
}

func countPlayingViewers(status *edge.Status) int {
	return status.ViewerCount - qoe.SumGroups(status.Playback).FrozenCount
}
