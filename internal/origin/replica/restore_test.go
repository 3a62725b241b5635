package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The backups precede the next clock step, whose record would have the commit index too.
func TestRestoreKeepsTheSegmentThatPrecedesTheBackups(t *testing.T) {
	testutil.RequireSuccess(t, checkRestore(t, 1, 20*time.Millisecond))
}

func TestRestoreKeepsASegmentThatIsBackedUpAtItsAcknowledgement(t *testing.T) {
	for id := uint64(1); id <= replica.Count; id++ {
		if err := checkRestore(t, id, 0); err != nil {
			t.Errorf("upload to replica %d: %v", id, err)
		}
	}
}

// checkRestore restores the backups of all replicas from backupDelay after the acknowledgement of sequence 2 by the replica receiverID.
func checkRestore(t *testing.T, receiverID uint64, backupDelay time.Duration) error {
	s, a, _, _ := startCluster(t)
	a.saveSequence(1)
	var backups [replica.Count]simulatedDisk
	s.getMachine(receiverID).process.uploadEntry(newEntry(1, 2), time.Minute, func(upload.Result) {
		s.scheduleEvent(backupDelay, func() {
			for index, machine := range s.machines {
				backups[index] = machine.disk.clone()
			}
		})
	})
	s.requireWithin(time.Second, "the backups exist", func() bool { return backups[0].records != nil })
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
