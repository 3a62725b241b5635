package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	maxFailoverTime = 5 * time.Second
	// maxInjectionTime covers the start of a filter's process, and segments in flight.
	maxInjectionTime = 500 * time.Millisecond
	// failureDetectionTime is the shortest silence after which a viewer leaves its edge.
	failureDetectionTime = 850 * time.Millisecond
)

// stopsServing lists the faults after which an edge's viewers can get nothing more from it.
var stopsServing = []record.FaultKind{
	record.FaultKill, record.FaultTerminate, record.FaultPause, record.FaultPowerLoss, record.FaultIsolate,
	record.FaultDropInbound, record.FaultDropOutbound, record.FaultCutDownstream, record.FaultCutBackbone,
	record.FaultCarrierLoss, record.FaultInterfaceRecreation, record.FaultSupervisorRestart, record.FaultRemoval,
}

// checkFailover evaluates the segment that follows the last one from a dead edge.
func (c *checker) checkFailover(session *record.Session) {
	// The final event stands for a segment that never came.
	events := append(listEvents(session, record.EventSegment, record.EventSkip), record.Event{Time: session.End})
	for _, fault := range c.listFaults(session.Interval) {
		if fault.Role != record.RoleEdge || !slices.Contains(stopsServing, fault.Kind) {
			continue
		}
		// The other faults of the round can outlast this one, and the edge serves again meanwhile.
		repairTime := cmp.Or(fault.Applied.End, fault.End)
		for index := 1; index < len(events); index++ {
			previous, next := events[index-1], events[index]
			if previous.Type != record.EventSegment || next.Time <= fault.Start || previous.Time >= repairTime {
				continue
			}
			// The destination of a rebalancing move can fail before it has sent a segment.
			beforeRepair := record.Interval{Start: previous.Time - c.run.SegmentDuration, End: min(next.Time, repairTime)}
			if previous.Edge != fault.Node && previous.Machine != fault.Node && followRebalancing(session, previous.Edge, beforeRepair) != fault.Node {
				continue
			}
			// An edge that drains, or only hears nothing, can still send some segments.
			deathTime := fault.Start
			if previous.Time > fault.Start+maxInjectionTime {
				deathTime = previous.Time
			}
			if c.isFailoverPossible(session, deathTime, previous.Sequence+1) {
				c.checkResumption(session, fault, deathTime, next)
			}
		}
	}
}

// isFailoverPossible reports whether the viewer stayed, the other edges had room, at most
// one node of each role was faulty, and the segment with nextSequence was saved in time.
func (c *checker) isFailoverPossible(session *record.Session, deathTime time.Duration, nextSequence uint64) bool {
	period := record.Interval{Start: deathTime, End: deathTime + maxFailoverTime}
	saved := c.timeline.firstAcknowledgements[entryKey{session.Channel, nextSequence}]
	return session.End >= period.End && !c.isOverloaded(period) && !hasRepeatedRole(c.listFaults(period)) &&
		!exceedsHostLimits(session, c.listFaults(period)) && hasMedia(saved, 0) && saved.Time <= period.End-c.run.SegmentDuration
}

func (c *checker) checkResumption(session *record.Session, fault record.Fault, deathTime time.Duration, next record.Event) {
	period := record.Interval{Start: deathTime, End: next.Time}
	failoverTime := period.End - period.Start
	if cmp.Or(next.Machine, next.Edge) != fault.Node {
		c.CaseCounts[Failover]++
		c.failoverTimes = append(c.failoverTimes, failoverTime)
	}
	if excess := failoverTime - maxFailoverTime; excess > 0 {
		c.addTimeViolation(Failover, period, excess, "%s had no segment for %v after %s of %s", describeSession(session), failoverTime, fault.Kind, fault.Node)
	} else if next.Type == record.EventSkip && !claimsNoMedia(next) { // checkAbsence evaluates that claim for the viewer's rendition.
		c.addTimeViolation(Failover, period, c.run.SegmentDuration,
			"%s skipped segment %d after %s of %s", describeSession(session), next.Sequence, fault.Kind, fault.Node)
	}
}

// hasRepeatedRole reports whether several nodes of one role are faulty, other than by the loss of one region.
func hasRepeatedRole(faults []record.Fault) bool {
	for index, fault := range faults {
		if slices.ContainsFunc(faults[:index], func(other record.Fault) bool {
			return other.Role == fault.Role && (!other.IsRegional || !fault.IsRegional || other.Region != fault.Region)
		}) {
			return true
		}
	}
	return false
}

// isSingleShieldStop reports whether faults is one shield that is dead or paused, which the edges must hide.
func isSingleShieldStop(faults []record.Fault) bool {
	return len(faults) == 1 && faults[0].Role == record.RoleShield && (faults[0].Kind.EndsProcess() || faults[0].Kind == record.FaultPause)
}

// checkBystander requires that a playing viewer stays on its edge, unless that edge is faulty, a fault of a shield in its region
// may have delayed it, or it has refused a request during a fault of the origin. checkRebalancing evaluates the other moves.
func (c *checker) checkBystander(session *record.Session) {
	segments := listEvents(session, record.EventSegment)
	for index := 1; index < len(segments); index++ {
		previous, next := segments[index-1], segments[index]
		period := record.Interval{Start: previous.Time - c.run.SegmentDuration, End: next.Time}
		faults, edge := c.listFaults(period), followRebalancing(session, previous.Edge, period)
		isHLS := cmp.Or(next.Transport, session.Transport) == record.TransportHLS
		// Steering sends an HLS player its first few segments. A page that changes its transport joins anew.
		if previous.Edge == record.SourceSteering && (index == 1 || isHLS || session.Host == record.HostBrowser) || previous.Transport != next.Transport {
			continue
		}
		if !isSingleShieldStop(faults) && slices.ContainsFunc(faults, func(fault record.Fault) bool {
			return fault.Node == edge || fault.Role == record.RoleShield && fault.Region == c.run.EdgeRegions[edge] ||
				fault.Role == record.RoleOrigin && wasRefused(session, period)
		}) {
			continue
		}
		c.CaseCounts[Bystander]++
		// An HLS player is not told the reason for its move.
		if next.Edge != edge && next.Edge != previous.Edge && (!isHLS || !c.hasRebalancingReason(session, edge, next)) {
			c.addTimeViolation(Bystander, period, failureDetectionTime,
				"%s moved from %s to %s under faults %v", describeSession(session), edge, next.Edge, faults)
		}
	}
}

func wasRefused(session *record.Session, period record.Interval) bool {
	return slices.ContainsFunc(session.Events, func(event record.Event) bool {
		return event.Type == record.EventRetryAfter && event.Time >= period.Start && event.Time <= period.End
	})
}
