package hls

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// exitNoticeSegmentCount target durations hold a reload of each of a player's playlists, and its attempts at the other variants.
const exitNoticeSegmentCount = 3

// exitDrain is the drain at whose end the process exits.
type exitDrain struct{ startTime, deadline time.Time }

// AnnounceExit tells h that the viewer port closes at deadline, or sooner if no viewer is left.
func (h *Handler) AnnounceExit(deadline time.Time) {
	h.exitDrain.Store(&exitDrain{time.Now(), deadline})
}

// needsExitNotice reports whether player must be refused because the edge is about to exit. Media3 without Content Steering
// takes another variant only after an error status, and never after a failed connection. Manifests get at least half of the drain to move the others.
func (h *Handler) needsExitNotice(player hlsformat.Player, targetDuration time.Duration) bool {
	drain := h.exitDrain.Load()
	return drain != nil && !player.IsPinned() && !h.isHandingOver() &&
		time.Until(drain.deadline) <= min(exitNoticeSegmentCount*targetDuration, drain.deadline.Sub(drain.startTime)/2)
}
