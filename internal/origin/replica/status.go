package replica

import "time"

// Status describes a replica to an operator.
type Status struct {
	Phase        Phase  `json:"phase"`
	IsLeader     bool   `json:"is_leader"`
	LeaderID     uint64 `json:"leader_id"`
	Term         uint64 `json:"term"`
	LastIndex    uint64 `json:"last_index"`
	AppliedIndex uint64 `json:"applied_index"`
	IsDiskFull   bool   `json:"is_disk_full"`
	// PendingSyncDuration is the age of the oldest unsynced record.
	PendingSyncDuration time.Duration `json:"-"`
	// LogID identifies the log. It is 0 for an empty one.
	LogID uint64 `json:"log_id,string"`
	// SuspendedID is the replica that neither votes nor counts, or 0.
	SuspendedID uint64 `json:"suspended_id"`
	// AbandonedID is the replica that an operator has given up, until both others have all files and suspend it.
	AbandonedID uint64 `json:"abandoned_id,omitempty"`
	// HasLogConflict is set while the replica waits because two logs conflict and neither is known to be foreign.
	HasLogConflict bool `json:"has_log_conflict"`

	// FileCount counts the segment files on disk.
	FileCount int `json:"file_count"`
	// MissingFileCount and MissingBytes count the segments that the replica needs and lacks.
	MissingFileCount int   `json:"missing_file_count"`
	MissingBytes     int64 `json:"missing_bytes"`
	// RecoveryFileCount counts the missing segments that delay PhaseActive.
	RecoveryFileCount int `json:"recovery_file_count"`
	// AwaitedFileCount counts the missing segments of which a suspended replica may hold the only copy.
	AwaitedFileCount int `json:"awaited_file_count"`
	// LostFileCount counts the missing segments that both peers lack too.
	LostFileCount int `json:"lost_file_count"`

	Peers []PeerStatus `json:"peers"`
}

// PeerStatus is a replica's view of another.
type PeerStatus struct {
	ID          uint64 `json:"id"`
	IsReachable bool   `json:"is_reachable"`
	// Phase is empty until the peer has answered this incarnation.
	Phase Phase `json:"phase"`
	// IsAwaited is set while recovery needs the peer's answer or its log.
	IsAwaited bool `json:"is_awaited"`
}

// GetStatus returns the current Status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Phase:               r.phase,
		IsLeader:            r.isLeader(),
		LeaderID:            r.election.leaderID,
		Term:                r.getTerm(),
		LastIndex:           r.log.getLastPosition().Index,
		AppliedIndex:        r.appliedIndex,
		IsDiskFull:          r.isDiskFull,
		PendingSyncDuration: time.Duration(r.getPendingSyncTicks()) * TickInterval,
		LogID:               r.log.committed.LogID,
		SuspendedID:         r.getReportedSuspendedID(),
		AbandonedID:         r.suspension.abandonedID,
		FileCount:           r.files.presentCount,
		MissingFileCount:    r.files.missingCount,
		MissingBytes:        r.files.missingLength,
		RecoveryFileCount:   r.files.requiredCount,
		AwaitedFileCount:    r.countAwaitedFiles(),
		LostFileCount:       r.files.lostCount,
	}
	if r.phase == PhasePolling {
		outcome, _ := r.evaluatePoll()
		status.HasLogConflict = outcome == pollAmbiguous
	}
	for _, peer := range r.peers {
		// Only a polling replica compares whole lineages, and the wrong log can be that of a running one.
		if r.phase != PhasePolling && status.LeaderID == 0 && peer.isReachable && peer.report.HasLogConflict {
			status.HasLogConflict = true
		}
		isAwaited := r.phase == PhasePolling && !peer.isReachable && r.isAnswerRequired(peer, r.newReport())
		status.Peers = append(status.Peers, PeerStatus{peer.id, peer.isReachable, peer.report.Phase, isAwaited})
	}
	return status
}
