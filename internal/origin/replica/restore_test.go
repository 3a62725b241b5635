package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The backups precede the next clock step, whose record would have the commit index too.
func TestRestoreKeepsTheSegmentThatPrecedesTheBackups(t *testing.T) {
	testutil.RequireSuccess(t, checkRestore(t, 20*time.Millisecond))
}

func TestRestoreKeepsASegmentThatIsBackedUpAtItsAcknowledgement(t *testing.T) {
	testutil.ExpectFailure(t, "backup-precedes-commit-index", "^got 3 entries with the revisions [1-9]", func() error { return checkRestore(t, 0) })
}

// checkRestore restores the backups of all replicas from backupDelay after the acknowledgement of sequence 2.
func checkRestore(t *testing.T, backupDelay time.Duration) error {
	s, a, _, _ := startCluster(t)
	a.saveSequence(1)
	a.saveSequence(2)
	s.runFor(backupDelay)
	var backups [replica.Count]simulatedDisk
	for index, machine := range s.machines {
		backups[index] = machine.disk.clone()
	}
	a.saveSequence(3)
	s.checker.allowLoss()
	s.checker.allowTermReuse()
	for index, machine := range s.machines {
		machine.crashProcess()
		machine.disk = backups[index]
	}
	for _, machine := range s.machines {
		machine.startProcess()
	}
	s.requireWithin(5*time.Second, "the replica is ready", a.isReady)
	entries := a.process.replica.GetTimelines().Channels[channelName].Entries
	if len(entries) != 3 || entries[1].Revision != 0 || entries[2].Revision == 0 {
		return fmt.Errorf("got %d entries with the revisions %d and %d at the end, expected a gap only for sequence 3", len(entries), entries[1].Revision, entries[len(entries)-1].Revision)
	}
	return nil
}
