package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file implements `spillway recover`. With intact disks the command stays within Raft. Otherwise it starts a branch:
// a log that lacks entries which the abandoned replica has committed, and whose terms exceed all that this replica has seen.

// The reasons for which RecoverWithout refuses, besides ErrNoPeer.
var (
	ErrPeerReachable   = errors.New("the replica to give up is reachable")
	ErrMayLoseSegments = errors.New("saved segments may be lost")
)

// RecoverWithout gives up an absent peer until that answers or is suspended. The operator calls it on both other replicas.
// Unless acceptsLoss is set, it requires that the two are certain to hold every saved segment.
func (r *Replica) RecoverWithout(peerID uint64, acceptsLoss bool, wallTime time.Time) error {
	absent, partner := r.getPeer(peerID), r.getOtherPeer(peerID)
	switch own := r.newReport(); {
	case absent == nil:
		return fmt.Errorf("replica %d is not a peer of replica %d", peerID, r.config.ID)
	case absent.isReachable || partner.isReachable && partner.report.ReachesBothPeers:
		return ErrPeerReachable
	case !partner.isReachable:
		return ErrNoPeer
	case !acceptsLoss && r.countSoleCopies(absent) > 0:
		return fmt.Errorf("%w: the absent replica may hold the only copy of %d", ErrMayLoseSegments, r.countSoleCopies(absent))
	case !acceptsLoss && !own.coversAllCommits(r.config.ID, partner.report) && !partner.report.coversAllCommits(partner.id, own):
		return fmt.Errorf("%w, because a replica that has restarted cannot tell whether its disk is current", ErrMayLoseSegments)
	case acceptsLoss:
		r.suspension.lostDiskID = peerID
	}
	r.suspension.abandonedID = peerID
	// An earlier incarnation may have voted in a term that only the absent peer knows. Elections are slower than this clock.
	r.recovery.highestTerm = max(r.recovery.highestTerm, uint64(wallTime.UnixMilli()))
	r.processPendingWork()
	return nil
}

// countSoleCopies is countAwaitedFiles, but also before the suspension of absent.
func (r *Replica) countSoleCopies(absent *peer) (count int) {
	if r.isLossAccepted(absent) {
		return 0
	}
	for _, f := range r.files.byDigest {
		if f.isAwaited() || f.isMissing() && f.savedCount > 0 && f.fetch.notFoundMask == 1<<r.getOtherPeer(absent.id).id {
			count++
		}
	}
	return count
}

// countAwaitedFiles returns the number of files that only an absent peer may hold, unless an operator has accepted their loss.
func (r *Replica) countAwaitedFiles() int {
	if slices.ContainsFunc(r.peers[:], r.isLossAccepted) {
		return 0
	}
	return r.files.awaitedCount
}

// isLossAccepted reports whether an operator has accepted the loss of the disk of subject. Until the log holds that, the partner remembers it through a restart.
func (r *Replica) isLossAccepted(subject *peer) bool {
	return !subject.isReachable && slices.Contains([]uint64{r.suspension.lostDiskID, r.getOtherPeer(subject.id).report.LostDiskID, r.log.committed.LostDiskID}, subject.id)
}

// coversAllCommits reports whether every quorum included the replica ownID, whose report is r, or other, and neither has lost that since.
func (r Report) coversAllCommits(ownID uint64, other Report) bool {
	isInEveryQuorum := r.SuspendedID != 0 && r.SuspendedID != ownID && !r.isBehind(other)
	return r.Phase == PhaseActive && (other.Phase == PhaseActive || isInEveryQuorum)
}

// isOnOtherBranch reports whether a peer has committed an entry that the log lacks or contradicts.
func (r *Replica) isOnOtherBranch(other Report) bool {
	isCompacted := other.CommitIndex < mustGet(r.log.FirstIndex())
	own := Report{Lineage: r.log.committed.Lineage, CommitIndex: r.log.getHardState().GetCommit()}
	return own.conflictsWith(other) || !isCompacted && !r.log.hasPosition(Position{other.CommitTerm, other.CommitIndex})
}

// isResponse reports whether a message makes its sender count for a quorum.
func isResponse(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgAppResp || messageType == raftpb.MsgHeartbeatResp ||
		messageType == raftpb.MsgVoteResp || messageType == raftpb.MsgPreVoteResp
}
