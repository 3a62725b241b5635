package replica_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

func TestRestartedReplicaKnowsTheVersionOfAnAbsentPeer(t *testing.T) {
	for _, hasEmptyDisk := range []bool{false, true} {
		s, a, b, c := startCluster(t)
		a.saveSequence(1)
		c.crashProcess()
		s.requireSuspended(a, c)
		if b.crashProcess(); hasEmptyDisk {
			b.replaceDisk(newSimulatedDisk())
		}
		b.startProcess()
		s.requireWithin(time.Minute, "the replica has recovered", b.isReady)
		if !b.process.replica.HasCurrentPeers() {
			t.Errorf("hasEmptyDisk %t: HasCurrentPeers is false although the log shows the absent peer's version", hasEmptyDisk)
		}
	}
}

func TestAbsentPeerOfAnOlderVersionIsNotCurrent(t *testing.T) {
	s := newSimulation(1, newFaultFreeConditions())
	a, b, c := s.machines[0], s.machines[1], s.machines[2]
	s.tamperMessage = func(message *replica.Message) *replica.Message {
		if message.From == c.id {
			message.Report.CommandVersion = timeline.CandidateCommandVersion - 1
		}
		return message
	}
	s.requireWithin(time.Minute, "all replicas are active", s.areAllActive)
	c.crashProcess()
	s.requireSuspended(a, c)
	b.crashProcess()
	b.startProcess()
	s.requireWithin(time.Minute, "the replica has recovered", b.isReady)
	if b.saveSequence(1); a.process.replica.HasCurrentPeers() || b.process.replica.HasCurrentPeers() {
		t.Error("HasCurrentPeers is true although the absent peer has an older version")
	}
}
