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

// isBacklog reports whether the entry at index and its predecessor can be played, and were saved in a burst that has followed a pause of their stream.
func (p *Presentation) isBacklog(index int) bool {
	if !HasPicture(p.Entries[index]) || !HasPicture(p.Entries[index-1]) {
		return false
	}
	for length := 1; length <= maxBacklogLength; length++ {
		entry, previous := p.GetEntry(index+1-length), p.GetEntry(index-length)
		if previous == nil || previous.IsEnd {
			return false
		}
		if interval := entry.SavedAt.Sub(previous.SavedAt); interval > entry.TargetDuration/minBacklogSpeed {
			return length > 1 && interval > minPauseTargetCount*entry.TargetDuration
		}
	}
	return false
}
