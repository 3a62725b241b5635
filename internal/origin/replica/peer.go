package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

const (
	// reportTicks is the longest silence towards a peer: 100 ms.
	reportTicks = 4
	// unreachableTicks is the silence after which fetches from a peer are
	// abandoned: 500 ms, so that a paused leader costs an upload less than 1 s.
	unreachableTicks = 20
)

// peer is what a replica knows of another.
type peer struct {
	id          uint64
	incarnation uint64
	// nonce and echo are the Nonce and Echo of messages to the peer.
	nonce, echo uint64

	// report is the latest one, and is zero until this incarnation of the peer has answered.
	report Report
	// answer is the report with the oldest log that this incarnation of the peer has sent since it last replaced a foreign one.
	// It covers everything that was committed with this replica's earlier incarnations.
	answer Report

	isReachable     bool
	lastReceiveTick uint64
	// lastReceiveIndex is the end of this replica's log at lastReceiveTick.
	lastReceiveIndex  uint64
	lastSentTick      uint64
	snapshotRetryTick uint64
	// gapExpiryTick is when the last gap in the peer's messages stops being recent.
	gapExpiryTick uint64

	held []*heldMessage
	// commit is the highest commit index that the peer has sent as leader, with its term.
	commit Position
}

func (p *peer) hasAnswered() bool { return p.report.Phase != "" }

func (p *peer) hasFreeSpace() bool { return p.isReachable && !p.report.IsDiskFull }

func (p *peer) canAcceptUploads() bool { return p.hasFreeSpace() && p.report.Phase == PhaseActive }

func (r *Replica) hasReachablePeer() bool { return r.peers[0].isReachable || r.peers[1].isReachable }

func (r *Replica) getPeer(id uint64) *peer {
	for _, peer := range r.peers {
		if peer.id == id {
			return peer
		}
	}
	return nil
}

func (r *Replica) sendMessage(receiver *peer, message *Message) {
	message.From, message.To = r.config.ID, receiver.id
	message.Incarnation, message.Nonce, message.Echo = r.incarnation, receiver.nonce, receiver.echo
	message.Report = r.newReport()
	if receiver.report.hasRecoveredLog() {
		epochs := message.Report.Lineage.Epochs
		message.Report.Lineage.Epochs = epochs[max(0, len(epochs)-1):]
		message.SupersedesLog = r.phase != PhasePolling && receiver.report.CommitTerm < message.Report.CommitTerm && r.isOnOtherBranch(receiver.report)
	}
	if message.Raft.GetType() == raftpb.MsgVoteResp {
		message.ShieldStatus = r.shieldStatus
	}
	message.LostFiles = r.listLostFiles(message)
	receiver.lastSentTick = r.tick
	r.host.SendMessage(message)
}

func (r *Replica) newReport() Report {
	return Report{
		Phase:            r.phase,
		Term:             r.getTerm(),
		LastPosition:     r.log.getLastPosition(),
		CommitIndex:      r.log.getHardState().GetCommit(),
		CommitTerm:       r.log.getCommitPosition().Term,
		Lineage:          r.log.committed.Lineage,
		SuspendedID:      r.log.getSuspendedID(),
		LostDiskID:       r.suspension.lostDiskID,
		CompleteIndex:    r.suspension.completeIndex,
		ReachesBothPeers: r.peers[0].isReachable && r.peers[1].isReachable,
		IsStopping:       r.suspension.isStopping,
		IsDiskFull:       r.isDiskFull,
		SyncTicks:        max(r.lastSyncTicks, r.getPendingSyncTicks()),
		CommandVersion:   timeline.CommandVersion,
		IsLinkLossy:      r.isLinkLossy(),
		CopyTicks:        r.files.copies.listCopyTicks(r.tick),
		HasLogConflict:   r.phase == PhasePolling && r.recovery.hasLogConflict,
	}
}

func (r *Replica) getTerm() uint64 {
	if r.node == nil {
		return r.log.getHardState().GetTerm()
	}
	return r.node.BasicStatus().GetTerm()
}

// acceptMessage runs the handshake, and reports whether message comes from the
// sender's running incarnation and was meant for this one.
func (r *Replica) acceptMessage(sender *peer, message *Message) bool {
	if message.Incarnation != sender.incarnation {
		r.resetPeer(sender, message.Incarnation)
	}
	if message.Nonce != sender.echo {
		sender.echo = message.Nonce
		r.sendMessage(sender, &Message{})
	}
	if message.Echo != sender.nonce {
		return false
	}
	if r.phase == PhasePolling && (!sender.hasAnswered() || message.Report.isBehind(sender.answer) || message.Report.conflictsWith(sender.answer)) {
		sender.answer = message.Report
	}
	if sender.id == r.suspension.abandonedID {
		r.suspension.abandonedID = 0
	}
	if sender.id == r.suspension.lostDiskID {
		r.suspension.lostDiskID = 0
	}
	r.recovery.highestTerm = max(r.recovery.highestTerm, message.Report.Term)
	sender.report, sender.lastReceiveTick, sender.lastReceiveIndex = message.Report, r.tick, r.log.getLastPosition().Index
	if !sender.isReachable {
		sender.isReachable = true
		r.files.queueAllRetries()
	}
	return true
}

// resetPeer discards all that the peer's previous incarnation has said. A
// delayed message of an old incarnation also gets here; it cannot echo the new nonce.
func (r *Replica) resetPeer(restarted *peer, incarnation uint64) {
	r.dropHeldMessages(restarted, func(*heldMessage) bool { return true })
	r.host.CancelFetches(restarted.id)
	// RecoverWithout has relied on the previous incarnation.
	r.suspension.abandonedID = 0
	*restarted = peer{
		id: restarted.id, incarnation: incarnation, nonce: r.drawNonce(),
		lastReceiveTick: restarted.lastReceiveTick, lastReceiveIndex: restarted.lastReceiveIndex,
	}
	if r.isLeader() {
		// Raft assumes that a follower's match index never decreases, and has no
		// call to reset it. Removing and adding the voter, on this replica only,
		// does. The interim quorum of two is stricter than 2 of 3.
		r.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &restarted.id})
		r.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &restarted.id})
		r.processReady()
	}
}

func (r *Replica) tickPeers() {
	for _, peer := range r.peers {
		if peer.isReachable && r.tick-peer.lastReceiveTick == gapTicks {
			peer.gapExpiryTick = r.tick + gapMemoryTicks
		}
		if peer.isReachable && r.tick-peer.lastReceiveTick >= unreachableTicks {
			peer.isReachable = false
			r.host.CancelFetches(peer.id)
		}
		if r.tick-peer.lastSentTick >= reportTicks {
			r.sendMessage(peer, &Message{})
		}
		r.dropHeldMessages(peer, func(held *heldMessage) bool { return r.tick >= held.expiryTick })
	}
}
