package hlsformat

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// needsParserReset reports whether Chromium's own player needs an EXT-X-DISCONTINUITY before the entry at index, which follows a gap in MPEG-TS.
// That player removes a gap from its audio timeline, but from its video timeline only at a discontinuity. Without one it fails
// with multiplexed audio, and plays separate audio ahead of the video. If the audio has no gap, the video must keep its own.
// The tag is not counted in EXT-X-DISCONTINUITY-SEQUENCE once it has left the playlist, which that player tolerates.
func (p *MediaPlaylist) needsParserReset(index int) bool {
	if !p.OmitsDates || p.Stream.TrackID != "" || index == 0 || p.Entries[index].Container != media.ContainerMPEGTS {
		return false
	}
	// An audio file is not overdue before the next entry, which then has its gap.
	return p.listsGap(index-1) && !p.listsGap(index) && !slices.ContainsFunc(p.Entries[index].Tracks, func(track media.Track) bool {
		stream := Stream{TrackID: FormatTrackID(&track)}
		return isSeparateAudio(track) && !p.hasGapFile(stream, p.Entries[index-1]) && !p.hasGapFile(stream, p.Entries[index])
	})
}

// countParserResetTags returns the number of tags for a reset before entry. The player notices a discontinuity only if its number changes, so the
// uncounted tags that leave in a reload must not equal those that arrive: neither an encoder's single tag, nor those of a gap in the same window.
func countParserResetTags(entry *media.Entry) uint32 {
	const minCount, distinctCount = 2, 13
	return minCount + uint32(entry.Sequence%distinctCount)
}

// listsGap reports whether a rendition's playlist has a gap for the entry at index.
func (p *MediaPlaylist) listsGap(index int) bool {
	source, _, _ := p.getSource(index)
	return p.hasGapFile(source, p.Entries[index])
}

// hasGapFile reports whether a playlist of stream and p.Kind lists a file of entry as a gap.
func (p *MediaPlaylist) hasGapFile(stream Stream, entry *media.Entry) bool {
	track, _ := stream.findSegment(entry)
	for _, file := range track.ListFiles(entry.Duration) {
		if file.Length == 0 || p.omitsTrack(&track) {
			return true
		}
	}
	return false
}
