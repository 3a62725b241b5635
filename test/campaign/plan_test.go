package campaign

import (
	"reflect"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func drawRounds(seed uint64, faultCount int) []round {
	var rounds []round
	for plan := testutil.RequireValue(newPlanner(seed, true, "")); faultCount > 0; {
		next := plan.drawRound()
		rounds, faultCount = append(rounds, next), faultCount-len(next.faults)-len(next.sequel)
	}
	return rounds
}

func TestSeedDeterminesPlan(t *testing.T) {
	if !reflect.DeepEqual(drawRounds(1, 50), drawRounds(1, 50)) || reflect.DeepEqual(drawRounds(1, 50), drawRounds(2, 50)) {
		t.Error("expected equal plans for equal seeds only")
	}
}

func TestPlanCoversEveryFaultWithinTheFaultModel(t *testing.T) {
	for seed := range uint64(20) {
		usedKinds := map[record.Role]map[record.FaultKind]bool{record.RoleViewer: {}}
		for _, role := range allRoles {
			usedKinds[role] = map[record.FaultKind]bool{}
		}
		for _, planned := range drawRounds(seed, 200) {
			lostDiskCount := 0
			for _, fault := range slices.Concat(planned.faults, planned.sequel) {
				usedKinds[fault.role][fault.kind] = true
				if fault.role == record.RoleOrigin && fault.kind.LosesData() {
					lostDiskCount++
				}
			}
			if lostDiskCount > 1 {
				t.Errorf("seed %d: %d replicas lose their disks in one round", seed, lostDiskCount)
			}
		}
		for role, kinds := range faultsByRole {
			kinds = slices.Concat(kinds, longFormFaultsByRole[role])
			if slices.ContainsFunc(kinds, func(kind record.FaultKind) bool { return !usedKinds[role][kind] }) {
				t.Errorf("seed %d: role %s has faults %v, expected %v", seed, role, usedKinds[role], kinds)
			}
		}
	}
}
