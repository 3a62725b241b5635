package replica_test

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/upload"
)

// startCluster returns a cluster without random faults, whose leader is a. A violation fails the test.
func startCluster(t *testing.T) (s *simulation, a, b, c *machine) {
	s = newSimulation(1, newCalmConditions())
	t.Cleanup(func() {
		if s.checker.violation != nil {
			t.Error(s.checker.violation)
		}
	})
	s.requireWithin(time.Second, "three empty replicas elect a leader", func() bool { return s.findLeader() != nil })
	s.runFor(time.Second)
	a = s.findLeader()
	return s, a, s.getMachine(a.id%replica.Count + 1), s.getMachine((a.id+1)%replica.Count + 1)
}

// startUpload returns a function that reports whether the upload has been acknowledged.
func (m *machine) startUpload(sequence uint64) (isAcknowledged func() bool) {
	var outcome upload.Outcome
	if !m.process.uploadEntry(newEntry(1, sequence), time.Minute, func(result upload.Result) { outcome = result.Outcome }) {
		m.checker.reportViolation("replica %d refused the upload of sequence %d", m.id, sequence)
	}
	return func() bool { return outcome == upload.Saved }
}

func (m *machine) saveSequence(sequence uint64) {
	m.requireWithin(time.Second, "the upload is acknowledged", m.startUpload(sequence))
}

func (m *machine) restartWithDisk(disk simulatedDisk) {
	m.crash()
	m.replaceDisk(disk)
	m.start()
}

func (s *simulation) requireConvergence() {
	s.requireWithin(time.Minute, "all replicas hold exactly the retained files", s.checker.hasConverged)
}

func TestOldDiskWaitsForTheOnlyOtherCopy(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	s.runFor(time.Second)
	oldDisk := a.disk.clone()
	s.setIsolated(c, true)
	a.saveSequence(2)
	b.crash()
	a.restartWithDisk(oldDisk)
	s.setIsolated(c, false)
	readID := c.process.replica.GetConfirmedReadID()

	s.runFor(time.Minute)
	if phase := a.process.replica.GetStatus().Phase; phase != replica.PhasePolling {
		t.Errorf("expected the rolled back replica to stay in phase polling, got %s", phase)
	}
	if s.findLeader() != nil || c.process.replica.GetConfirmedReadID() != readID {
		t.Error("expected no leader and no confirmed read while the only copy is down")
	}
	b.start()
	s.requireConvergence()
}

func TestEmptyReplacementEndsTheWait(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	a.crash()
	b.crash()
	a.start()
	s.runFor(10 * time.Second)
	if a.isActive() {
		t.Error("expected the restarted replica to wait for both peers")
	}
	b.restartWithDisk(newSimulatedDisk())
	s.requireConvergence()
}

// The leader's own write is slow, so one follower's acknowledgement is pending
// in its progress when that follower loses its disk.
func TestAcknowledgementOfEarlierIncarnationDoesNotCount(t *testing.T) {
	s, a, b, c := startCluster(t)
	s.tamperMessage = func(message *replica.Message) *replica.Message {
		isLogTransfer := message.Raft.GetType() == raftpb.MsgApp || message.LogReply != nil
		if isLogTransfer && (message.To == c.id || b.hasLostDisk) {
			return nil
		}
		return message
	}
	a.extraSyncDelay = time.Second
	isAcknowledged := a.startUpload(1)
	s.runFor(100 * time.Millisecond)
	b.restartWithDisk(newSimulatedDisk())
	s.runFor(5 * time.Second)
	if isAcknowledged() {
		t.Error("expected no acknowledgement while only the leader holds the entry")
	}
	s.tamperMessage = nil
	s.requireWithin(time.Minute, "the upload is acknowledged", isAcknowledged)
}

func TestRecoveredReplicaDoesNotVoteAgainInATerm(t *testing.T) {
	s, a, b, c := startCluster(t)
	term := a.process.replica.GetStatus().Term + 1
	b.restartWithDisk(newSimulatedDisk())
	// c reports a term without entries, as a candidate does. b recovers, hears no leader, and gets a vote request for that term.
	var envelope replica.Envelope
	var response *raftpb.Message
	s.tamperMessage = func(message *replica.Message) *replica.Message {
		if message.From == c.id && message.To == b.id {
			message.Report.Term = term
			envelope = message.Envelope
		}
		if message.Raft.GetType() == raftpb.MsgVoteResp {
			response = message.Raft
		}
		if message.Raft != nil && message.To == b.id {
			return &replica.Message{Envelope: message.Envelope}
		}
		return message
	}
	s.requireWithin(time.Second, "the wiped replica recovers", b.isActive)
	b.process.replica.HandleMessage(&replica.Message{Envelope: envelope, Raft: &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: &c.id, To: &b.id, Term: &term, LogTerm: &term, Index: new(uint64(1000)),
	}})
	s.requireWithin(time.Second, "the vote request is answered", func() bool { return response != nil })
	if !response.GetReject() {
		t.Errorf("expected no vote in term %d, in which the earlier incarnation may have voted", term)
	}
}

func TestRecoveryPrefersHigherTermToLongerLog(t *testing.T) {
	s, a, b, c := startCluster(t)
	s.setIsolated(a, true)
	for range 20 {
		a.process.uploadEntry(newEntry(2, 1), time.Second, func(upload.Result) {})
	}
	b.saveSequence(1)
	s.runFor(time.Second)
	a.crash()
	b.crash()
	s.setIsolated(a, false)
	c.restartWithDisk(newSimulatedDisk())
	a.start()
	b.start()
	s.requireConvergence()
}

func TestReplicaCopiesFilesBeforeItVotes(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	b.isDiskFull = true
	b.restartWithDisk(newSimulatedDisk())
	s.runFor(10 * time.Second)
	if status := b.process.replica.GetStatus(); status.Phase != replica.PhaseRepairing || status.RecoveryFileCount != 1 {
		t.Errorf("expected phase repairing with 1 file to copy, got %+v", status)
	}
	a.crash()
	s.runFor(10 * time.Second)
	if s.findLeader() != nil {
		t.Error("expected no election while the second voter lacks a file")
	}
	b.isDiskFull = false
	s.requireWithin(time.Minute, "a leader is elected", func() bool { return s.findLeader() != nil })
}

func TestCorruptOnlyCopyOfUncommittedEntryDoesNotBlockTheLog(t *testing.T) {
	s, a, _, _ := startCluster(t)
	digest := getDigest(newEntry(1, 1).Renditions)
	isAcknowledged := a.startUpload(1)
	s.requireWithin(time.Second, "the file is stored", func() bool { return a.disk.files[digest] })
	a.disk.files[digest] = false
	s.requireWithin(time.Minute, "the entry is committed", func() bool { return len(s.checker.visible) == 1 })
	if isAcknowledged() {
		t.Error("expected no acknowledgement without an intact copy")
	}
	s.runFor(time.Second)
	a.saveSequence(1)
	s.requireConvergence()
}

func TestFullLeaderHandsOverAndFullMajorityRefusesUploads(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.isDiskFull = true
	s.runFor(2 * time.Second)
	b.saveSequence(1)
	b.isDiskFull = true
	s.runFor(time.Second)
	if err := c.process.replica.CheckUploadsAccepted(); !errors.Is(err, replica.ErrDiskFull) {
		t.Errorf("expected ErrDiskFull with two full disks, got %v", err)
	}
	a.isDiskFull, b.isDiskFull = false, false
	s.requireConvergence()
}

func TestUploadSurvivesLeaderFailureWithinOneSecond(t *testing.T) {
	for name, failLeader := range map[string]func(*machine){
		"crash": (*machine).crash,
		"pause": func(leader *machine) { leader.process.isPaused = true },
	} {
		t.Run(name, func(t *testing.T) {
			_, a, b, _ := startCluster(t)
			failLeader(a)
			b.saveSequence(1)
		})
	}
}

func TestSlowDisksElectALeader(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.crash()
	b.extraSyncDelay, c.extraSyncDelay = 700*time.Millisecond, 700*time.Millisecond
	s.requireWithin(30*time.Second, "the upload is acknowledged", b.startUpload(1))
}

func TestLogStaysBounded(t *testing.T) {
	initial := newCalmConditions()
	initial.retention, initial.compactionLength = 5*time.Second, 4000
	s := newSimulation(1, initial)
	s.startPublisher(1)
	s.runFor(2 * time.Minute)
	if s.checker.violation != nil || len(s.checker.visible) < 1000 {
		t.Fatalf("expected at least 1000 saved entries and no violation, got %d and %v", len(s.checker.visible), s.checker.violation)
	}
	for _, machine := range s.machines {
		// 5 s of retention, 1.5 s of clock margin and 10 s until removal, at 10 entries per second.
		if recordCount, fileCount := len(machine.disk.records), len(machine.disk.files); recordCount > 100 || fileCount > 200 {
			t.Errorf("replica %d: expected at most 100 records and 200 files, got %d and %d", machine.id, recordCount, fileCount)
		}
	}
}
