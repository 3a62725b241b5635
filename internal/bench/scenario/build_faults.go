package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

func (b *builder) addFaults() error {
	err := visitEntries("faults", b.Faults, func(_ int, entry *faultEntry) error {
		region, err := b.regionNames.findIndex("region", entry.Region)
		if err := cmp.Or(err, entry.validateKeys()); err != nil {
			return err
		}
		fault := entry.convertEntry(region)
		b.result.Faults = append(b.result.Faults, fault)
		return cmp.Or(
			strictyaml.Require(fault.At <= b.result.Duration, "at", "within the duration of "+b.Duration.String(), entry.At),
			strictyaml.Require(fault.SnapshotAge <= fault.At+WarmUp, "snapshot_age",
				"at most the time since the warm-up began, "+(fault.At+WarmUp).String(), fault.SnapshotAge),
			strictyaml.Require(region == Any || len(b.result.ListNodes(fault.Role, region)) > 0, "region",
				"a region that has a node of role "+string(fault.Role), getOrZero(entry.Region)),
		)
	})
	slices.SortStableFunc(b.result.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return err
}

func (e *faultEntry) convertEntry(region int) Fault {
	fault := Fault{
		At:                 time.Duration(e.At),
		Action:             e.Action,
		Duration:           time.Duration(getOrZero(e.Duration)),
		Role:               e.Role,
		Region:             region,
		Count:              e.Count,
		SelectBusiest:      e.Select == selectBusiest,
		SnapshotAge:        time.Duration(getOrZero(e.SnapshotAge)),
		KeepsViewerTraffic: getOrZero(e.Peers) == peersServers,
		CapacityFactor:     float64(getOrZero(e.CapacityFactor)),
		Loss:               float64(getOrZero(e.Loss)),
		Delay:              time.Duration(getOrZero(e.Delay)),
	}
	if e.Action == ActionRestart {
		fault.Disk = cmp.Or(getOrZero(e.Disk), DiskKeep)
	}
	if e.isLimitedToEdges() {
		fault.Role = RoleEdge
	}
	return fault
}

func (e *faultEntry) isLimitedToEdges() bool {
	edgeActions := []Action{ActionLimitCapacity, ActionDegradeNetwork, ActionDelayReports, ActionDropReports}
	return e.Select == selectBusiest || slices.Contains(edgeActions, e.Action)
}

// validateKeys checks that the entry has the keys that its action requires, and no key of another action.
func (e *faultEntry) validateKeys() error {
	isDegrade, isSnapshot := e.Action == ActionDegradeNetwork, getOrZero(e.Disk) == DiskSnapshot
	for _, rule := range []struct {
		key                              string
		isPresent, isRequired, isAllowed bool
	}{
		{"duration", e.Duration != nil, e.Action != ActionKill, false},
		{"disk", e.Disk != nil, false, e.Action == ActionRestart},
		{"snapshot_age", e.SnapshotAge != nil, isSnapshot, false},
		{"peers", e.Peers != nil, false, e.Action == ActionPartition},
		{"capacity_factor", e.CapacityFactor != nil, e.Action == ActionLimitCapacity, false},
		{"loss", e.Loss != nil, isDegrade && e.Delay == nil, isDegrade},
		{"delay", e.Delay != nil, e.Action == ActionDelayReports, isDegrade},
	} {
		if rule.isRequired && !rule.isPresent {
			return strictyaml.Errorf(rule.key, "required key of this %s fault is missing", e.Action)
		}
		if rule.isPresent && !rule.isRequired && !rule.isAllowed {
			return strictyaml.Errorf(rule.key, "this %s fault does not take the key", e.Action)
		}
	}
	if e.Role == "" && e.Region == nil {
		return strictyaml.Errorf("", "a fault needs role, region or both")
	}
	return strictyaml.Require(!e.isLimitedToEdges() || e.Role == "" || e.Role == RoleEdge, "role", "edge for this action and select", e.Role)
}
