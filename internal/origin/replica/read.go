package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// maxPendingReadCount bounds the reads that wait for the log to be applied. A later read supersedes a dropped one.
	maxPendingReadCount = 64
	incarnationLength   = 8
)

type pendingRead struct{ id, logIndex uint64 }

type reads struct {
	pending     []pendingRead
	confirmedID uint64
}

// RequestRead asks a quorum for the commit index. readID increases from call
// to call. The request can be lost, so the host repeats it periodically.
func (r *Replica) RequestRead(readID uint64) {
	if r.phase != PhaseActive {
		return
	}
	// The incarnation distinguishes the reply from one that a leader still owes an earlier incarnation.
	r.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.incarnation), readID))
	r.processPendingWork()
}

// GetConfirmedReadID returns the highest readID such that GetTimelines holds
// every entry that was committed before that call of RequestRead, or 0.
func (r *Replica) GetConfirmedReadID() uint64 { return r.reads.confirmedID }

func (s *reads) addReadStates(states []raft.ReadState, incarnation uint64) {
	for _, state := range states {
		if binary.BigEndian.Uint64(state.RequestCtx) == incarnation && len(s.pending) < maxPendingReadCount {
			s.pending = append(s.pending, pendingRead{binary.BigEndian.Uint64(state.RequestCtx[incarnationLength:]), state.Index})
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
