package replica_test

import (
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

// restartAll raises the term by one election.
func (s *simulation) restartAll() {
	for _, machine := range s.machines {
		machine.crashProcess()
	}
	for _, machine := range s.machines {
		machine.startProcess()
	}
	s.runFor(2 * time.Second)
}

// listForeignDisks returns disks of other deployments, with low and high terms, with and without a snapshot.
var listForeignDisks = sync.OnceValue(func() (disks []simulatedDisk) {
	for index, initial := range []conditions{newFaultFreeConditions(), newShortRetentionConditions()} {
		s := newSimulation(1<<40+uint64(index), initial)
		s.startPublisher(3)
		for round := range 40 {
			if s.restartAll(); round%13 == 0 {
				disks = append(disks, s.machines[0].disk.clone())
			}
		}
	}
	return disks
})

func (s *simulation) requireArchive(m *machine, expected simulatedDisk) {
	if len(m.archives) != 1 || !maps.Equal(m.archives[0].files, expected.files) || len(m.archives[0].records) != len(expected.records) {
		s.checker.reportViolation("expected replica %d to archive its whole disk once, got %d archives", m.id, len(m.archives))
	}
}

func TestForeignDiskIsArchivedAndErasesNothing(t *testing.T) {
	for _, foreignDisk := range listForeignDisks() {
		for _, arePeersRestarted := range []bool{false, true} {
			s, a, b, c := startCluster(t)
			for sequence := range uint64(30) {
				a.saveSequence(sequence + 1)
			}
			if arePeersRestarted {
				a.crashProcess()
				b.crashProcess()
				a.startProcess()
				b.startProcess()
			}
			c.restartWithDisk(foreignDisk.clone())
			s.requireConvergence()
			s.requireArchive(c, foreignDisk)
		}
	}
}

// The abandoned log has the same first command as the current one, a higher term and more entries.
func TestDiskFromBeforeARestoreErasesNothing(t *testing.T) {
	s, a, _, c := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	backup := a.disk.clone()
	for range 10 {
		s.restartAll()
	}
	abandonedDisk := c.disk.clone()
	for _, machine := range s.machines {
		machine.crashProcess()
		machine.replaceDisk(backup.clone())
	}
	s.checker.allowTermReuse()
	s.restartAll()
	a.saveSequence(2)
	s.runFor(time.Second)

	c.crashProcess()
	c.replaceDisk(abandonedDisk.clone())
	s.restartAll()
	s.requireConvergence()
	s.requireArchive(c, abandonedDisk)
}

func TestAmbiguousLogsWaitAndChangeNoDisk(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	a.crashProcess()
	foreignDisk := listForeignDisks()[3]
	b.restartWithDisk(foreignDisk.clone())
	c.restartWithDisk(newSimulatedDisk())
	a.startProcess()
	s.runFor(time.Minute)
	for _, machine := range s.machines {
		if status := machine.process.replica.GetStatus(); status.Phase != replica.PhasePolling || !status.HasLogConflict {
			t.Errorf("replica %d: expected phase polling with a log conflict, got %+v", machine.id, status)
		}
	}
	if len(a.disk.files) != 1 || !maps.Equal(b.disk.files, foreignDisk.files) {
		t.Error("expected both conflicting disks to keep their files")
	}
	b.restartWithDisk(newSimulatedDisk())
	s.requireConvergence()
}
