package overview

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// assessViewers returns the most severe finding as the second sentence of the headline, or "".
func (o *Overview) assessViewers(verdict *Verdict) string {
	var findings []string
	addFinding := func(alarm Alarm, finding, details string) {
		findings, alarm.finding = append(findings, finding), finding
		verdict.AddAlarm(alarm, "%s %s", finding, details)
	}
	figures := ComputeFigures(&o.Summary, o.IsUnknown())
	viewerCount, frozenCount := o.EstimateAudience()
	names, location := o.locateFrozenViewers()
	isFrozen := len(names) > 0 || hasManyFrozen(&o.Summary) || o.hasDetachedViewers()
	if isFrozen {
		addFinding(Alarm{Name: "stalls", Severity: SeverityCritical, Location: location, magnitude: Figure(frozenCount)},
			fmt.Sprintf("%s of %s frozen.", addMark("At least ", o.MissingEdgeCount > 0, FormatCount(frozenCount)), formatViewerSubject(viewerCount+o.movingCount)), o.describeFrozenViewers(names))
	}
	if figures.Waiting >= 0.5 {
		details := fmt.Sprintf("They are told to retry %.1f times a second.", figures.Refusals)
		alarm := Alarm{Name: "refused", Severity: SeverityCritical, magnitude: figures.Waiting}
		if longestWait := estimateQuantile(&o.WaitTimes, 1); longestWait.IsKnown() {
			alarm.longestWait, details = longestWait, describeWait(longestWait)
		}
		addFinding(alarm, fmt.Sprintf("About %s cannot get in.", FormatViewers(int(math.Round(float64(figures.Waiting))))), details)
	} else if figures.Refusals > max(figures.Joins+figures.Moves, 1) && !o.hadDetachedViewers {
		addFinding(Alarm{Name: "refused", Severity: SeverityWarning, magnitude: figures.Refusals}, fmt.Sprintf("Edges refuse %.0f viewers a second.", figures.Refusals), "")
	}
	if figures.StallRatio >= stallRatioThreshold && !isFrozen {
		addFinding(Alarm{Name: "stalls", Severity: SeverityWarning, magnitude: figures.StallRatio},
			fmt.Sprintf("Viewers stalled for %s of the last %g s.", formatPercentage(figures.StallRatio), qoe.Window.Seconds()), "")
	}
	if regions, demandRatio := o.listOverloadedRegions(); len(regions) > 0 {
		addFinding(Alarm{Name: "overload", Severity: SeverityWarning, Location: Location{Region: regions[0]}, magnitude: demandRatio},
			fmt.Sprintf("Viewers in %s get lower renditions.", FormatNames(regions)), describeDemand(demandRatio))
	} else if edges, first, demandRatio := o.listOverloadedEdges(); len(edges) > 0 {
		addFinding(Alarm{Name: "overload", Severity: SeverityWarning, Location: first, magnitude: demandRatio},
			fmt.Sprintf("Viewers on %s get lower renditions.", FormatNames(edges)), describeDemand(demandRatio))
	}
	if o.StartTimes.GetCount() >= minStartCount && figures.StartP99 > Figure(startTimeThreshold.Milliseconds()) {
		addFinding(Alarm{Name: "slow starts", Severity: SeverityWarning, magnitude: figures.StartP99},
			fmt.Sprintf("The slowest 1%% of starts take %s or more.", formatMilliseconds(figures.StartP99)), "")
	}
	return cmp.Or(findings...)
}

func describeWait(milliseconds Figure) string {
	return fmt.Sprintf("They have waited for up to %s.", formatMilliseconds(milliseconds))
}

// describeAudience returns the second sentence of the headline if there is no finding. severity covers all alarms.
func (o *Overview) describeAudience(severity Severity, isComplete bool) string {
	switch viewerCount, _ := o.EstimateAudience(); {
	case o.IsUnknown(), viewerCount == 0 && !isComplete:
		return "The state of the viewers is unknown."
	case viewerCount == 0 && o.hasUnreportedPlacements():
		return "No edge reports a viewer yet."
	case viewerCount == 0:
		return "No viewer is connected."
	case severity == SeverityCritical || o.WatchMilliseconds == 0 || o.unresumedCount >= minFrozenCount:
		return formatViewerSubject(viewerCount) + " connected."
	default:
		return formatViewerSubject(viewerCount) + " playing smoothly."
	}
}

// hasUnreportedPlacements reports whether steering has placed viewers on an edge after its latest report.
func (o *Overview) hasUnreportedPlacements() bool {
	return slices.ContainsFunc(o.Regions, func(region Region) bool {
		return slices.ContainsFunc(region.Edges, func(edge Edge) bool { return edge.Status.Load > edge.Status.Demand })
	})
}

// hasDetachedViewers requires only one app, which steering has refused. A stock player that one edge refuses may find another.
func (o *Overview) hasDetachedViewers() bool {
	return o.EstimateDetachedCount() >= minFrozenCount || slices.ContainsFunc(o.Groups, func(group qoe.Group) bool {
		return group.Player != wire.PlayerHLS.String() && group.EstimateDetachedCount() > 0
	})
}

func hasManyFrozen(summary *qoe.Summary) bool {
	viewerCount, frozenCount := summary.EstimateAudience()
	return frozenCount > 0 && frozenCount >= min(minFrozenCount, viewerCount) && float64(frozenCount) >= frozenFractionThreshold*float64(viewerCount)
}

// locateFrozenViewers looks at each region, edge and group, because all of one can be a small fraction of the audience.
func (o *Overview) locateFrozenViewers() (names []string, first Location) {
	for regionIndex := range o.Regions {
		region := &o.Regions[regionIndex]
		if hasManyFrozen(&region.Summary) {
			names, first = append(names, "region "+region.Name), cmp.Or(first, Location{Region: region.Name})
			continue
		}
		for index := range region.Edges {
			if edge := &region.Edges[index]; edge.FrozenCount >= minFrozenCount && 2*edge.FrozenCount >= edge.ViewerCount {
				names, first = append(names, edge.Status.Name), cmp.Or(first, Location{region.Name, edge.Status.Name})
			}
		}
	}
	for index := range o.Groups {
		if group := &o.Groups[index]; group.FrozenCount >= minFrozenCount && hasManyFrozen(&group.Summary) {
			names = append(names, fmt.Sprintf("%s players of %s", group.Player, formatChannel(group.Channel)))
		}
	}
	return names, first
}

func (o *Overview) describeFrozenViewers(names []string) (text string) {
	if len(names) > 0 {
		text = "This affects " + FormatNames(names) + ". "
	}
	switch count := o.EstimateDetachedCount(); {
	case count == 0:
	case 2*o.unseenCount > count && o.freeSlotCount >= count:
		text += fmt.Sprintf("About %s lost their edge, and have not resumed.", FormatCount(count))
	// Steering then names its dead edges as a last resort, and no node counts the stock players that wait for those.
	case o.MissingViewerCount > count && slices.ContainsFunc(o.Regions, func(region Region) bool { return region.IsUnknown() }):
		text += fmt.Sprintf("Missing edges had %s, and no other has room.", FormatViewers(o.MissingViewerCount))
	default:
		text += fmt.Sprintf("About %s lost their edge, and no other has room.", FormatCount(count))
	}
	return text + o.describeUnresumedViewers(o.EstimateDetachedCount()+o.movingCount)
}

// listOverloadedRegions returns the regions whose edges cannot grant their viewers' demand, and that demand over their capacity.
func (o *Overview) listOverloadedRegions() (names []string, demandRatio Figure) {
	var demand, capacity float64
	for index := range o.Regions {
		if region := &o.Regions[index]; region.isOverloaded() {
			names, demand, capacity = append(names, region.Name), demand+float64(region.Demand), capacity+float64(region.Capacity)
		}
	}
	return names, Divide(demand, capacity)
}

// listOverloadedEdges is listOverloadedRegions for single edges, which the sum of a region can hide.
func (o *Overview) listOverloadedEdges() (names []string, first Location, demandRatio Figure) {
	var sum Scope
	for _, node := range o.ListNodeStates() {
		if node.Edge != nil && node.Edge.isOverloaded() {
			names, first = append(names, node.Name), cmp.Or(first, node.GetLocation())
			sum.addScope(&node.Edge.Scope)
		}
	}
	return names, first, Divide(float64(sum.Demand), float64(sum.Capacity))
}

func (s *Scope) isOverloaded() bool { return minGrantedShare*float64(s.Demand) > float64(s.Capacity) }

// describeDemand states a lower bound; see Scope.IsDemandBound.
func describeDemand(demandRatio Figure) string {
	return fmt.Sprintf("Their demand is %.1f times the edges' capacity or more.", demandRatio)
}
