package lease

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkVoterRestartAfterChange moves the address to the group of 4, 5 and 6 while its former owner is isolated.
// The former voter 2 then restarts on that owner's side of the partition.
func checkVoterRestartAfterChange(t *testing.T, losesDisk bool) error {
	const voterID ID = 2
	s, added := newSimulator(1, 2, 0), listIDs(4, 3)
	s.runFor(5 * time.Second)
	for _, id := range added {
		s.machines = append(s.machines, &machine{id: id, clockRate: 1, health: s.machines[ownerID].health})
	}
	s.isolateMachine(ownerID, time.Hour, true, true)
	s.group, s.staleIDs[ownerID] = NewGroup(added[0], added[1:], nil), true
	for _, id := range added {
		s.startMachine(id)
	}
	s.runFor(3 * minTakeoverDuration)
	if membership := s.machines[added[0]].savedState.Membership; s.violation != nil || s.findHolder() != added[0] || membership.Current != s.group {
		t.Fatalf("before the restart: violation %v, holder %d and membership %+v, expected the new group", s.violation, s.findHolder(), membership)
	}
	s.isolateMachine(voterID, time.Hour, true, true)
	delete(s.blockedUntil, [2]ID{ownerID, voterID})
	delete(s.blockedUntil, [2]ID{voterID, ownerID})
	if losesDisk {
		s.machines[voterID].savedState = DurableState{}
	}
	s.startMachine(voterID)
	s.runFor(3 * minTakeoverDuration)
	return s.violation
}

func TestVoterThatLosesItsDiskAfterAChangeElectsNoSecondHolder(t *testing.T) {
	testutil.RequireSuccess(t, checkVoterRestartAfterChange(t, false))
	testutil.ExpectFailure(t, "lost-voter-disk-gives-second-holder", "machine 1 holds the address, which machine 4 holds", func() error {
		return checkVoterRestartAfterChange(t, true)
	})
}
