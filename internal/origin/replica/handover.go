package replica

// Every upload passes through the leader's disk, but its heartbeats do not. So
// no follower would replace a leader whose disk is full or has stalled.

const (
	// stalledSyncTicks is 500 ms. A clock step is synced every 500 ms, so a stall is noticed within the 1 s that a failover may cost.
	stalledSyncTicks = 20
	// successorSpeedFactor is how much faster a successor's disk must be, so that
	// the leadership does not circulate among three slow disks.
	successorSpeedFactor = 4
)

// checkHandover transfers the leadership if the disk is full or has stalled or the link is lossy or slow, and an active peer has a better one.
func (r *Replica) checkHandover() {
	for _, peer := range r.peers {
		isBetter := r.isDiskFull && peer.canAcceptUploads() || r.isStalledComparedTo(peer) || r.isLossyComparedTo(peer) || r.isSlowComparedTo(peer)
		if isBetter && peer.id != r.getIgnoredID() {
			r.node.TransferLeader(peer.id)
			return
		}
	}
}

// isStalledComparedTo reports whether a sync is overdue, and other has a faster disk.
func (r *Replica) isStalledComparedTo(other *peer) bool {
	return other.canAcceptUploads() && r.getPendingSyncTicks() >= max(stalledSyncTicks, successorSpeedFactor*other.report.SyncTicks)
}

// getPendingSyncTicks returns the age of the oldest unsynced record.
func (r *Replica) getPendingSyncTicks() uint64 {
	if len(r.unsynced) == 0 {
		return 0
	}
	return r.tick - r.unsynced[0].submitTick
}
