package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// loseBesideSuspended crashes lost while suspended is cut off, and then heals the partition.
func (s *simulation) loseBesideSuspended(lost, suspended *machine, partitionDuration time.Duration) {
	s.setIsolated(suspended, true)
	s.requireSuspended(lost, suspended)
	s.runFor(partitionDuration)
	lost.crashProcess()
	s.setIsolated(suspended, false)
	s.runFor(time.Second)
}

func TestSurvivorsAreNotReadyUntilBothHoldEverySegment(t *testing.T) {
	s, a, b, c := startCluster(t)
	publisher := s.startPublisher(1)
	b.extraFetchDelay = 200 * time.Millisecond
	s.loseBesideSuspended(c, b, 40*time.Second)
	testutil.RequireSuccess(t, s.recoverWithout(c, false))
	s.requireProgress(5 * time.Second)
	publisher.isStopped = true
	savedCount := len(s.checker.visible)
	s.requireWithin(time.Minute, "both survivors are ready", func() bool { return a.isReady() && b.isReady() })
	if len(b.disk.files) < savedCount {
		t.Errorf("expected %d files on a ready replica, got %d", savedCount, len(b.disk.files))
	}
	a.restartWithDisk(newSimulatedDisk())
	c.restartWithDisk(newSimulatedDisk())
	s.requireConvergence()
}

func TestAbandonedDiskDoesNotOutvoteTheCurrentLog(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		s, a, b, c := startCluster(t)
		a.saveSequence(1)
		disk := a.disk.clone()
		if isDiskEmpty {
			disk = newSimulatedDisk()
		}
		s.loseBesideSuspended(c, b, 0)
		testutil.RequireSuccess(t, s.recoverWithout(c, false))
		s.requireWithin(5*time.Second, "the upload is acknowledged", a.startUpload(2))
		s.runFor(time.Second)

		b.crashProcess()
		a.restartWithDisk(disk)
		c.startProcess()
		if s.runFor(time.Minute); a.isActive() || c.isActive() {
			t.Error("expected both replicas to wait for the only copy of sequence 2")
		}
		b.startProcess()
		s.requireConvergence()
	}
}

func TestStandbyUploadTakesNoLostSequenceNumber(t *testing.T) {
	for name, test := range map[string]struct{ isLeader, missesCommand bool }{
		"accepted by a deposed leader":                   {isLeader: true},
		"pending at a follower":                          {},
		"accepted by a survivor that missed the command": {missesCommand: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, wiped, survivor, abandoned := startCluster(t)
			if test.isLeader {
				wiped, survivor = survivor, wiped
			}
			survivor.saveSequence(1)
			s.setIsolated(survivor, true)
			survivor.process.isPaused = true
			s.runFor(time.Second)
			wiped.saveSequence(2)
			standbyEntry := newEntry(2, 3)
			standbyEntry.Known = wiped.process.replica.GetTimelines().GetChannelStatus(channelName)
			wiped.saveSequence(3)
			var outcome upload.Outcome
			startStandbyUpload := func() {
				if !survivor.process.uploadEntry(standbyEntry, time.Minute, func(result upload.Result) { outcome = result.Outcome }) {
					t.Fatal("expected the survivor to accept the upload")
				}
			}

			abandoned.crashProcess()
			wiped.restartWithDisk(newSimulatedDisk())
			s.setIsolated(survivor, false)
			survivor.process.resumeInputs()
			if test.missesCommand {
				s.runFor(2 * time.Second)
				testutil.RequireSuccess(t, wiped.process.recoverWithout(abandoned, true))
				startStandbyUpload()
			} else {
				startStandbyUpload()
				s.runFor(2 * time.Second)
				testutil.RequireSuccess(t, s.recoverWithout(abandoned, true))
			}
			s.requireWithin(5*time.Second, "the upload is refused as a conflict", func() bool { return outcome == upload.Conflict })
		})
	}
}

// The primary's upload of 2 is uncommitted in the survivor's log, or still pending there. The standby's is saved and lost.
func TestLostTakeoverReusesNoSequenceNumber(t *testing.T) {
	for _, isLeader := range []bool{true, false} {
		for _, missesCommand := range []bool{false, true} {
			for _, lastLostSequence := range []uint64{2, 4} {
				t.Run(fmt.Sprintf("leader=%t,missesCommand=%t,last=%d", isLeader, missesCommand, lastLostSequence), func(t *testing.T) {
					s, wiped, survivor, abandoned := startCluster(t)
					if isLeader {
						wiped, survivor = survivor, wiped
					}
					survivor.saveSequence(1)
					s.runFor(time.Second)
					s.setIsolated(survivor, true)
					isPrimaryAcknowledged := survivor.startUpload(2)
					s.runFor(3 * time.Second)
					for sequence := uint64(2); sequence <= lastLostSequence; sequence++ {
						s.requireWithin(time.Second, "the standby's upload is acknowledged", wiped.startEntryUpload(newEntry(2, sequence)))
					}

					abandoned.crashProcess()
					wiped.restartWithDisk(newSimulatedDisk())
					s.setIsolated(survivor, false)
					s.runFor(time.Second)
					testutil.RequireSuccess(t, wiped.process.recoverWithout(abandoned, true))
					if !missesCommand {
						testutil.RequireSuccess(t, survivor.process.recoverWithout(abandoned, true))
					}
					s.runFor(3 * time.Second)
					survivor.saveSequence(lastLostSequence + 1)
					if expected := int(lastLostSequence - 1); isPrimaryAcknowledged() || s.checker.lostCount != expected {
						t.Errorf("expected %d gaps and no acknowledgement, got %d and %t", expected, s.checker.lostCount, isPrimaryAcknowledged())
					}
				})
			}
		}
	}
}

// The follower has the inherited entries, and hears that they are committed, but lacks the first entry of the term.
func TestFollowerAppliesInheritedEntriesOnlyWithTheFirstEntryOfTheTerm(t *testing.T) {
	s, a, b, c := startCluster(t)
	s.setIsolated(c, true)
	a.saveSequence(1)
	oldTerm := a.process.replica.GetStatus().Term
	s.setIsolated(b, true)
	s.runFor(2 * time.Second)
	s.tamperMessage = func(message *replica.Message) *replica.Message {
		if message.To != c.id || message.Raft == nil {
			return message
		}
		shortened := &replica.Message{Envelope: message.Envelope, Raft: proto.CloneOf(message.Raft)}
		shortened.Raft.Entries = slices.DeleteFunc(shortened.Raft.Entries, func(entry *raftpb.Entry) bool { return entry.GetTerm() > oldTerm })
		return shortened
	}
	s.setIsolated(b, false)
	s.setIsolated(c, false)
	if s.runFor(5 * time.Second); !hasEntry(c.disk.records, 1, getDigest(newEntry(1, 1).Renditions)) || c.process.lastPublishedSequence != 0 {
		t.Errorf("expected the follower to hold sequence 1 without publishing it, got %+v", c.process.replica.GetStatus())
	}
	s.tamperMessage, c.diskResumeTime = nil, s.now+5*time.Second
	if s.runFor(4 * time.Second); c.process.lastPublishedSequence != 0 {
		t.Error("expected the follower to publish nothing before it has synced the first entry of the term")
	}
	s.requireConvergence()
}

// No command is needed: both empty replicas get all answers, and the third still believes that it leads.
func TestPausedLeaderReusesNoSequenceNumberAfterTwoLostDisks(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	a.process.isPaused = true
	s.setIsolated(a, true)
	s.runFor(3 * time.Second)
	s.requireWithin(time.Second, "the standby's upload is acknowledged", b.startEntryUpload(newEntry(2, 2)))
	b.restartWithDisk(newSimulatedDisk())
	c.restartWithDisk(newSimulatedDisk())
	s.checker.allowLoss()
	s.checker.allowTermReuse()
	s.setIsolated(a, false)
	a.process.resumeInputs()
	a.startUpload(2)
	s.runFor(2 * time.Second)
	a.saveSequence(3)
}

func TestLossyRecoveryNeedsConsentAndReusesNoSequenceNumber(t *testing.T) {
	for _, isAbandonedRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("running=", isAbandonedRunning), func(t *testing.T) {
			s, a, b, c := startCluster(t)
			first := s.startPublisher(1)
			s.runFor(time.Second)
			b.crashProcess()
			s.runFor(70 * time.Second)
			first.isStopped = true
			s.runFor(time.Second)
			if s.setIsolated(c, true); !isAbandonedRunning {
				c.crashProcess()
				c.startProcess()
			}
			a.restartWithDisk(newSimulatedDisk())
			b.startProcess()
			s.runFor(time.Second)
			if err := s.recoverWithout(c, false); !errors.Is(err, replica.ErrMayLoseSegments) {
				t.Errorf("expected ErrMayLoseSegments, got %v", err)
			}
			if s.runFor(10 * time.Second); s.findLeader() != nil {
				t.Error("expected a refused command to change nothing")
			}
			testutil.RequireSuccess(t, s.recoverWithout(c, true))
			second := s.startPublisher(2)
			s.requireProgress(5 * time.Second)

			abandonedDisk := c.disk.clone()
			s.setIsolated(c, false)
			second.isStopped = true
			s.requireConvergence()
			s.requireArchive(c, abandonedDisk)
		})
	}
}

func TestSecondLossyRecoveryKeepsTheNewerBranch(t *testing.T) {
	s, a, b, c := startCluster(t)
	first := s.startPublisher(1)
	s.runFor(time.Second)
	b.crashProcess()
	s.runFor(5 * time.Second)
	first.isStopped = true
	s.runFor(time.Second)
	s.setIsolated(c, true)
	a.restartWithDisk(newSimulatedDisk())
	b.startProcess()
	s.runFor(time.Second)
	testutil.RequireSuccess(t, s.recoverWithout(c, true))
	second := s.startPublisher(2)
	s.requireProgress(5 * time.Second)
	second.isStopped = true

	// The first replica to be given up still runs on its branch, and meets only a restarted survivor.
	a.crashProcess()
	b.crashProcess()
	b.startProcess()
	s.setIsolated(c, false)
	s.runFor(2 * time.Second)
	testutil.RequireSuccess(t, s.recoverWithout(a, true))
	if s.runFor(10 * time.Second); len(b.archives) > 0 || !b.process.replica.GetStatus().HasLogConflict {
		t.Errorf("expected the survivor to keep its log and report the conflict, got %d archives", len(b.archives))
	}
	if !c.process.replica.GetStatus().HasLogConflict {
		t.Error("expected the running replica of the older branch to report the conflict too")
	}
	a.startProcess()
	s.requireConvergence()
	for _, machine := range s.machines {
		if machine.process.replica.GetStatus().HasLogConflict {
			t.Errorf("replica %d still reports the conflict", machine.id)
		}
	}
}
