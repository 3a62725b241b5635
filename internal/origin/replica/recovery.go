package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

const (
	// The interval between log requests doubles from 500 ms to 16 s, because a
	// reply can hold a snapshot of hundreds of megabytes.
	logRequestTicks     = 20
	maxLogRequestShift  = 5
	maxAppendLength     = 1 << 20
	maxInflightAppends  = 512
	maxUncommittedBytes = 16 << 20
)

// recovery is the state of the steps before the replica serves.
type recovery struct {
	// highestTerm is the highest term in the peers' answers.
	highestTerm     uint64
	logRequestCount int
	logRequestTick  uint64
	isArchiving     bool
	isComplete      bool
	// hasLogConflict is from the poll of the latest tick.
	hasLogConflict bool
}

func (r *Replica) tickPolling() {
	if r.recovery.isArchiving {
		return
	}
	outcome, sources := r.evaluatePoll()
	r.recovery.hasLogConflict = outcome == pollAmbiguous
	switch {
	case outcome == pollComplete && r.tick >= r.recovery.logRequestTick:
		r.requestLog(sources)
	case outcome == pollForeign && len(r.unsynced) == 0:
		r.recovery.isArchiving = true
		r.host.ArchiveDisk(fmt.Sprintf("%016x-%d", r.log.committed.LogID, r.log.getLastPosition().Index))
	}
}

// HandleDiskArchived reports the end of Host.ArchiveDisk. The replica continues with an empty log.
func (r *Replica) HandleDiskArchived() {
	r.recovery.isArchiving = false
	r.writeRecord(newInitialRecord())
}

// requestLog asks a peer whose log covers all answers for a copy. Attempts alternate between such peers.
func (r *Replica) requestLog(sources []*peer) {
	candidates := slices.DeleteFunc(slices.Clone(sources), func(source *peer) bool {
		return !source.isReachable || !isCaughtUp(source.report, sources)
	})
	if len(candidates) == 0 {
		return
	}
	known := r.log.getCommitPosition()
	r.sendMessage(candidates[r.recovery.logRequestCount%len(candidates)], &Message{Envelope: Envelope{LogRequest: &known}})
	r.recovery.logRequestTick = r.tick + logRequestTicks<<min(r.recovery.logRequestCount, maxLogRequestShift)
	r.recovery.logRequestCount++
}

// adoptLog replaces the log with a peer's if that is more recent. The files of
// its uncommitted entries are on disk.
func (r *Replica) adoptLog(message *Message) {
	reply := message.LogReply
	if own := r.newReport(); r.phase != PhasePolling || r.recovery.isArchiving || own.conflictsWith(message.Report) || !own.isBehind(message.Report) {
		return
	}
	if reply.GetSnapshot() == nil && !r.log.hasPosition(Position{reply.GetLogTerm(), reply.GetIndex()}) {
		return
	}
	record := r.newAbstentionRecord()
	record.Snapshot, record.Entries, record.Commit = reply.GetSnapshot(), reply.GetEntries(), reply.Commit
	if record.GetSnapshot() == nil {
		record.Commit = new(max(reply.GetCommit(), reply.GetIndex()))
	}
	r.writeRecord(record)
}

// newAbstentionRecord returns a hard state that grants no vote in any term in
// which an earlier incarnation may have voted.
func (r *Replica) newAbstentionRecord() *Record {
	record := r.log.newRecord()
	record.Term, record.Vote = new(max(record.GetTerm(), r.recovery.highestTerm)), new(r.config.ID)
	return record
}

// finishPolling starts Raft once the log on disk is as recent as the required answers.
func (r *Replica) finishPolling() {
	outcome, sources := r.evaluatePoll()
	if outcome != pollComplete || r.recovery.isArchiving || !isCaughtUp(r.newReport(), sources) || len(r.unsynced) > 0 {
		return
	}
	if !r.peers[0].answer.hasRecoveredLog() || !r.peers[1].answer.hasRecoveredLog() {
		// Two disks may have lost a later term, so a leader that was paused meanwhile must be elected again.
		r.recovery.highestTerm++
	}
	record := r.newAbstentionRecord()
	record.Commit = new(r.selectCommitIndex(sources))
	r.writeRecord(record)
	r.state = mustGet(timeline.Decode(nil))
	r.installSnapshot(mustGet(r.log.Snapshot()))
	r.extendTail(r.log.listEntriesAfter(r.appliedIndex))
	r.startRaft()
	r.phase = PhaseRepairing
	r.host.QueryShields()
	r.processReady()
	r.files.requireMissingFiles()
	r.config.Logger.Info("log recovered", "last_index", r.log.getLastPosition().Index, "missing_files", r.files.requiredCount)
}

// selectCommitIndex returns the highest index of the log that this replica or the answer of one of sources has as committed.
// After a restore, only one backup may have it, and the entries beyond the new leader's commit index become gaps.
func (r *Replica) selectCommitIndex(sources []*peer) uint64 {
	commitIndex := r.log.getHardState().GetCommit()
	for _, source := range sources {
		// Terms and indexes repeat after a restore, so the epochs must be equal too.
		if answer := source.answer; answer.CommitIndex > commitIndex && r.log.hasPosition(Position{answer.CommitTerm, answer.CommitIndex}) &&
			!answer.conflictsWith(Report{Lineage: r.log.history.getMetadata(answer.CommitIndex).Lineage, CommitIndex: answer.CommitIndex}) {
			commitIndex = answer.CommitIndex
		}
	}
	return commitIndex
}

// startRaft makes the replica a follower with the log as it is.
func (r *Replica) startRaft() {
	r.node = mustGet(raft.NewRawNode(&raft.Config{
		ID:                        r.config.ID,
		Storage:                   &r.log,
		Applied:                   r.appliedIndex,
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             heartbeatTicks,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		MaxSizePerMsg:             maxAppendLength,
		MaxInflightMsgs:           maxInflightAppends,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    newRaftLogger(r.config.Logger),
	}))
}

// finishRepair joins the quorum once the shields have answered, and the files of the recovered log are on disk or known to be lost.
func (r *Replica) finishRepair() {
	if r.phase == PhaseRepairing && r.files.requiredCount == 0 && r.shieldStatus != nil {
		r.phase = PhaseActive
		r.config.Logger.Info("replica recovered", "applied_index", r.appliedIndex, "lost_files", r.files.lostCount)
	}
	if r.phase == PhaseActive && min(r.files.requiredAwaitedCount, r.countAwaitedFiles()) == 0 {
		r.recovery.isComplete = true
	}
}
