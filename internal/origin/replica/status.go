package replica

// Status describes a replica to an operator.
type Status struct {
	Phase        Phase  `json:"phase"`
	IsLeader     bool   `json:"is_leader"`
	LeaderID     uint64 `json:"leader_id"`
	Term         uint64 `json:"term"`
	LastIndex    uint64 `json:"last_index"`
	AppliedIndex uint64 `json:"applied_index"`
	IsDiskFull   bool   `json:"is_disk_full"`

	// FileCount counts the segment files on disk.
	FileCount int `json:"file_count"`
	// MissingFileCount and MissingBytes count the segments that the replica needs and lacks.
	MissingFileCount int   `json:"missing_file_count"`
	MissingBytes     int64 `json:"missing_bytes"`
	// RecoveryFileCount counts the missing segments that delay PhaseActive.
	RecoveryFileCount int `json:"recovery_file_count"`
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
}

// GetStatus returns the current Status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Phase:             r.phase,
		IsLeader:          r.isLeader(),
		LeaderID:          r.election.leaderID,
		Term:              r.getTerm(),
		LastIndex:         r.log.getLastPosition().Index,
		AppliedIndex:      r.appliedIndex,
		IsDiskFull:        r.isDiskFull,
		FileCount:         r.files.presentCount,
		MissingFileCount:  r.files.missingCount,
		MissingBytes:      r.files.missingLength,
		RecoveryFileCount: r.files.requiredCount,
		LostFileCount:     r.files.lostCount,
	}
	for _, peer := range r.peers {
		status.Peers = append(status.Peers, PeerStatus{peer.id, peer.isReachable, peer.report.Phase})
	}
	return status
}
