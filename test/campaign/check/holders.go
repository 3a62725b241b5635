package check

import (
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const maxTakeoverTime = 2 * time.Second

// stopsMachine lists the faults after which another machine must take a node's service address.
var stopsMachine = []record.FaultKind{
	record.FaultKill, record.FaultTerminate, record.FaultPause, record.FaultPowerLoss, record.FaultIsolate, record.FaultDropInbound, record.FaultDropOutbound,
	record.FaultCarrierLoss, record.FaultInterfaceRecreation,
}

// checkHolders requires that no two machines answer one ARP request, under any fault. Each change of the holder is a case.
func (c *checker) checkHolders() {
	holders := map[string]string{}
	for index, holding := range c.run.Holdings {
		if previous := holders[holding.Owner]; previous != "" && previous != holding.Machine {
			c.CaseCounts[OneHolder]++
		}
		holders[holding.Owner] = holding.Machine
		for _, other := range c.run.Holdings[:index] {
			if other.Owner == holding.Owner && other.Machine != holding.Machine && max(other.FirstRequest, holding.FirstRequest) <= min(other.LastRequest, holding.LastRequest) {
				c.addViolation(OneHolder, holding.Start, "both %s and %s held the address of %s", other.Machine, holding.Machine, holding.Owner)
			}
		}
	}
}

// checkTakeovers requires another holder within maxTakeoverTime after a machine stops, if no other voter is faulty. A drain takes longer.
func (c *checker) checkTakeovers() {
	for _, fault := range c.run.Faults {
		period := record.Interval{Start: fault.Start, End: fault.Applied.Start + maxTakeoverTime}
		holdings := slices.DeleteFunc(slices.Clone(c.run.Holdings), func(holding record.Holding) bool { return holding.Owner != fault.Node })
		if len(holdings) == 0 || !slices.Contains(stopsMachine, fault.Kind) || fault.Kind == record.FaultTerminate || fault.Applied.End < period.End ||
			slices.ContainsFunc(c.listFaults(period), func(other record.Fault) bool {
				return other.Node != fault.Node && other.Region == fault.Region && other.Role != record.RoleShield
			}) {
			continue
		}
		c.CaseCounts[Takeover]++
		takeoverTime := fault.End
		if index := slices.IndexFunc(holdings, func(holding record.Holding) bool { return holding.Machine != fault.Node && holding.End > fault.Start }); index >= 0 {
			takeoverTime = holdings[index].Start
		}
		if takeoverTime > period.End {
			c.addTimeViolation(Takeover, period, takeoverTime-period.End, "no machine took the address of %s in time after %s", fault.Node, fault.Kind)
		}
	}
}

// checkVacancies requires that no address is without a holder for maxTakeoverTime, while at most one node of each role is faulty.
// Each interruption of the replies is a case, and so is the end of the run.
func (c *checker) checkVacancies() {
	var endTime time.Duration
	lastReplyTimes := map[string]time.Duration{}
	for _, holding := range c.run.Holdings {
		if lastReplyTime, wasHeld := lastReplyTimes[holding.Owner]; wasHeld {
			c.checkVacancy(holding.Owner, record.Interval{Start: lastReplyTime, End: holding.Start})
		}
		lastReplyTimes[holding.Owner], endTime = max(lastReplyTimes[holding.Owner], holding.End), max(endTime, holding.End)
	}
	for _, owner := range slices.Sorted(maps.Keys(lastReplyTimes)) {
		c.checkVacancy(owner, record.Interval{Start: lastReplyTimes[owner], End: endTime})
	}
}

func (c *checker) checkVacancy(owner string, period record.Interval) {
	faults := c.listFaults(period)
	if hasRepeatedRole(faults) || c.lacksSteeringQuorum(owner, faults) || slices.ContainsFunc(faults, func(fault record.Fault) bool { return fault.IsRegional }) {
		return
	}
	c.CaseCounts[Vacancy]++
	if excess := period.End - period.Start - maxTakeoverTime; excess > 0 {
		c.addTimeViolation(Vacancy, period, excess, "no machine held the address of %s since %.2fs, under faults %v", owner, period.Start.Seconds(), faults)
	}
}

// lacksSteeringQuorum reports whether owner is a steering node in whose region two machines have stopped. Its address has three voters, and that of an edge has five.
func (c *checker) lacksSteeringQuorum(owner string, faults []record.Fault) bool {
	region, isSteering := c.run.SteeringRegions[owner]
	stopCount := 0
	for _, fault := range faults {
		if fault.Region == region && (slices.Contains(stopsMachine, fault.Kind) || fault.Kind.EndsProcess()) {
			stopCount++
		}
	}
	return isSteering && stopCount > 1
}

// strandsPinnedPlayer reports whether fault leaves session, which keeps its URLs, without service: its address is lost with its
// region, or stays on an edge that has lost only its viewers. The record names no edge for a session that has had no segment yet, so any may be its own.
func strandsPinnedPlayer(session *record.Session, fault record.Fault) bool {
	if fault.Role != record.RoleEdge || !fault.IsRegional && fault.Kind != record.FaultCutDownstream {
		return false
	}
	// The player has the edge of its last segment before the fault, and those of its segments until the first after it.
	segments := slices.DeleteFunc(listEvents(session, record.EventSegment), func(event record.Event) bool { return event.Edge == record.SourceSteering })
	firstIndex := max(0, slices.IndexFunc(append(segments, record.Event{Time: fault.End}), func(event record.Event) bool { return event.Time >= fault.Start })-1)
	for _, segment := range segments[firstIndex:] {
		if segment.Edge == fault.Node || segment.Machine == fault.Node {
			return true
		}
		if segment.Time >= fault.End {
			break
		}
	}
	return len(segments) == 0
}
