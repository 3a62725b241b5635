package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// maxUploadCount bounds the uploads in progress.
	maxUploadCount = 1024
	// proposalRetryTicks is 1 s, after which a proposal may have been lost on its way to the leader.
	proposalRetryTicks = 40
)

// The reasons for which a replica accepts no upload. Another replica, or a later attempt, may.
var (
	ErrRecovering     = errors.New("replica is recovering")
	ErrDiskFull       = errors.New("the disk of this replica, or of each reachable peer, is below origin.min_free_space or fails")
	ErrDiskStalled    = errors.New("the disk of this replica has not finished a sync for 500 ms")
	ErrLinkLossy      = errors.New("the messages of both peers reach this replica with gaps of 250 ms")
	ErrNoPeer         = errors.New("replica reaches no peer")
	ErrSuspended      = errors.New("replica is suspended until both peers readmit it")
	ErrTooManyUploads = errors.New("too many concurrent uploads")
)

type pendingUpload struct {
	command  timeline.Command
	segments []upload.Segment
	// proposedTerm is the term of the last proposal, which is repeated at retryTick or in a new term.
	proposedTerm uint64
	retryTick    uint64
	// handleResult is set from SubmitUpload until the result is committed.
	handleResult func(upload.Result)
}

// CheckUploadsAccepted returns the reason for which the host must not call BeginUpload, or nil.
func (r *Replica) CheckUploadsAccepted() error {
	switch {
	case r.phase != PhaseActive:
		return ErrRecovering
	case r.getIgnoredID() == r.config.ID:
		return ErrSuspended
	case !r.hasReachablePeer():
		return ErrNoPeer
	case r.isDiskFull || !slices.ContainsFunc(r.peers[:], (*peer).hasFreeSpace):
		return ErrDiskFull
	case slices.ContainsFunc(r.peers[:], r.isStalledComparedTo):
		return ErrDiskStalled
	case slices.ContainsFunc(r.peers[:], r.isLossyComparedTo):
		return ErrLinkLossy
	case len(r.uploads) >= maxUploadCount:
		return ErrTooManyUploads
	}
	return nil
}

// BeginUpload protects the segments of entries from removal until EndUpload.
// The host has called CheckUploadsAccepted, and stores the segments next.
func (r *Replica) BeginUpload(entries []upload.Entry) (uploadID uint64) {
	pending := &pendingUpload{
		command:  r.newCommand(entries),
		segments: upload.ListSegments(entries),
	}
	r.files.addPins(pending.segments)
	r.uploads = append(r.uploads, pending)
	return pending.command.ID
}

// newCommand returns a command that all replicas apply by the same rules, also during an upgrade.
func (r *Replica) newCommand(entries []upload.Entry) timeline.Command {
	command := timeline.NewCommand(r.drawNonce(), entries, r.config.Retention)
	command.CommonVersion = r.getCommonVersion()
	return command
}

// getCommonVersion takes a peer that has not answered for one of the previous release.
func (r *Replica) getCommonVersion() int {
	return max(timeline.CandidateCommandVersion, min(timeline.CommandVersion, r.peers[0].report.CommandVersion, r.peers[1].report.CommandVersion))
}

// HandleFileStored reports that the host has synced one segment of an upload. The peers copy it while the next ones arrive.
func (r *Replica) HandleFileStored(segment upload.Segment) {
	r.files.updateSegment(segment, func(f *file) { f.isPresent = true })
	for _, peer := range r.peers {
		r.sendMessage(peer, &Message{Envelope: Envelope{Offer: &segment}})
	}
}

// SubmitUpload reports that the host has stored all segments of an upload, and has waited for holdDuration since. The
// replica proposes its entries until it calls handleResult, like a method of Host, or the host calls EndUpload.
func (r *Replica) SubmitUpload(uploadID uint64, holdDuration time.Duration, handleResult func(upload.Result)) {
	pending := r.uploads[r.findUpload(uploadID)]
	pending.command.SavedAt, pending.command.HoldDuration, pending.handleResult = r.host.GetWallTime(), holdDuration, handleResult
	if first := &pending.command.Entries[0]; first.IsCandidate() || first.Source.UnixNanos != 0 {
		pending.command.Time = r.state.ReadTime(r.config.ID, r.host.GetReplicaTime)
	}
	r.processPendingWork()
}

// EndUpload releases an upload, after the host has stopped storing its
// segments. If it is unfinished, its entries may still be committed.
func (r *Replica) EndUpload(uploadID uint64) {
	if index := r.findUpload(uploadID); index >= 0 {
		r.files.dropPins(r.uploads[index].segments)
		r.uploads = slices.Delete(r.uploads, index, index+1)
	}
}

func (r *Replica) findUpload(uploadID uint64) int {
	return slices.IndexFunc(r.uploads, func(pending *pendingUpload) bool { return pending.command.ID == uploadID })
}

func (r *Replica) hasFiles(segments []upload.Segment) bool {
	return !slices.ContainsFunc(segments, func(segment upload.Segment) bool { return !r.HasFile(segment.Digest) })
}

func (r *Replica) proposeUploads() {
	// An upload follows the commit of the term's first entry, so that a log with a saved segment has the identity of its branch.
	if len(r.uploads) == 0 || !r.isLeaderCurrent() || r.election.isBlockedByFullDisks {
		return
	}
	term := r.getTerm()
	for _, pending := range r.uploads {
		isDue := pending.handleResult != nil && (pending.proposedTerm != term || r.tick >= pending.retryTick)
		if isDue && r.hasFiles(pending.segments) && r.proposeUpload(pending.command) {
			pending.proposedTerm, pending.retryTick = term, r.tick+proposalRetryTicks
		}
	}
}

// proposeUpload is proposeCommand with the clock that timeline.State.SelectSavedAt chooses.
func (r *Replica) proposeUpload(command timeline.Command) bool {
	localTime, clockOffsets := r.host.GetReplicaTime(r.config.ID), []time.Duration{0}
	for _, peer := range r.peers {
		clockOffsets = append(clockOffsets, r.host.GetReplicaTime(peer.id).Sub(localTime))
	}
	command.SavedAt = r.state.SelectSavedAt(&command, clockOffsets)
	return r.proposeCommand(&command)
}

func (r *Replica) finishUpload(commandID uint64, result upload.Result) {
	index := r.findUpload(commandID)
	if index < 0 {
		return
	}
	// A file that was damaged since the proposal may have been committed as lost.
	if pending := r.uploads[index]; pending.handleResult != nil && r.hasFiles(pending.segments) {
		pending.handleResult(result)
		pending.handleResult = nil
	}
}
