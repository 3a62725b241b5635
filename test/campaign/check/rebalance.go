package check

import (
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
)

// deaths lists the faults after which neither steering nor viewers hear from an edge.
var deaths = []record.FaultKind{record.FaultKill, record.FaultPause, record.FaultPowerLoss, record.FaultIsolate}

func isRebalancing(event record.Event) bool {
	return event.Type == record.EventEdge && event.Detail == record.MoveRebalance
}

func isRebalancedTo(session *record.Session, edge string, period record.Interval) bool {
	return slices.ContainsFunc(session.Events, func(event record.Event) bool {
		return isRebalancing(event) && event.Edge == edge && event.Time >= period.Start && event.Time <= period.End
	})
}

// checkRebalancing requires that a viewer's moves for its own gain are rare, and apart from the death of an edge.
// checkContinuity and checkProgress evaluate its playback.
func (c *checker) checkRebalancing(session *record.Session) {
	previousTime, changes := -minRebalanceInterval, listEvents(session, record.EventEdge)
	for index, change := range changes {
		if !isRebalancing(change) || index == 0 {
			continue
		}
		c.CaseCounts[Rebalancing]++
		if interval := change.Time - previousTime; interval < minRebalanceInterval {
			c.addViolation(Rebalancing, change.Time, "%s was rebalanced twice within %v", describeSession(session), interval)
		}
		previousTime = change.Time
		for _, fault := range c.run.Faults {
			period := record.Interval{Start: fault.Start, End: change.Time}
			excess := change.Time - fault.Start - minDeathAge - maxInjectionTime - maxMoveDuration
			isDeath := fault.Role == record.RoleEdge && slices.Contains(deaths, fault.Kind) && fault.Applied.End-fault.Applied.Start >= minDeathAge
			if isDeath && fault.Region == c.run.EdgeRegions[changes[index-1].Edge] && excess > 0 && change.Time-fault.Start <= maxDeathAge {
				c.addTimeViolation(Rebalancing, period, excess,
					"%s was rebalanced %v after %s of %s", describeSession(session), change.Time-fault.Start, fault.Kind, fault.Node)
			}
		}
	}
}
