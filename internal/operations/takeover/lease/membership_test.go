package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// addVotersDuringPartition separates the owner from its voters 2 and 3 for duration, and adds 4 and 5 on its side.
func addVotersDuringPartition(duration time.Duration) *simulator {
	s := newSimulator(0, 4, 0)
	s.group = NewGroup(ownerID, listIDs(2, 2), nil)
	s.runFor(3 * time.Second)
	for _, id := range []ID{ownerID, 4, 5} {
		for _, otherID := range listIDs(2, 2) {
			s.blockedUntil[[2]ID{id, otherID}], s.blockedUntil[[2]ID{otherID, id}] = s.now+duration, s.now+duration
		}
	}
	s.group = NewGroup(ownerID, listIDs(2, 4), nil)
	return s
}

func TestReloadDuringALongPartitionGivesOneHolder(t *testing.T) {
	s := addVotersDuringPartition(2 * time.Minute)
	if s.runFor(2*time.Minute + 5*time.Second); s.violation != nil || s.findHolder() != ownerID {
		t.Errorf("violation %v, and holder %d after the partition", s.violation, s.findHolder())
	}
}

func TestRestartWithAnotherGroupDuringAPartitionGivesOneHolder(t *testing.T) {
	s := addVotersDuringPartition(time.Minute)
	s.startMachine(ownerID)
	s.runFor(5 * time.Second)
	if s.runFor(time.Minute); s.violation != nil || s.findHolder() != ownerID {
		t.Errorf("violation %v, and holder %d after the partition", s.violation, s.findHolder())
	}
}

func TestOnlyDeletingTheStateRemovesVotersThatNeverReturn(t *testing.T) {
	s := newSimulator(0, 2, 0)
	s.runFor(3 * time.Second)
	s.killMachine(2)
	s.killMachine(3)
	s.group = NewGroup(ownerID, nil, nil)
	s.startMachine(ownerID)
	s.runFor(time.Minute)
	owner := s.machines[ownerID]
	if silentIDs := owner.participant.ListSilentVoters(owner.participant.dueTime); s.findHolder() != 0 || !slices.Equal(silentIDs, listIDs(2, 2)) {
		t.Errorf("the holder is %d, and the silent voters are %v; expected none, and 2 and 3", s.findHolder(), silentIDs)
	}
	owner.savedState = DurableState{}
	s.startMachine(ownerID)
	if s.runFor(2 * time.Second); s.findHolder() != ownerID {
		t.Errorf("the holder is %d, expected the owner", s.findHolder())
	}
}

func TestTakeoverResumesAfterTheRestartOfAVoter(t *testing.T) {
	for _, restartedIDs := range [][]ID{{2}, {3}, {2, 3}} {
		for _, outage := range []time.Duration{time.Second, 5 * time.Minute} {
			s := newSimulator(0, 2, 0)
			s.runFor(3 * time.Second)
			s.killMachine(ownerID)
			s.runFor(3 * time.Second)
			testutil.RequireSuccess(t, s.checkServers())
			for _, id := range restartedIDs {
				s.killMachine(id)
				s.events.Schedule(s.now+outage, func() { s.startMachine(id) })
			}
			s.runFor(outage + time.Duration(len(restartedIDs)-1)*startupDelay + 2*time.Second)
			if err := s.checkServers(); err != nil || s.violation != nil {
				t.Errorf("restart of %v after %v: %v; violation: %v", restartedIDs, outage, err, s.violation)
			}
		}
	}
}

func TestReassignedAddressMovesToAGroupWithoutACommonVoter(t *testing.T) {
	runScenario(t, []int{0, 2, MaxSuccessorCount}, func(s *simulator) error {
		added := listIDs(len(s.machines), 4)
		for _, id := range added {
			s.machines = append(s.machines, &machine{id: id, clockRate: 1, health: s.machines[ownerID].health})
		}
		s.group, s.staleIDs[ownerID] = NewGroup(added[0], added[1:], nil), true
		for _, id := range added {
			s.startMachine(id)
		}
		if s.runFor(2 * minTakeoverDuration); s.acquisitionCount > 0 {
			return fmt.Errorf("machine %d took the address before the former owner had reloaded", s.findHolder())
		}
		clear(s.staleIDs)
		s.runFor(2 * time.Second)
		for id := ownerID; id < added[0]; id++ {
			s.killMachine(id)
		}
		if s.runFor(3 * time.Second); s.findHolder() != added[0] || s.acquisitionCount != 1 || s.vacantTime > 50*time.Millisecond {
			return fmt.Errorf("holder %d after %d acquisitions and %v without one", s.findHolder(), s.acquisitionCount, s.vacantTime)
		}
		return nil
	})
}

func TestNewOwnerThatReachesNoFormerVoterLeavesTheAddressAlone(t *testing.T) {
	s := newSimulator(1, 2, 0)
	s.runFor(5 * time.Second)
	former, added := listIDs(1, 3), listIDs(4, 3)
	s.group, s.staleIDs[ownerID] = NewGroup(added[0], added[1:], nil), true
	for _, id := range added {
		s.machines = append(s.machines, &machine{id: id, clockRate: 1, health: s.machines[ownerID].health})
		for _, other := range former {
			s.blockedUntil[[2]ID{id, other}], s.blockedUntil[[2]ID{other, id}] = time.Hour, time.Hour
		}
	}
	for _, id := range added {
		s.startMachine(id)
	}
	s.runFor(5 * time.Second)
	testutil.ExpectFailure(t, "isolated-new-owner-is-second-holder", "machine 4 holds the address, which machine 1 holds", func() error { return s.violation })
}

func TestTwoFirstOwnersCreateOneMembership(t *testing.T) {
	for seed := range *seedCount {
		s := newSimulator(seed, 2, 3)
		s.group, s.staleIDs[ownerID] = NewGroup(ownerID, listIDs(2, 2), nil), true
		s.runFor(RenewalInterval + s.drawDuration(time.Second>>(seed%8)))
		s.group = NewGroup(4, listIDs(5, 2), nil)
		s.startMachine(4)
		if s.runFor(5 * time.Second); s.violation != nil || s.findHolder() == 0 {
			t.Errorf("seed %d: violation %v, and holder %d", seed, s.violation, s.findHolder())
		}
	}
}

func TestTakeoverAndReturnNeedNoDisk(t *testing.T) {
	runScenario(t, []int{2, MaxSuccessorCount}, func(s *simulator) error {
		s.maxSaveDuration, s.group = 1000*time.Hour, NewGroup(ownerID, listIDs(3, 2), nil)
		s.runFor(3 * time.Second)
		s.isolateMachine(ownerID, 3*time.Second, true, true)
		s.runFor(2 * time.Second)
		err := s.checkServers()
		if s.runFor(minTakeoverDuration); s.findHolder() != ownerID || s.acquisitionCount != 2 {
			return fmt.Errorf("the holder is %d after %d acquisitions", s.findHolder(), s.acquisitionCount)
		}
		return err
	})
}
