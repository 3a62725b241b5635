package hlsformat

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

// maxDeferredGapCount leaves a live playlist of 6 entries among the 16 entries that the origin pushes.
const maxDeferredGapCount = 10

// ClipTimeline returns the entries from which a playlist of kind is selected. Shaka Player reports a critical error if a playlist ends with a gap.
func (p Profile) ClipTimeline(entries []*media.Entry, kind PlaylistKind) []*media.Entry {
	if p != ProfileScript {
		return entries
	}
	return clipTrailingGaps(entries, kind)
}

// clipTrailingGaps removes the last entries while a playlist of kind would list them as gaps in every rendition.
// It removes nothing if the stream has ended, if entries has no media of that stream, or beyond maxDeferredGapCount.
func clipTrailingGaps(entries []*media.Entry, kind PlaylistKind) []*media.Entry {
	for index, entry := range slices.Backward(entries) {
		if entry.IsEnd || len(entries)-1-index > maxDeferredGapCount {
			break
		}
		if slices.ContainsFunc(entry.RestoreFiller().Renditions, func(rendition media.Rendition) bool {
			return !rendition.IsGap() && (!rendition.Late || kind == ReplayPlaylist)
		}) {
			return entries[:index+1]
		}
	}
	return entries
}

// removeTrailingGaps removes the last gaps of items that p.Profile lists only once something follows them.
func (p *MediaPlaylist) removeTrailingGaps(items []hlsplaylist.Item) []hlsplaylist.Item {
	gapIndex := len(items)
	for gapIndex > 0 && !items[gapIndex-1].HasData() {
		gapIndex--
	}
	// VLC takes a gap with no media after it for the end of the stream.
	if p.Profile == ProfileVLC && !p.HasEnded() {
		return items[:gapIndex]
	}
	if p.Profile != ProfileScript {
		return items
	}
	// hls.js and Shaka Player do not end at a gap, so what clipTrailingGaps has withheld until the end of the stream stays unlisted.
	if lastIndex := len(p.Entries) - 1; p.Entries[lastIndex].IsEnd {
		firstWithheld := p.Entries[len(clipTrailingGaps(p.Entries[:lastIndex], p.Kind))]
		for len(items) > gapIndex && items[len(items)-1].Entry.Sequence >= firstWithheld.Sequence {
			items = items[:len(items)-1]
		}
	}
	// A player still learns of a longer outage of its track.
	if p.Kind != ReplayPlaylist && gapIndex > 0 && len(items) == gapIndex+1 {
		return items[:gapIndex]
	}
	return items
}
