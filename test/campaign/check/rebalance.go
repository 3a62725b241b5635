package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	minRebalanceInterval = 30 * time.Second
	// No rebalancing move starts between these times after the death of an edge in the region that it leaves.
	minDeathAge, maxDeathAge = 3 * time.Second, 10 * time.Second
	// maxMoveDuration is the time from the start of a move to the event of the new edge.
	maxMoveDuration = 500 * time.Millisecond
	// A move is the cause of a stall or skip within effectSegmentCount segment durations, and of a lower rendition in the next renditionSegmentCount segments.
	effectSegmentCount, renditionSegmentCount = 3, 2
	// minStallTime exceeds the rounding of the play times that a host reports.
	minStallTime = 10 * time.Millisecond
	// An edge grants renditions up to 88% of its capacity. So it is full if it sends fullUtilization, but it can be full with less.
	fullUtilization = 0.9
	// fullDemand is the share of the capacity in media that takes those 88% with 10% for headers and repair.
	fullDemand = 0.8
)

// deaths lists the faults after which neither steering nor viewers hear from an edge.
var deaths = []record.FaultKind{record.FaultKill, record.FaultPause, record.FaultPowerLoss, record.FaultIsolate, record.FaultCarrierLoss, record.FaultInterfaceRecreation}

func isRebalancing(event record.Event) bool {
	return event.Type == record.EventEdge && event.Detail == record.MoveRebalance
}

// followRebalancing returns the edge to which the viewer was rebalanced from edge within period or, without such a move, edge.
func followRebalancing(session *record.Session, edge string, period record.Interval) string {
	var source string
	for _, event := range session.Events {
		if isRebalancing(event) && source == edge && event.Time >= period.Start && event.Time <= period.End {
			return event.Edge
		}
		if event.Type == record.EventEdge {
			source = event.Edge
		}
	}
	return edge
}

// checkRebalancing requires that each move which the client calls rebalancing has a reason
// that the record shows, costs the viewer nothing, is rare, and is apart from the death of an edge.
func (c *checker) checkRebalancing(session *record.Session) {
	previousTime, changes := -minRebalanceInterval, listEvents(session, record.EventEdge)
	for index, move := range changes {
		if !isRebalancing(move) || index == 0 {
			continue
		}
		c.CaseCounts[Rebalancing]++
		source := changes[index-1].Edge
		if interval := move.Time - previousTime; interval < minRebalanceInterval {
			c.addViolation(Rebalancing, move.Time, "%s was rebalanced twice within %v", describeSession(session), interval)
		}
		previousTime = move.Time
		if !c.hasRebalancingReason(session, source, move) {
			c.addViolation(Rebalancing, move.Time, "%s was rebalanced from %s to %s without a gain", describeSession(session), source, move.Edge)
		}
		c.checkMoveTime(session, source, move)
		c.checkMoveEffects(session, move)
	}
}

// hasRebalancingReason reports whether move returns the viewer to its region, or leaves a source edge whose link is full or degraded.
func (c *checker) hasRebalancingReason(session *record.Session, source string, move record.Event) bool {
	period := record.Interval{Start: move.Time - effectSegmentCount*c.run.SegmentDuration, End: move.Time}
	homeRegion := session.HomeRegion
	for _, join := range listEvents(session, record.EventJoin) {
		// A join that has itself placed the viewer on the new edge is no return.
		if join.Time <= move.Time-minRebalanceInterval {
			homeRegion = join.Detail
		}
	}
	isReturn := c.run.EdgeRegions[source] != homeRegion && c.run.EdgeRegions[move.Edge] == homeRegion
	isFull := slices.ContainsFunc(c.listEgressUsage(source), func(window egressUsage) bool {
		return window.Start >= period.Start && window.Start < period.End && window.utilization >= fullUtilization
	})
	for instant := period.Start; instant < period.End && !isFull; instant += maxMoveDuration {
		isFull = c.computeDemand(source, instant) > fullDemand*c.run.MaxCapacity
	}
	return isReturn || isFull || slices.ContainsFunc(c.listFaults(period), func(fault record.Fault) bool {
		return fault.Node == source && !slices.Contains(deaths, fault.Kind)
	})
}

// computeDemand returns the bitrate that the viewers of edge at instant would need for the highest renditions of their channels.
func (c *checker) computeDemand(edge string, instant time.Duration) (demand float64) {
	bitratesByChannel := map[string]int64{}
	for _, upload := range c.run.Uploads {
		if upload.Time <= instant && len(upload.Renditions) > 0 {
			bitratesByChannel[upload.Channel] = upload.Renditions[len(upload.Renditions)-1].Bitrate
		}
	}
	for _, session := range c.run.Sessions {
		if instant < session.Start || instant > session.End {
			continue
		}
		var currentEdge string
		for _, event := range listEvents(session, record.EventEdge, record.EventSegment) {
			if event.Time <= instant {
				currentEdge = event.Edge
			}
		}
		if currentEdge == edge {
			demand += float64(bitratesByChannel[session.Channel])
		}
	}
	return demand
}

func (c *checker) checkMoveTime(session *record.Session, source string, move record.Event) {
	for _, fault := range c.run.Faults {
		period := record.Interval{Start: fault.Start, End: move.Time}
		excess := move.Time - fault.Start - minDeathAge - maxInjectionTime - maxMoveDuration
		isDeath := fault.Role == record.RoleEdge && slices.Contains(deaths, fault.Kind) && fault.Applied.End-fault.Applied.Start >= minDeathAge
		if isDeath && fault.Region == c.run.EdgeRegions[source] && excess > 0 && move.Time-fault.Start <= maxDeathAge {
			c.addTimeViolation(Rebalancing, period, excess,
				"%s was rebalanced %v after %s of %s", describeSession(session), move.Time-fault.Start, fault.Kind, fault.Node)
		}
	}
}

// checkMoveEffects requires that no stall, skip or lower rendition follows move on a clean link.
// A fault of the stream explains them, and so does one of an edge, unless steering had minDeathAge to learn of it.
func (c *checker) checkMoveEffects(session *record.Session, move record.Event) {
	period := record.Interval{Start: move.Time, End: move.Time + effectSegmentCount*c.run.SegmentDuration}
	causes := record.Interval{Start: move.Time - c.run.SegmentDuration, End: period.End}
	if session.IsLossy || c.isOverloaded(period) || slices.ContainsFunc(c.listFaults(causes), func(fault record.Fault) bool {
		return fault.Role != record.RoleSteering && (fault.Role != record.RoleEdge || fault.Start > move.Time-minDeathAge)
	}) {
		return
	}
	events := listEvents(session, record.EventSegment, record.EventSkip)
	firstIndex := slices.IndexFunc(events, func(event record.Event) bool { return event.Time > move.Time })
	starts := newPositions(c.timeline.acknowledgementsByChannel[session.Channel], c.run.SegmentDuration)
	for index := firstIndex; index > 0 && index < len(events) && events[index].Time <= period.End; index++ {
		previous, next := events[index-1], events[index]
		if previous.Type == record.EventSkip || claimsNoMedia(next) {
			return
		}
		remaining := starts.getStart(previous.Sequence+1) - starts.getStart(previous.Sequence) - previous.Offset
		var effect string
		switch {
		case next.Type == record.EventSkip:
			effect = "skipped"
		case next.PlayAt-previous.PlayAt > time.Duration(float64(remaining)/cmp.Or(previous.Speed, 1))+minStallTime && next.PlayAt <= next.Time:
			effect = "stalled before"
		case index-firstIndex < renditionSegmentCount && next.Bitrate < events[firstIndex-1].Bitrate:
			effect = "got a lower rendition of"
		default:
			continue
		}
		c.addTimeViolation(Rebalancing, period, c.run.SegmentDuration,
			"%s %s segment %d after its move to %s at %.2fs", describeSession(session), effect, next.Sequence, move.Edge, move.Time.Seconds())
		return
	}
}
