package replica

import (
	"encoding/json"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// raftLog is the log in memory. The disk trails it by the unsynced records.
type raftLog struct {
	*raft.MemoryStorage
	snapshotIndex  uint64
	snapshotLength int
	// appendedLength counts the bytes of the entries that were added since the snapshot.
	appendedLength int

	history history
	// committed and pendingSubjectID are derived from history and the commit index.
	committed        metadata
	pendingSubjectID uint64
}

// newInitialRecord returns the log of an empty replica, which is equal on all three.
func newInitialRecord() *Record {
	metadata := &raftpb.SnapshotMetadata{
		Index:     new(uint64(1)),
		Term:      new(uint64(1)),
		ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}
	return &Record{Term: metadata.Term, Commit: metadata.Index, Snapshot: &raftpb.Snapshot{Metadata: metadata}}
}

// applyRecord changes the log and replaces the hard state.
func (l *raftLog) applyRecord(record *Record) {
	if snapshot := record.GetSnapshot(); snapshot != nil {
		// A recovering replica may adopt a snapshot that is older than its own, which ApplySnapshot refuses.
		l.MemoryStorage = raft.NewMemoryStorage()
		mustSucceed(l.ApplySnapshot(snapshot))
		l.recordSnapshot(snapshot)
		l.history = history{base: decodeMetadata(snapshot.GetData())}
	}
	mustSucceed(l.Append(record.GetEntries()))
	for _, entry := range record.GetEntries() {
		l.appendedLength += len(entry.GetData())
	}
	mustSucceed(l.SetHardState(&raftpb.HardState{Term: record.Term, Vote: record.Vote, Commit: record.Commit}))
	l.history.appendEntries(record.GetEntries())
	l.committed, l.pendingSubjectID = l.history.getMetadata(record.GetCommit()), l.history.getPendingSubjectID(record.GetCommit())
}

// getSuspendedID returns the replica whose suspension is committed and not followed by another change, or 0.
func (l *raftLog) getSuspendedID() uint64 {
	if l.pendingSubjectID != 0 {
		return 0
	}
	return l.committed.SuspendedID
}

func (l *raftLog) recordSnapshot(snapshot *raftpb.Snapshot) {
	l.snapshotIndex, l.snapshotLength, l.appendedLength = snapshot.GetMetadata().GetIndex(), len(snapshot.GetData()), 0
}

// compactEntries takes a snapshot at index. The entries since the previous
// snapshot stay in memory, so that a follower that is slightly behind needs no snapshot.
func (l *raftLog) compactEntries(index uint64, state []byte) {
	if l.snapshotIndex >= mustGet(l.FirstIndex()) {
		mustSucceed(l.Compact(l.snapshotIndex))
	}
	l.history.compactCommands(index)
	l.recordSnapshot(mustGet(l.CreateSnapshot(index, nil, appendMetadata(state, l.history.base))))
}

func (l *raftLog) getHardState() *raftpb.HardState {
	hardState, _, err := l.InitialState()
	return mustGet(hardState, err)
}

func (l *raftLog) getPosition(index uint64) Position {
	return Position{Term: mustGet(l.Term(index)), Index: index}
}

func (l *raftLog) getLastPosition() Position { return l.getPosition(mustGet(l.LastIndex())) }

func (l *raftLog) getCommitPosition() Position { return l.getPosition(l.getHardState().GetCommit()) }

func (l *raftLog) hasPosition(position Position) bool {
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

func (l *raftLog) listEntriesAfter(index uint64) []*raftpb.Entry {
	lastIndex := mustGet(l.LastIndex())
	if index >= lastIndex {
		return nil
	}
	return mustGet(l.Entries(index+1, lastIndex+1, math.MaxUint64))
}

// newRecord returns a record that holds the current hard state.
func (l *raftLog) newRecord() *Record {
	hardState := l.getHardState()
	return &Record{Term: hardState.Term, Vote: hardState.Vote, Commit: hardState.Commit}
}

// exportAll returns a record that holds the whole log.
func (l *raftLog) exportAll() *Record {
	record := l.newRecord()
	record.Snapshot, record.Entries = mustGet(l.Snapshot()), l.listEntriesAfter(l.snapshotIndex)
	return record
}

// exportAfter returns a record that turns a log that contains known into a copy of this one.
func (l *raftLog) exportAfter(known Position) *Record {
	if !l.hasPosition(known) {
		return l.exportAll()
	}
	record := l.newRecord()
	record.Index, record.LogTerm, record.Entries = &known.Index, &known.Term, l.listEntriesAfter(known.Index)
	return record
}

func encodeCommand(command *timeline.Command) []byte { return mustGet(json.Marshal(command)) }

// decodeCommand returns an empty command for an entry without data, with which earlier versions began a term.
func decodeCommand(entry *raftpb.Entry) *timeline.Command {
	command := &timeline.Command{}
	if len(entry.GetData()) > 0 {
		mustSucceed(json.Unmarshal(entry.GetData(), command))
	}
	return command
}
