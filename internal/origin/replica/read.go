package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// maxPendingReadCount bounds the reads that wait for the log to be applied, and those
// that wait for a leader's first commit. A later read supersedes a dropped one.
const maxPendingReadCount = 64

type pendingRead struct{ id, logIndex uint64 }

type reads struct {
	pending     []pendingRead
	requestedID uint64
	confirmedID uint64
	// postponedCount is the number of requests that Raft holds until this replica commits an entry as leader.
	postponedCount int
}

// RequestRead asks a quorum for the commit index. readID increases from call
// to call. The request can be lost, so the host repeats it periodically.
func (r *Replica) RequestRead(readID uint64) {
	r.reads.requestedID = readID
	if r.phase != PhaseActive || !r.admitReadRequest() {
		return
	}
	// The incarnation distinguishes the reply from one that a leader still owes an earlier incarnation.
	r.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.incarnation), readID))
	r.processPendingWork()
}

// admitReadRequest reports whether a MsgReadIndex may be passed to Raft. A leader that has committed nothing in
// its term queues them without a limit, keeps them across terms, and then sends a heartbeat for each.
func (r *Replica) admitReadRequest() bool {
	if !r.isLeader() {
		return true
	}
	if r.log.getCommitPosition().Term == r.getTerm() {
		r.reads.postponedCount = 0
		return true
	}
	r.reads.postponedCount++
	return r.reads.postponedCount <= maxPendingReadCount
}

// GetConfirmedReadID returns the highest readID such that GetTimelines holds
// every entry that was committed before that call of RequestRead, or 0.
func (r *Replica) GetConfirmedReadID() uint64 { return r.reads.confirmedID }

func (s *reads) addReadStates(states []raft.ReadState, incarnation uint64) {
	for _, state := range states {
		readID, isOwn := bytes.CutPrefix(state.RequestCtx, binary.BigEndian.AppendUint64(nil, incarnation))
		if isOwn && len(s.pending) < maxPendingReadCount {
			s.pending = append(s.pending, pendingRead{binary.BigEndian.Uint64(readID), state.Index})
		}
	}
}

func (s *reads) confirmReads(appliedIndex uint64) {
	s.pending = slices.DeleteFunc(s.pending, func(read pendingRead) bool {
		if read.logIndex > appliedIndex {
			return false
		}
		s.confirmedID = max(s.confirmedID, read.id)
		return true
	})
}
