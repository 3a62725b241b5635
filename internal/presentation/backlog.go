package presentation

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// After minPauseTargetCount target durations without a save, a live player has run out of media.
	minPauseTargetCount = 2
	// A backlog is saved at least minBacklogSpeed times faster than real time.
	minBacklogSpeed = 2
	// maxBacklogLength entries before a live window of six that withholds no gap are known to every node.
	maxBacklogLength = 10
	// keptCount entries at the end of a backlog stay in the live window.
	keptCount = media.MaxLiveLagSegments - 1
)

// SkipBacklog makes a live window begin within the lag limit of the end of a backlog that has followed a pause.
// A player that has stalled in that pause finds its position missing, and jumps. It would otherwise stay that far behind for good.
// It reports whether an entry before the known ones could change the result.
func (p *Presentation) SkipBacklog() (needsEarlierEntry bool) {
	for index := len(p.Entries) - 1; index >= keptCount; index-- {
		isBacklog, isKnown := p.isBacklog(index)
		if needsEarlierEntry = needsEarlierEntry || !isKnown; isBacklog {
			p.ClipStart(p.Entries[index+1-keptCount].Start)
			break
		}
	}
	return needsEarlierEntry
}

// isBacklog reports whether a player can jump to the entry at index and its predecessor, and they were saved in a burst soon after a pause of their stream.
// A backlog can arrive in several bursts.
func (p *Presentation) isBacklog(index int) (isBacklog, isKnown bool) {
	entry, previous := p.Entries[index], p.Entries[index-1]
	if entry.SavedAt.Sub(previous.SavedAt) > entry.Duration/minBacklogSpeed || !canJumpTo(previous, entry) {
		return false, true
	}
	for length := 2; length <= maxBacklogLength; length++ {
		if entry, previous = previous, p.GetEntry(index-length); previous == nil || previous.IsEnd {
			return false, previous != nil
		}
		if entry.SavedAt.Sub(previous.SavedAt) > minPauseTargetCount*entry.TargetDuration {
			return length > keptCount, true
		}
	}
	return false, true
}

// canJumpTo reports whether a live window can consist of first and second. After a jump to just before a step in the dates,
// hls.js freezes again, and so does Shaka Player if that step is a discontinuity. Such a step can follow any filler.
func canJumpTo(first, second *media.Entry) bool {
	return HasPicture(first) && first.Discontinuity == second.Discontinuity &&
		second.GetProgramTime().Sub(first.GetProgramTime()) < first.Duration+first.TargetDuration/2 &&
		slices.ContainsFunc(second.Renditions, func(rendition media.Rendition) bool { return rendition.HasMedia() })
}
