package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// An upload whose files no follower can get blocks the log, including the clock steps that would free full disks. The leader
// then gives up its term and removes that upload, which it alone holds. It is proposed again when it has its files and a peer has space.

// fullDisks is reset whenever a peer in the quorum has free space.
type fullDisks struct {
	// blockedTicks counts the time for which the leader has applied nothing after blockedIndex.
	blockedTicks, blockedIndex uint64
	isBlockedByFullDisks       bool
}

// hasOnlyFullPeers reports whether a peer in the quorum is reachable, and none has free space.
func (r *Replica) hasOnlyFullPeers() (isFull bool) {
	for _, peer := range r.peers {
		if peer.isReachable && peer.id != r.getIgnoredID() {
			if isFull = peer.report.IsDiskFull; !isFull {
				break
			}
		}
	}
	return isFull
}

func (r *Replica) tickFullDisks() {
	state := &r.election.fullDisks
	switch {
	case !r.hasOnlyFullPeers():
		*state = fullDisks{}
	case !r.isLeader() || state.blockedIndex != r.appliedIndex:
		state.blockedTicks, state.blockedIndex = 0, r.appliedIndex
	case state.blockedTicks < holdTicks:
		state.blockedTicks++
	case r.discardBlockingEntry(func(upload.Segment) bool { return true }):
		state.isBlockedByFullDisks = true
	}
}

// tickLostFiles keeps an upload whose only copy was damaged from being committed.
func (r *Replica) tickLostFiles() {
	if r.isLeader() && r.files.lostCount > 0 {
		r.discardBlockingEntry(func(segment upload.Segment) bool { return r.IsFileLost(segment.Digest) })
	}
}

// discardBlockingEntry reports whether it has cut the leader's log at an entry after getSharedIndex with a segment that isBlocking.
func (r *Replica) discardBlockingEntry(isBlocking func(upload.Segment) bool) bool {
	if len(r.unsynced) > 0 || r.node.HasReady() {
		return false
	}
	sharedIndex := r.getSharedIndex()
	index := slices.IndexFunc(r.tail, func(entry tailEntry) bool {
		return entry.index > sharedIndex && slices.ContainsFunc(upload.ListSegments(entry.command.Entries), isBlocking)
	})
	if index >= 0 {
		r.discardTail(index)
	}
	return index >= 0
}

// getSharedIndex returns an index after which no entry of the leader's log is committed.
func (r *Replica) getSharedIndex() uint64 {
	index := r.log.getHardState().GetCommit()
	// Only this leader can commit the entries of its term, as long as no peer holds them.
	for _, peer := range r.peers {
		if peer.report.hasRecoveredLog() && peer.report.Term == r.getTerm() {
			index = max(index, peer.report.LastPosition.Index)
		} else if !r.isLeaderCurrent() && peer.id != r.log.getSuspendedID() {
			// That peer may have helped to commit the inherited entries.
			return r.log.getLastPosition().Index
		}
	}
	return index
}

// discardTail removes the entries from tailIndex on. The replica never leads this term again, so no other entry takes their positions.
func (r *Replica) discardTail(tailIndex int) {
	discarded := r.tail[tailIndex:]
	r.config.Logger.Warn("no peer can copy the files of an upload; removing it from the log until one can", "entry_count", len(discarded))
	record := r.log.exportAll()
	record.Entries = slices.DeleteFunc(slices.Clone(record.Entries), func(entry *raftpb.Entry) bool { return entry.GetIndex() >= discarded[0].index })
	r.writeRecord(record)
	r.releaseTailEntries(discarded)
	r.tail = r.tail[:tailIndex]
	r.startRaft()
	r.recordLeader(0)
}
