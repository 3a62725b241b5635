package hlsformat

import (
	"regexp"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// undatedPrefix begins the names of the CDN's playlists for a Player with RepeatsDatedSegment.
const undatedPrefix = "undated-"

// A playlist with a date range must have a date.
var dateLines = regexp.MustCompile(`\n#EXT-X-(?:PROGRAM-DATE-TIME|DATERANGE):.*`)

// RemoveDates returns a media playlist without its EXT-X-PROGRAM-DATE-TIME and EXT-X-DATERANGE tags.
func RemoveDates(playlist []byte) []byte { return dateLines.ReplaceAll(playlist, nil) }

// needsDates reports whether p is of an audio track, and the media sequence numbers of the audio tracks differ.
// A player that changes between them then finds its position only by date.
func (p *MediaPlaylist) needsDates() bool {
	newest := p.Entries[len(p.Entries)-1]
	own, _ := p.Stream.findSegment(newest)
	return p.Stream.IsAudio() && slices.ContainsFunc(newest.Tracks, func(track media.Track) bool {
		return isSeparateAudio(track) && track.SequenceOffset != own.SequenceOffset
	})
}
