package checker

import (
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// CheckCopies counts the acknowledged sequence numbers of which a segment had fewer
// than minCopyCount synced copies. copies must hold the findings of all machines.
func CheckCopies(plan *scenario.Scenario, copies *history.Copies) *Result {
	result := &Result{}
	if copies.InspectedCount > 0 {
		result.markChecked(Durability)
	}
	replicaCount := len(plan.ListNodes(scenario.RoleOrigin, scenario.Any))
	missingCounts, isCounted := make(map[history.MissingCopy]int), make(map[segmentKey]bool)
	for _, missing := range copies.Missing {
		// The machines' clocks give one acknowledgement slightly different times.
		inspection, key := missing, segmentKey{missing.Channel, missing.Sequence}
		inspection.AcknowledgedAt = 0
		missingCounts[inspection]++
		if replicaCount-missingCounts[inspection] >= minCopyCount || isCounted[key] {
			continue
		}
		isCounted[key] = true
		stage := "when it was acknowledged"
		if missing.IsAfterRecovery {
			stage = "after recovery"
		}
		result.addViolations(Durability, 1, missing.AcknowledgedAt, "rendition %d of segment %d of %s had fewer than %d synced copies %s",
			missing.Rendition, missing.Sequence, plan.Channels[missing.Channel].Name, minCopyCount, stage)
	}
	return result
}
