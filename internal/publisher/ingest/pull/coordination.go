package pull

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// unknownBacklog is that of a track before its first playlist.
	unknownBacklog = time.Hour
	// pacingInterval separates two checks of the other tracks.
	pacingInterval = 10 * time.Millisecond
)

// trackStatus is what the other tracks of a pull read of one.
type trackStatus struct {
	// backlog is the listed media that the track has yet to pass on, or 0 while it fails.
	backlog time.Duration
	// backlogContext is the pollContext of the poll that has set backlog.
	backlogContext context.Context
	// stallTime is when its next segment is overdue, and decisionTime when it last compared a playlist with its history.
	stallTime, decisionTime time.Time
	// passed is a copy of the history, and passedTargetDuration of the target duration. ingestedGeneration is the last one that ingest has received.
	passed               history
	passedTargetDuration time.Duration
	ingestedGeneration   int
	// hasFailed means that the last poll has ended with an error.
	hasFailed bool
	// graceTime replaces an earlier history.ProgressTime after a start or a move.
	graceTime time.Time
	// fetched is the last segment that the track has fetched with fetchedContext. isHeld means that it waits for other tracks.
	fetched        position
	fetchedContext context.Context
	isHeld         bool
	// isAddition means audio or subtitles that a running stream has gained. addedBoundary is nil, or the first video since.
	isAddition    bool
	addedBoundary *boundary
}

// isUndecided reports whether the track has stalled, and has seen no playlist since pollTime.
func (s *trackStatus) isUndecided(pollTime time.Time) bool {
	return s.stallTime.Before(pollTime) && s.decisionTime.Before(pollTime)
}

// updateState calls update with the origin's mutex.
func (o *origin) updateState(update func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	update()
}

func (t *track) updateStatus(update func()) { t.origin.updateState(update) }

// hasTrack reports whether isMatch is true for a track. The caller holds the origin's mutex.
func (o *origin) hasTrack(isMatch func(*track) bool) bool {
	for _, other := range o.tracks {
		if isMatch(other) {
			return true
		}
	}
	return false
}

// waitForTracks blocks for up to timeout while isAwaited, which is called with the origin's mutex, is true for a track.
func (o *origin) waitForTracks(ctx context.Context, timeout time.Duration, isAwaited func(*track) bool) {
	hasAwaitedTrack := func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return o.hasTrack(isAwaited)
	}
	for deadline := time.Now().Add(timeout); hasAwaitedTrack() && time.Now().Before(deadline); {
		if wait.Sleep(ctx, pacingInterval) != nil {
			return
		}
	}
}
