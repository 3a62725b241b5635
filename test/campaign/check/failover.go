package check

import (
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
	record.FaultDropInbound, record.FaultDropOutbound, record.FaultCutDownstream,
}

// checkFailover requires that the viewer of a dead edge gets its next segment within maxFailoverTime, if
// the other edges have room, at most one node of each role is faulty, and that segment is saved in time.
func (c *checker) checkFailover(session *record.Session) {
	events := listEvents(session, record.EventSegment, record.EventSkip)
	for _, fault := range c.listFaults(session.Interval) {
		period := record.Interval{Start: fault.Start, End: fault.Start + maxFailoverTime}
		if fault.Role != record.RoleEdge || !slices.Contains(stopsServing, fault.Kind) || session.End < period.End ||
			c.isOverloaded(period) || hasRepeatedRole(c.listFaults(period)) {
			continue
		}
		nextIndex := slices.IndexFunc(events, func(event record.Event) bool {
			return event.Time > fault.Start && (event.Edge != fault.Node || event.Time > fault.Start+maxInjectionTime)
		})
		if nextIndex < 0 {
			nextIndex = len(events)
		}
		if nextIndex == 0 || events[nextIndex-1].Edge != fault.Node || events[nextIndex-1].Type != record.EventSegment {
			continue
		}
		sequence := events[nextIndex-1].Sequence + 1
		saved := c.timeline.firstAcknowledgements[entryKey{session.Channel, sequence}]
		if !hasMedia(saved, 0) || saved.Time > period.End-c.run.SegmentDuration {
			continue
		}
		next := record.Event{Time: session.End}
		if nextIndex < len(events) {
			next = events[nextIndex]
		}
		c.judgeFailover(session, fault, next)
	}
}

func (c *checker) judgeFailover(session *record.Session, fault record.Fault, next record.Event) {
	c.CaseCounts[Failover]++
	period := record.Interval{Start: fault.Start, End: next.Time}
	failoverTime := period.End - period.Start
	c.failoverTimes = append(c.failoverTimes, failoverTime)
	if excess := failoverTime - maxFailoverTime; excess > 0 {
		c.addTimeViolation(Failover, period, excess, "%s had no segment for %v after %s of %s", describeSession(session), failoverTime, fault.Kind, fault.Node)
	} else if next.Type == record.EventSkip {
		c.addTimeViolation(Failover, period, c.run.SegmentDuration,
			"%s skipped segment %d after %s of %s", describeSession(session), next.Sequence, fault.Kind, fault.Node)
	}
}

func hasRepeatedRole(faults []record.Fault) bool {
	roles := map[record.Role]bool{}
	for _, fault := range faults {
		roles[fault.Role] = true
	}
	return len(roles) < len(faults)
}

// checkBystander requires that a playing viewer on a clean link stays on its edge, unless that
// edge is faulty or a fault of a shield or replica may have delayed it.
func (c *checker) checkBystander(session *record.Session) {
	if session.IsLossy {
		return
	}
	segments := listEvents(session, record.EventSegment)
	for index := 1; index < len(segments); index++ {
		previous, next := segments[index-1], segments[index]
		period := record.Interval{Start: previous.Time - c.run.SegmentDuration, End: next.Time}
		faults := c.listFaults(period)
		if slices.ContainsFunc(faults, func(fault record.Fault) bool {
			return fault.Node == previous.Edge || fault.Role == record.RoleShield || fault.Role == record.RoleOrigin
		}) {
			continue
		}
		c.CaseCounts[Bystander]++
		if next.Edge != previous.Edge {
			c.addTimeViolation(Bystander, period, failureDetectionTime,
				"%s moved from %s to %s under faults %v", describeSession(session), previous.Edge, next.Edge, faults)
		}
	}
}
