package scenario

import (
	"strings"
)

var (
	parseAction = parseChoice(ActionKill, ActionPause, ActionRestart, ActionPartition,
		ActionLimitCapacity, ActionDegradeNetwork, ActionDelayReports, ActionDropReports)
	parseRole = parseChoice(RoleEdge, RoleShield, RoleOrigin, RoleSteering, RolePublisher)
)

func (r *reader) readFault(entry *mapping) Fault {
	fault := Fault{
		At:            readRequired(entry, "at", parseTime),
		Action:        readRequired(entry, "action", parseAction),
		Role:          readOptional(entry, "role", "", parseRole),
		Region:        readOptional(entry, "region", Any, r.regionNames.parseIndex),
		Count:         readOptional(entry, "count", TargetCount{Fraction: 1}, parseTargetCount),
		SelectBusiest: readOptional(entry, "select", "random", parseChoice("random", "busiest")) == "busiest",
	}
	if fault.At > r.Duration {
		entry.failKey("at", "%v is after the duration of %v", fault.At, r.Duration)
	}
	if fault.Role == "" && fault.Region == Any {
		entry.failKey("role", "%w: a fault needs role, region or both", errRequired)
	}
	if fault.Action != ActionKill {
		fault.Duration = readRequired(entry, "duration", parseTime)
	}
	readActionKeys(entry, &fault)
	if fault.SelectBusiest {
		restrictToEdges(entry, &fault, "select: busiest")
	}
	if len(r.ListNodes(fault.Role, fault.Region)) == 0 && len(r.Nodes) > 0 && fault.Region != Any {
		entry.failKey("region", "no %s runs in region %s", fault.Role, r.Regions[fault.Region].Name)
	}
	return fault
}

func readActionKeys(entry *mapping, fault *Fault) {
	switch fault.Action {
	case ActionKill, ActionPause:
		return
	case ActionRestart:
		fault.Disk = readOptional(entry, "disk", DiskKeep, parseChoice(DiskKeep, DiskWipe, DiskSnapshot))
		if fault.Disk == DiskSnapshot {
			fault.SnapshotAge = readRequired(entry, "snapshot_age", parseTime)
			if fault.At-fault.SnapshotAge < -WarmUp {
				entry.failKey("snapshot_age", "%v reaches back before the warm-up; the limit is %v", fault.SnapshotAge, fault.At+WarmUp)
			}
		}
		return
	case ActionPartition:
		fault.KeepsViewerTraffic = readOptional(entry, "peers", "all", parseChoice("all", "servers")) == "servers"
		return
	case ActionLimitCapacity:
		fault.CapacityFactor = readRequired(entry, "capacity_factor", parseProbability)
	case ActionDegradeNetwork:
		fault.Loss = readOptional(entry, "loss", 0, parseProbability)
		fault.Delay = readOptional(entry, "delay", 0, parseTime)
		if !entry.hasKey("loss") && !entry.hasKey("delay") {
			entry.failKey("loss", "%w: degrade_network needs loss, delay or both", errRequired)
		}
	case ActionDelayReports:
		fault.Delay = readRequired(entry, "delay", parseTime)
	case ActionDropReports:
	default:
		// The action is missing or invalid, so no other key can be called unknown.
		for _, key := range entry.keys {
			entry.getNode(key)
		}
	}
	restrictToEdges(entry, fault, string(fault.Action))
}

// restrictToEdges narrows a fault without a role to edges, and rejects other roles.
func restrictToEdges(entry *mapping, fault *Fault, feature string) {
	if fault.Role != "" && fault.Role != RoleEdge {
		entry.failKey("role", "%s applies to edges only, got %q", feature, fault.Role)
	}
	fault.Role = RoleEdge
}

func parseTargetCount(text string) (TargetCount, error) {
	if strings.HasSuffix(text, "%") {
		fraction, err := restrict(parseProbability, "above 0%", func(f float64) bool { return f > 0 })(text)
		return TargetCount{Fraction: fraction}, err
	}
	number, err := parsePositiveCount(text)
	return TargetCount{Number: number}, err
}
