package origin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

// maxDiskSilence is the time for which a sync or the disk maintenance may hang before the replica is not ready.
const maxDiskSilence = 3 * time.Second

var errLogConflict = errors.New("publishing and replay are down: two replicas hold different logs, and neither is known to be foreign; " +
	"start the third replica if it is absent; otherwise move the wrong data_directory aside, and restart that replica on an empty one")

// checkReadiness returns nil if the replica is part of a quorum and can store a segment.
func (s *server) checkReadiness() (err error) {
	s.updateReplica(func() {
		status := s.replica.GetStatus()
		switch {
		case s.diskError != nil:
			err = fmt.Errorf("data_directory is not writable: %w", s.diskError)
		case s.logQueue.checkWritable() != nil:
			err = fmt.Errorf("the log is not writable: %w", s.logQueue.checkWritable())
		case max(time.Since(s.lastMaintenanceTime), status.PendingSyncDuration) > maxDiskSilence:
			err = fmt.Errorf("the disk has not responded for %v", maxDiskSilence)
		case status.HasLogConflict:
			err = errLogConflict
		case status.Phase == replica.PhaseRepairing:
			err = fmt.Errorf("%w: %d files remain", replica.ErrRecovering, status.RecoveryFileCount)
		case status.AwaitedFileCount > 0 && s.peers[status.SuspendedID] != nil:
			err = fmt.Errorf("%s may hold the only copy of %d segments: start it, or run `spillway recover --without %[1]s --accept-loss`",
				s.peers[status.SuspendedID].name, status.AwaitedFileCount)
		case status.Phase == replica.PhasePolling || !s.hasRecentQuorum():
			err = s.describeWait(&status)
		case status.SuspendedID == getReplicaID(s.env.GetNode().Index):
			err = replica.ErrSuspended
		case status.AbandonedID != 0:
			err = fmt.Errorf("some segments have one copy until the remaining replicas have copied those of %s", s.peers[status.AbandonedID].name)
		}
	})
	return err
}

// describeWait returns the error of a replica without a quorum. If it waits for one absent peer, the error names the command that ends the wait.
func (s *server) describeWait(status *replica.Status) error {
	absent := slices.DeleteFunc(slices.Clone(status.Peers), func(peer replica.PeerStatus) bool { return peer.IsReachable })
	switch {
	case len(absent) == len(status.Peers):
		return replica.ErrNoPeer
	case len(absent) == 1 && (absent[0].IsAwaited || status.SuspendedID != 0 && status.SuspendedID != absent[0].ID):
		impact := "publishing is down"
		if !slices.ContainsFunc(status.Peers, func(peer replica.PeerStatus) bool { return peer.IsReachable && peer.Phase == replica.PhaseActive }) &&
			status.Phase != replica.PhaseActive {
			impact = "publishing and replay are down"
		}
		return fmt.Errorf("%s, waiting for %s: start it, or run `spillway recover --without %[2]s`", impact, s.peers[absent[0].ID].name)
	case status.Phase == replica.PhasePolling:
		return replica.ErrRecovering
	}
	return errNoQuorum
}
