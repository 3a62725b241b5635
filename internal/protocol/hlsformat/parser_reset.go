package hlsformat

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

// countUnlistedLeadingGaps returns the number of gaps that a playlist omits at its start. Chromium's own player detects
// the container from the first file. It starts at the last three, so a gap among those stays unless all tracks lose it.
func (p *MediaPlaylist) countUnlistedLeadingGaps(items []hlsplaylist.Item) int {
	if p.Profile != ProfileChromium {
		return 0
	}
	return max(0, slices.IndexFunc(items, func(item hlsplaylist.Item) bool {
		return item.HasData() || item.Number+media.MaxLiveLagSegments > items[len(items)-1].Number && presentation.HasPicture(item.Entry)
	}))
}

// addParserResets raises the periods of a rendition's items after each gap in MPEG-TS, for Chromium's own player.
// That player removes a gap from its audio timeline, but from its video timeline only at a discontinuity. Without one it fails
// with multiplexed audio, and plays separate audio ahead of the video. If the audio has no gap, the video must keep its own.
// The tags are not counted in EXT-X-DISCONTINUITY-SEQUENCE once they have left the playlist, which that player tolerates.
func (p *MediaPlaylist) addParserResets(items []hlsplaylist.Item) {
	addedCount := uint32(0)
	for index := 1; index < len(items); index++ {
		previous, item := items[index-1], items[index]
		followsGap := !previous.HasData() && item.HasData() && previous.Entry.Discontinuity == item.Entry.Discontinuity
		if followsGap && item.Container == media.ContainerMPEGTS && p.hasGapInAllAudio(previous.Entry, item.Entry) {
			addedCount += countParserResetTags(item.Entry)
		}
		item.Period += addedCount
	}
}

// countParserResetTags returns the number of tags for a reset before entry. The player notices a discontinuity only if its number changes, so the
// uncounted tags that leave in a reload must not equal those that arrive: neither an encoder's single tag, nor those of a gap in the same window.
func countParserResetTags(entry *media.Entry) uint32 {
	const minCount, distinctCount = 2, 13
	return minCount + uint32(entry.Sequence%distinctCount)
}

// hasGapInAllAudio reports whether each separate audio track has a gap in previous or in entry. An audio file is not overdue before the next entry, which then has its gap.
func (p *MediaPlaylist) hasGapInAllAudio(previous, entry *media.Entry) bool {
	return !slices.ContainsFunc(entry.Tracks, func(stored media.Track) bool {
		track := presentation.Track{TrackID: presentation.FormatTrackID(&stored)}
		segments := append(track.ListStoredSegments(previous), track.ListStoredSegments(entry)...)
		return presentation.IsSeparateAudio(stored) && !slices.ContainsFunc(segments, func(segment presentation.Segment) bool { return !p.listsData(&segment) })
	})
}
