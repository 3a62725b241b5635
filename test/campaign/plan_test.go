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
	for plan := testutil.RequireValue(newPlanner(seed, true, false, "")); faultCount > 0; {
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

func TestOperatorRoundsNeedServiceAddressesAndLeaveTheShortFormAlone(t *testing.T) {
	if _, err := newPlanner(1, true, false, operatorGroup); err == nil {
		t.Error("expected an error without service addresses")
	}
	plain, extended := testutil.RequireValue(newPlanner(1, false, false, "")), testutil.RequireValue(newPlanner(1, false, true, ""))
	for range shortRounds {
		if !reflect.DeepEqual(plain.drawRound(), extended.drawRound()) {
			t.Error("service addresses change the rounds of the short form")
		}
	}
}

func TestFullPlanWithServiceAddressesHasEveryStepOfTheOperator(t *testing.T) {
	missing := []record.FaultKind{record.FaultDrain, record.FaultDrainedRuleFlush, record.FaultRemoval, record.FaultRefusedReload, record.FaultRevertedReload}
	for plan, faultCount := testutil.RequireValue(newPlanner(1, true, true, "")), 0; faultCount < 200; {
		next := plan.drawRound()
		faultCount += len(next.faults) + len(next.sequel)
		missing = slices.DeleteFunc(missing, func(kind record.FaultKind) bool { return kind == next.faults[0].kind })
	}
	if len(missing) > 0 {
		t.Errorf("200 faults lack %v", missing)
	}
}
