package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

// requireProgress waits for the acknowledgement of an upload that no replica has seen yet.
func (s *simulation) requireProgress(timeout time.Duration) {
	expectedSequence := uint64(len(s.checker.visible)) + 1
	s.requireWithin(timeout, "an upload is acknowledged", func() bool { return s.checker.lastAcknowledgedSequence >= expectedSequence })
}

func (s *simulation) requireSuspended(observer, suspended *machine) {
	s.requireWithin(time.Minute, "the absent replica is suspended", func() bool {
		return observer.process.replica.GetStatus().SuspendedID == suspended.id
	})
	s.runFor(time.Second)
}

func TestRestartBesideADeadReplicaPausesUploadsBriefly(t *testing.T) {
	for _, diskKind := range []string{"intact", "old", "empty", "foreign"} {
		for _, isLeaderRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("disk=%s,leader=%t", diskKind, isLeaderRestarted), func(t *testing.T) {
				s, a, target, c := startCluster(t)
				if isLeaderRestarted {
					target = a
				}
				publisher := s.startPublisher(1)
				s.runFor(time.Second)
				disks := map[string]simulatedDisk{"old": target.disk.clone(), "empty": newSimulatedDisk(), "foreign": listForeignDisks()[3]}
				c.crashProcess()
				s.runFor(time.Minute)
				target.crashProcess()
				if disk, isReplaced := disks[diskKind]; isReplaced {
					target.replaceDisk(disk.clone())
				}
				s.runFor(10 * time.Second)
				target.startProcess()
				s.requireProgress(3 * time.Second)

				c.startProcess()
				s.requireWithin(time.Minute, "the third replica is readmitted", s.areAllMembers)
				target.crashProcess()
				s.requireProgress(3 * time.Second)
				target.startProcess()
				publisher.isStopped = true
				s.requireConvergence()
			})
		}
	}
}

func TestPlannedStopSuspendsAnAbsentReplicaAtOnce(t *testing.T) {
	s, _, b, c := startCluster(t)
	s.startPublisher(1)
	c.crashProcess()
	s.runFor(time.Second)
	b.process.replica.PrepareStop()
	s.requireWithin(time.Second, "the stop is prepared", b.process.replica.IsStopPrepared)
	b.crashProcess()
	b.startProcess()
	s.requireProgress(3 * time.Second)
}

func TestBothRemainingReplicasRestartTogether(t *testing.T) {
	s, a, b, c := startCluster(t)
	s.startPublisher(1)
	c.crashProcess()
	s.requireSuspended(a, c)
	a.crashProcess()
	b.crashProcess()
	a.startProcess()
	b.startProcess()
	s.requireProgress(3 * time.Second)

	// With one disk empty, the other could be that of TestAbandonedDiskDoesNotOutvoteTheCurrentLog.
	savedCount := len(s.checker.visible)
	a.crashProcess()
	b.restartWithDisk(newSimulatedDisk())
	a.startProcess()
	s.runFor(time.Second)
	if err := s.recoverWithout(c, true); err != nil {
		t.Fatal(err)
	}
	if s.requireProgress(3 * time.Second); len(b.disk.files) <= savedCount || s.checker.lostCount > 0 {
		t.Errorf("expected more than %d files and no lost entry, got %d and %d", savedCount, len(b.disk.files), s.checker.lostCount)
	}
}

// b's old disk says that c is suspended, but b and c have since saved a segment that a lacks.
func TestOldDiskDoesNotReviveASuspension(t *testing.T) {
	s, a, b, c := startCluster(t)
	c.crashProcess()
	s.requireSuspended(b, c)
	oldDisk := b.disk.clone()
	c.startProcess()
	s.requireWithin(time.Minute, "the third replica is readmitted", s.areAllMembers)
	a.crashProcess()
	s.requireWithin(2*time.Second, "the upload is acknowledged", b.startUpload(1))
	c.crashProcess()
	b.restartWithDisk(oldDisk)
	a.startProcess()
	s.runFor(time.Minute)
	if a.isActive() || b.isActive() {
		t.Error("expected both replicas to wait for the only copy")
	}
	c.startProcess()
	s.requireConvergence()
}

func TestSuspendedReplicaDoesNotCount(t *testing.T) {
	s, a, b, c := startCluster(t)
	s.setIsolated(c, true)
	s.requireSuspended(a, c)
	s.setIsolated(c, false)
	s.setIsolated(b, true)
	isAcknowledged := a.startUpload(1)
	s.runFor(10 * time.Second)
	if isAcknowledged() || s.findLeader() != nil {
		t.Error("expected no commit and no leader without the second replica of the pair")
	}
	s.setIsolated(b, false)
	s.requireWithin(time.Minute, "the upload is acknowledged", isAcknowledged)
}

func TestSuspensionWaitsUntilBothRemainingReplicasHaveAllFiles(t *testing.T) {
	s, a, b, c := startCluster(t)
	b.isDiskFull = true
	a.saveSequence(1)
	c.crashProcess()
	s.runFor(time.Minute)
	if a.process.replica.GetStatus().SuspendedID != 0 {
		t.Error("expected no suspension while the absent replica holds the second copy of a file")
	}
	b.isDiskFull = false
	s.requireSuspended(a, c)
}

func TestRecoverWithoutEndsEveryWait(t *testing.T) {
	for name, loseReplica := range map[string]func(s *simulation, a, b, lost *machine){
		"all three stop together": func(_ *simulation, a, b, lost *machine) {
			for _, machine := range []*machine{a, b, lost} {
				machine.crashProcess()
			}
			a.startProcess()
			b.startProcess()
		},
		"a replica dies while another is suspended": func(s *simulation, a, b, lost *machine) {
			s.setIsolated(b, true)
			s.requireSuspended(a, b)
			lost.crashProcess()
			s.setIsolated(b, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := startCluster(t)
			publisher := s.startPublisher(1)
			s.runFor(time.Second)
			if err := s.recoverWithout(c, true); !errors.Is(err, replica.ErrPeerReachable) {
				t.Errorf("expected ErrPeerReachable, got %v", err)
			}
			loseReplica(s, a, b, c)
			s.runFor(time.Minute)
			if s.findLeader() != nil {
				t.Error("expected no leader before the operator acts")
			}
			if err := s.recoverWithout(c, !a.isActive()); err != nil {
				t.Fatal(err)
			}
			s.requireProgress(5 * time.Second)
			s.requireSuspended(b, c)
			c.startProcess()
			publisher.isStopped = true
			s.requireConvergence()
		})
	}
}

func TestReportedSuspensionPermitsARestart(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	c.crashProcess()
	s.runFor(replica.SuspensionDelay - time.Second)
	for range 100_000 {
		if a.process.replica.GetStatus().SuspendedID == c.id && b.process.replica.GetStatus().SuspendedID == c.id {
			break
		}
		s.runFor(50 * time.Microsecond)
	}
	a.crashProcess()
	a.startProcess()
	s.requireWithin(time.Minute, "the restarted replica is ready", a.isReady)
}
