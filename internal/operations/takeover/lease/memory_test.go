package lease

import (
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
	s := addVotersDuringPartition(2 * memoryDuration)
	if s.runFor(2*memoryDuration + 5*time.Second); s.violation != nil || s.findHolder() != ownerID {
		t.Errorf("violation %v, and holder %d after the partition", s.violation, s.findHolder())
	}
}

func TestRestartWithAnotherGroupDuringAPartitionGivesOneHolder(t *testing.T) {
	s := addVotersDuringPartition(time.Minute)
	s.startMachine(ownerID)
	s.runFor(5 * time.Second)
	testutil.ExpectFailure(t, "restart-in-partition-gives-two-holders", "holds the address, which", func() error { return s.violation })
}

func TestRestartRemovesVotersThatNeverReturn(t *testing.T) {
	s := newSimulator(0, 2, 0)
	s.runFor(3 * time.Second)
	s.killMachine(2)
	s.killMachine(3)
	s.group = NewGroup(ownerID, nil, nil)
	s.startMachine(ownerID)
	if s.runFor(2 * time.Second); s.findHolder() != ownerID {
		t.Errorf("the holder is %d, expected the owner", s.findHolder())
	}
}

func TestTakeoverResumesAfterTheRestartOfAVoter(t *testing.T) {
	s := newSimulator(0, 2, 0)
	s.runFor(3 * time.Second)
	s.killMachine(ownerID)
	s.runFor(3 * time.Second)
	testutil.RequireSuccess(t, s.checkServers())
	s.killMachine(3)
	s.runFor(time.Second)
	s.startMachine(3)
	s.runFor(2 * memoryDuration)
	testutil.ExpectFailure(t, "restarted-voter-ends-takeover", "the holder is 0", s.checkServers)
}
