package takeover

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
)

func TestBacklogResetsAreWithheldOnlyIfAReplicaCanTakeOver(t *testing.T) {
	replicas := []lease.Server{{ID: 2, HardwareAddress: [6]byte{2, 2}}, {ID: 3, HardwareAddress: [6]byte{2, 3}}}
	for _, testCase := range []struct {
		replicaCount          int
		canFailOver, expected bool
	}{{0, false, false}, {1, false, false}, {2, false, false}, {0, true, false}, {1, true, true}, {2, true, true}} {
		e := &endpoint{member: &member{Agent: &Agent{}}}
		state := e.buildState(&order{Duty: lease.Duty{IsServing: true, CanFailOver: testCase.canFailOver}, replicas: replicas[:testCase.replicaCount]})
		if state.WithholdsBacklogResets != testCase.expected || len(state.Replicas) != testCase.replicaCount {
			t.Errorf("%+v: got WithholdsBacklogResets %t and %d replicas", testCase, state.WithholdsBacklogResets, len(state.Replicas))
		}
	}
}
