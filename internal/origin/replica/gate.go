package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// This file enforces that an entry enters the log only after its files are on
// disk, unless it is already committed. Raft acknowledges what is in the log.

const (
	// maxHeldCount bounds a peer's held messages. Raft and the proposer repeat a dropped one.
	maxHeldCount = 2 * maxInflightAppends
	// holdTicks is 3 s. Running fetches continue after it, so a slow link still makes progress.
	holdTicks = 120
)

// heldMessage is an offer, proposal, append or log reply that waits for files.
type heldMessage struct {
	message    *Message
	expiryTick uint64
	// segments holds the files that the message refers to.
	segments []upload.Segment
	// indexes is parallel to segments, and holds their log indexes; 0 in an offer or a proposal.
	indexes []uint64
}

// getPayload returns the part of a message that can hold entries, or nil.
func getPayload(message *Message) *raftpb.Message {
	if message.LogReply != nil {
		return message.LogReply
	}
	return message.Raft
}

func (r *Replica) handleRaftMessage(sender *peer, message *Message) {
	payload := message.Raft
	r.updateCampaignTimeout(payload)
	switch messageType := payload.GetType(); {
	case r.isIgnoredBySuspension(sender, messageType):
	case isResponse(messageType) && !payload.GetReject() && r.isOnOtherBranch(message.Report):
	case messageType == raftpb.MsgApp:
		if commit := (Position{payload.GetTerm(), payload.GetCommit()}); sender.commit.isBehind(commit) {
			sender.commit = commit
		}
		r.holdMessage(sender, message)
	case messageType == raftpb.MsgProp:
		if r.isLeader() {
			r.holdMessage(sender, message)
		}
	case messageType == raftpb.MsgReadIndex:
		if r.admitReadRequest() {
			r.stepRaft(payload)
		}
	case message.ShieldStatus != nil && r.phase == PhaseActive:
		r.mergeShieldStatus(*message.ShieldStatus)
		r.stepRaft(payload)
	case r.phase == PhaseActive || !isElectionRequest(messageType):
		r.stepRaft(payload)
	}
}

func (r *Replica) holdMessage(sender *peer, message *Message) {
	// Offers only save time, so they leave half of the capacity to other messages.
	if len(sender.held) >= maxHeldCount || message.Offer != nil && len(sender.held) >= maxHeldCount/2 {
		return
	}
	held := &heldMessage{message: message, expiryTick: r.tick + holdTicks}
	if message.Offer != nil {
		held.segments, held.indexes = []upload.Segment{*message.Offer}, []uint64{0}
		r.redirectFetch(sender, message.Offer.Digest)
	}
	for _, entry := range getPayload(message).GetEntries() {
		if isKnownCommitted(sender, message, entry.GetIndex()) {
			continue
		}
		for _, segment := range upload.ListSegments(decodeCommand(entry).Entries) {
			held.segments, held.indexes = append(held.segments, segment), append(held.indexes, entry.GetIndex())
		}
	}
	r.files.addReferences(held.segments)
	for _, segment := range held.segments {
		r.files.expediteFetch(segment.Digest, sender.id)
	}
	sender.held = append(sender.held, held)
}

// isKnownCommitted reports whether the entry of message at index needs no
// further copy, because two replicas have acknowledged it with its files.
func isKnownCommitted(sender *peer, message *Message, index uint64) bool {
	if message.LogReply != nil {
		return index <= message.LogReply.GetCommit()
	}
	return message.Raft.GetType() == raftpb.MsgApp && message.Raft.GetTerm() == sender.commit.Term && index <= sender.commit.Index
}

func (r *Replica) isWaitingForFiles(sender *peer, held *heldMessage) bool {
	for index, segment := range held.segments {
		if !r.HasFile(segment.Digest) && !isKnownCommitted(sender, held.message, held.indexes[index]) &&
			!slices.Contains(held.message.LostFiles, segment.Digest) {
			return true
		}
	}
	return false
}

// releaseHeldMessages processes the messages whose files are on disk. Appends of one term keep their order.
func (r *Replica) releaseHeldMessages() {
	for _, sender := range r.peers {
		var blockedTerm uint64
		r.dropHeldMessages(sender, func(held *heldMessage) bool {
			payload := held.message.Raft
			isAppend := payload.GetType() == raftpb.MsgApp
			if isAppend && payload.GetTerm() == blockedTerm || r.isWaitingForFiles(sender, held) {
				if isAppend {
					blockedTerm = payload.GetTerm()
				}
				return false
			}
			if payload != nil {
				r.stepRaft(payload)
			} else if held.message.LogReply != nil {
				r.adoptLog(held.message)
			}
			return true
		})
	}
}

func (r *Replica) dropHeldMessages(sender *peer, shouldDrop func(*heldMessage) bool) {
	sender.held = slices.DeleteFunc(sender.held, func(held *heldMessage) bool {
		if !shouldDrop(held) {
			return false
		}
		r.files.dropReferences(held.segments)
		return true
	})
}

// listLostFiles returns the files of message that no replica has, in entries that may have been
// committed. Those cannot be discarded, and would block the log forever without this exception.
func (r *Replica) listLostFiles(message *Message) []media.Digest {
	if r.files.lostCount == 0 || message.LogReply == nil && message.Raft.GetType() != raftpb.MsgApp {
		return nil
	}
	var digests []media.Digest
	for _, entry := range getPayload(message).GetEntries() {
		if message.LogReply == nil && entry.GetIndex() > r.getSharedIndex() {
			break
		}
		for _, segment := range upload.ListSegments(decodeCommand(entry).Entries) {
			if file := r.files.byDigest[segment.Digest]; file != nil && file.isLost() {
				digests = append(digests, segment.Digest)
			}
		}
	}
	return digests
}
