package presentation

import "github.com/bolero-sports/spillway/internal/media"

const (
	// After minPauseTargetCount target durations without a save, a live player has run out of media.
	minPauseTargetCount = 2
	// A backlog is saved at least minBacklogSpeed times faster than real time.
	minBacklogSpeed = 2
	// maxBacklogLength entries before a live window are known to every node.
	maxBacklogLength = 10
)

// SkipBacklog makes a live window begin within the lag limit of the end of a backlog that has followed a pause.
// A player that has stalled in that pause finds its position missing, and jumps. It would otherwise stay that far behind for good.
func (p *Presentation) SkipBacklog() {
	const keptCount = media.MaxLiveLagSegments - 1
	for index := len(p.Entries) - 1; index >= keptCount; index-- {
		if p.isBacklog(index) {
			p.ClipStart(p.Entries[index+1-keptCount].Start)
			return
		}
	}
}

// isBacklog reports whether the entry at index and its predecessor can be played, and were saved in a burst soon after a pause of their stream.
// A backlog can arrive in several bursts.
func (p *Presentation) isBacklog(index int) bool {
	entry, previous := p.Entries[index], p.Entries[index-1]
	if entry.SavedAt.Sub(previous.SavedAt) > entry.Duration/minBacklogSpeed || !HasPicture(entry) || !HasPicture(previous) {
		return false
	}
	for length := 2; length <= maxBacklogLength; length++ {
		if entry, previous = previous, p.GetEntry(index-length); previous == nil || previous.IsEnd {
			return false
		}
		if entry.SavedAt.Sub(previous.SavedAt) > minPauseTargetCount*entry.TargetDuration {
			return true
		}
	}
	return false
}
