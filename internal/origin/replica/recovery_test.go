package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestOldDiskWaitsForTheOnlyOtherCopy(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	s.runFor(time.Second)
	oldDisk := a.disk.clone()
	s.setIsolated(c, true)
	a.saveSequence(2)
	b.crashProcess()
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
	b.startProcess()
	s.requireConvergence()
}

func TestEmptyReplacementEndsTheWait(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	a.crashProcess()
	b.crashProcess()
	a.startProcess()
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

func TestCandidateSyncsItsTermBeforeItRequestsVotes(t *testing.T) {
	s, a, b, c := startCluster(t)
	b.extraSyncDelay, c.extraSyncDelay = 100*time.Millisecond, 100*time.Millisecond
	s.tamperMessage = func(message *replica.Message) *replica.Message {
		records := s.getMachine(message.From).disk.records
		if syncedTerm := records[len(records)-1].GetTerm(); message.Raft.GetType() == raftpb.MsgVote && syncedTerm < message.Raft.GetTerm() {
			t.Errorf("replica %d requested votes for term %d with term %d on disk", message.From, message.Raft.GetTerm(), syncedTerm)
		}
		return message
	}
	a.crashProcess()
	s.requireWithin(5*time.Second, "a leader is elected", func() bool { return s.findLeader() != nil })
}

func TestRecoveryPrefersHigherTermToLongerLog(t *testing.T) {
	s, a, b, c := startCluster(t)
	s.setIsolated(a, true)
	for range 20 {
		a.process.uploadEntry(newEntry(2, 1), time.Second, func(upload.Result) {})
	}
	b.saveSequence(1)
	s.runFor(time.Second)
	a.crashProcess()
	b.crashProcess()
	s.setIsolated(a, false)
	c.restartWithDisk(newSimulatedDisk())
	a.startProcess()
	b.startProcess()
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
	a.crashProcess()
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
	blockedIndex := a.process.replica.GetStatus().LastIndex
	s.requireWithin(time.Minute, "the log advances", func() bool { return a.process.replica.GetStatus().AppliedIndex > blockedIndex })
	if isAcknowledged() || len(s.checker.visible) > 0 {
		t.Error("expected no acknowledgement and no published entry without an intact copy")
	}
	s.runFor(time.Second)
	a.saveSequence(1)
	s.requireConvergence()
}
