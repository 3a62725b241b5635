package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// unsyncedRecord holds the votes, acknowledgements and results of uploads that wait for a record.
type unsyncedRecord struct {
	submitTick        uint64
	term, commitIndex uint64
	responses         []*raftpb.Message
	results           []uploadResult
}

type tailEntry struct {
	index   uint64
	command *timeline.Command
}

type uploadResult struct {
	commandID uint64
	upload.Result
}

// HandleRecordsSynced reports that the oldest recordCount records of Host.WriteRecord are on disk.
func (r *Replica) HandleRecordsSynced(recordCount int) {
	r.lastSyncTicks = r.getPendingSyncTicks()
	synced := r.unsynced[:recordCount]
	r.unsynced = r.unsynced[recordCount:]
	for _, record := range synced {
		r.syncedTerm, r.syncedCommitIndex = record.term, record.commitIndex
		r.finishUploads(record.results)
		r.routeMessages(record.responses)
	}
	r.processPendingWork()
}

func (r *Replica) writeRecord(record *Record) {
	r.log.applyRecord(record)
	r.submitRecord(record)
}

func (r *Replica) submitRecord(record *Record) {
	r.unsynced = append(r.unsynced, unsyncedRecord{submitTick: r.tick, term: record.GetTerm(), commitIndex: record.GetCommit()})
	r.submittedCommitIndex = record.GetCommit()
	r.host.WriteRecord(record)
}

// processReady performs everything that Raft has asked for.
func (r *Replica) processReady() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		r.reads.addReadStates(ready.ReadStates, r.incarnation)
		if ready.SoftState != nil {
			r.recordLeader(ready.Lead)
		}
		// The log is extended first, so that the Report of every message covers its entries.
		var responses []*raftpb.Message
		for _, message := range ready.Messages {
			r.insertEpochCommand(message)
			if message.GetType() == raftpb.MsgStorageAppend {
				responses = r.storeEntries(message)
			}
		}
		r.routeMessages(ready.Messages)
		r.routeMessages(responses)
	}
	r.confirmReads()
	r.compactLog()
}

func (r *Replica) routeMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		switch receiver := r.getPeer(message.GetTo()); {
		// A voter that loses its disk learns the term of its vote from the candidate, which must not have forgotten it.
		case message.GetType() == raftpb.MsgVote && r.isTermUnsynced():
			last := &r.unsynced[len(r.unsynced)-1]
			last.responses = append(last.responses, message)
		case receiver != nil:
			if message.GetType() == raftpb.MsgSnap {
				receiver.snapshotRetryTick = r.tick + snapshotRetryTicks
			}
			r.sendMessage(receiver, &Message{Raft: message})
		case message.GetType() == raftpb.MsgStorageApply:
			// Raft passes only synced entries. Inherited ones wait for the first entry of the term that has committed them.
			if last := message.GetEntries()[len(message.GetEntries())-1]; last.GetTerm() == r.log.getCommitPosition().Term {
				r.applyEntries(last.GetIndex() - r.appliedIndex)
			}
			r.routeMessages(message.GetResponses())
		case message.GetTo() == r.config.ID:
			r.stepRaft(message)
		}
	}
}

func (r *Replica) isTermUnsynced() bool { return len(r.unsynced) > 0 && r.syncedTerm < r.getTerm() }

func (r *Replica) stepRaft(message *raftpb.Message) {
	r.deferCommit(message)
	if err := r.node.Step(message); err != nil {
		r.config.Logger.Debug("raft dropped a message", "type", message.GetType(), "error", err)
	}
}

// storeEntries handles a MsgStorageAppend. It returns the responses that need not wait for the disk.
func (r *Replica) storeEntries(request *raftpb.Message) []*raftpb.Message {
	record := r.log.newRecord()
	hasNewVote := false
	if request.Term != nil {
		hasNewVote = request.GetTerm() != record.GetTerm() || request.GetVote() != record.GetVote()
		record.Term, record.Vote, record.Commit = request.Term, request.Vote, request.Commit
	}
	record.Snapshot, record.Entries = request.GetSnapshot(), request.GetEntries()
	suspendedID := r.log.getSuspendedID()
	r.log.applyRecord(record)
	if record.GetSnapshot() != nil {
		r.installSnapshot(record.GetSnapshot())
	}
	r.extendTail(record.GetEntries())
	// A new commit index alone is not worth a sync, unless it completes a suspension, or applyEntries needs it; the next record carries it.
	if hasNewVote || suspendedID != r.log.getSuspendedID() || record.GetSnapshot() != nil || len(record.GetEntries()) > 0 {
		r.submitRecord(record)
	}
	if len(r.unsynced) == 0 {
		return request.GetResponses()
	}
	last := &r.unsynced[len(r.unsynced)-1]
	last.responses = append(last.responses, request.GetResponses()...)
	return nil
}

// extendTail appends entries, which replace those with the same and higher indexes.
func (r *Replica) extendTail(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptCount := entries[0].GetIndex() - r.appliedIndex - 1
	replaced := slices.Clone(r.tail[keptCount:])
	r.tail = r.tail[:keptCount]
	for _, entry := range entries {
		command := decodeCommand(entry)
		r.files.addReferences(upload.ListSegments(command.Entries))
		r.tail = append(r.tail, tailEntry{entry.GetIndex(), command})
	}
	r.releaseTailEntries(replaced)
}

func (r *Replica) releaseTailEntries(entries []tailEntry) {
	for _, entry := range entries {
		r.files.dropReferences(upload.ListSegments(entry.command.Entries))
	}
}

// applyEntries applies the first entryCount entries of the tail, which are committed.
func (r *Replica) applyEntries(entryCount uint64) {
	var saved []*media.Entry
	committed := r.tail[:entryCount]
	var results []uploadResult
	for _, entry := range committed {
		change := r.state.Apply(entry.command)
		for _, err := range change.Errors {
			r.config.Logger.Error("a channel's selection has failed; its undecided segments are missed media", "error", err, "index", entry.index)
		}
		if change.LostCount > 0 {
			r.config.Logger.Error("the log has lost saved entries; their sequence numbers are skipped", "entry_count", change.LostCount, "index", entry.index)
		}
		if change.LostCount > 0 && entry.command.ShieldEnds != nil {
			// Inherited entries may have become gaps. A pending upload is proposed again, and gets its result then.
			saved, results = r.state.ListLatestRevisions(saved), nil
		}
		r.files.updateSavedReferences(change.Added, change.Removed)
		saved, results = append(saved, change.Entries...), append(results, uploadResult{entry.command.ID, change.Result})
		r.appliedIndex = entry.index
	}
	r.tail = r.tail[entryCount:]
	r.releaseTailEntries(committed)
	// A restore turns the entries after a backup's commit index into gaps, so that index cannot wait for the next clock step.
	if len(saved) > 0 {
		r.savedIndex = r.appliedIndex
	}
	if r.submittedCommitIndex < r.savedIndex {
		r.submitRecord(r.log.newRecord())
	}
	r.host.PublishEntries(r.state.ID, r.state.GetPosition(r.appliedIndex), saved)
	index := slices.IndexFunc(r.unsynced, func(record unsyncedRecord) bool { return record.commitIndex >= r.savedIndex })
	if index >= 0 && r.syncedCommitIndex < r.savedIndex {
		r.unsynced[index].results = append(r.unsynced[index].results, results...)
	} else {
		r.finishUploads(results)
	}
}

func (r *Replica) finishUploads(results []uploadResult) {
	for _, result := range results {
		r.finishUpload(result.commandID, result.Result)
	}
}
