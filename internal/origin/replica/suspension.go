package replica

import (
	"encoding/json"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// While a replica is suspended, every commit and election needs both others, so either can recover from the other alone.
// Raft's configuration does not change: a leader or candidate only ignores that replica's responses.

// SuspensionDelay is the absence after which a replica is suspended. It outlasts a restart and most
// partitions, because a suspended replica that returns cannot replace a third one that fails meanwhile.
const SuspensionDelay = 20 * time.Second

type suspension struct {
	// isStopping makes an absent peer due for suspension at once.
	isStopping bool
	// abandonedID is the argument of RecoverWithout, until that peer answers or is suspended.
	abandonedID uint64
	// lostDiskID is the argument of a RecoverWithout that accepts a loss, until that peer answers.
	lostDiskID uint64
	// completeIndex is the last applied index at which no file of an applied entry was missing that a peer may have.
	completeIndex uint64
}

// PrepareStop announces a planned stop. The host keeps the replica running for a moment, until IsStopPrepared.
func (r *Replica) PrepareStop() { r.suspension.isStopping = true }

// IsStopPrepared is false while exactly one peer is absent, and the other could not yet recover this replica alone.
func (r *Replica) IsStopPrepared() bool {
	for _, absent := range r.peers {
		partner := r.getOtherPeer(absent.id)
		if r.phase != PhasePolling && !absent.isReachable && partner.isReachable && partner.report.hasRecoveredLog() {
			return r.log.getSuspendedID() == absent.id && partner.report.SuspendedID == absent.id && len(r.unsynced) == 0
		}
	}
	return true
}

// getIgnoredID returns the replica that must not campaign and whose responses must not count, or 0.
// A suspension takes effect when it is appended, and a readmission when it is committed.
func (r *Replica) getIgnoredID() uint64 {
	if r.suspension.abandonedID != 0 {
		return r.suspension.abandonedID
	}
	if r.log.pendingSubjectID != 0 {
		return r.log.pendingSubjectID
	}
	return r.log.committed.SuspendedID
}

// getReportedSuspendedID omits a peer whose suspension is not committed, because a replica that restarts still needs its answer.
func (r *Replica) getReportedSuspendedID() uint64 {
	if id := r.getIgnoredID(); id == r.config.ID || id == r.suspension.abandonedID || id == r.log.committed.SuspendedID {
		return id
	}
	return 0
}

// isIgnoredBySuspension reports whether a message would let a suspended replica count or lead.
func (r *Replica) isIgnoredBySuspension(sender *peer, messageType raftpb.MessageType) bool {
	if messageType == raftpb.MsgTimeoutNow {
		return r.getIgnoredID() == r.config.ID
	}
	return isResponse(messageType) && r.getIgnoredID() == sender.id
}

func (r *Replica) trackSuspension() {
	if r.files.missingSavedCount == 0 {
		r.suspension.completeIndex = r.appliedIndex
	}
	if abandoned := r.getPeer(r.suspension.abandonedID); abandoned != nil && r.isLeaderCurrent() && r.log.getSuspendedID() == abandoned.id {
		r.suspension.abandonedID = 0
	}
}

// isLeaderCurrent reports whether a leader is known and has committed an entry of its term.
func (r *Replica) isLeaderCurrent() bool {
	return r.election.leaderID != 0 && r.log.getCommitPosition().Term == r.getTerm()
}

// proposeSuspensionChange runs on the leader. At most one change is uncommitted at a time.
func (r *Replica) proposeSuspensionChange() {
	if r.log.pendingSubjectID != 0 || !r.isLeaderCurrent() {
		return
	}
	// A suspended replica can lead after RecoverWithout.
	if r.log.committed.SuspendedID == r.config.ID {
		r.proposeControl(control{ReadmittedID: r.config.ID})
		return
	}
	for _, subject := range r.peers {
		partner := r.getOtherPeer(subject.id)
		isPresent := subject.isReachable || partner.isReachable && partner.report.ReachesBothPeers
		switch isSuspended := r.log.committed.SuspendedID == subject.id; {
		case isSuspended && isPresent:
			r.proposeControl(control{ReadmittedID: subject.id})
			return
		case isSuspended && r.isLossAccepted(subject) && r.log.history.getMetadata(math.MaxUint64).LostDiskID == 0:
			r.proposeControl(control{LostDiskID: subject.id})
			return
		case !isSuspended && !isPresent && r.isSuspensionDue(subject, partner):
			r.proposeControl(control{SuspendedID: subject.id})
			return
		}
	}
}

func (r *Replica) isSuspensionDue(absent, partner *peer) bool {
	isPlanned := r.suspension.isStopping || partner.report.IsStopping || absent.id == r.suspension.abandonedID
	isLongAbsent := r.tick-absent.lastReceiveTick >= uint64(r.config.SuspensionDelay/TickInterval)
	// Each remaining replica must hold the files of all entries that the absent one may have helped to commit.
	sharedIndex := max(absent.lastReceiveIndex, r.election.firstIndex)
	hasAllFiles := min(r.suspension.completeIndex, partner.report.CompleteIndex) >= sharedIndex
	return (isPlanned || isLongAbsent) && hasAllFiles && partner.isReachable && r.log.committed.SuspendedID == 0
}

func (r *Replica) proposeControl(value control) {
	command := controlCommand{Control: value, Command: timeline.Command{ID: r.drawNonce()}}
	_ = r.node.Propose(mustGet(json.Marshal(command))) // The next tick repeats a dropped proposal.
}
