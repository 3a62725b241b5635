package hlsformat

import (
	"net/url"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxDeferredGapCount leaves a live playlist of minLiveWindowLength among the 16 entries that the origin pushes.
const maxDeferredGapCount = 10

// NeedsDeferredGaps reports whether ClipTrailingGaps and DefersFirstGap apply to the media playlist with query.
// A blocking reload must list the entry for which it has waited.
func (p Player) NeedsDeferredGaps(query url.Values) bool {
	return p.FailsAtGap && query.Get("reload") != "blocking" && !query.Has("_HLS_msn")
}

// ClipTrailingGaps removes the last entries while a playlist of kind would list them as gaps in every rendition.
// It removes nothing if the stream has ended, if entries has no media of that stream, or beyond maxDeferredGapCount.
func ClipTrailingGaps(entries []*media.Entry, kind PlaylistKind) []*media.Entry {
	for index, entry := range slices.Backward(entries) {
		if entry.IsEnd || len(entries)-1-index > maxDeferredGapCount {
			break
		}
		if slices.ContainsFunc(entry.Renditions, func(rendition media.Rendition) bool {
			return !rendition.IsGap() && (!rendition.Late || kind != LivePlaylist)
		}) {
			return entries[:index+1]
		}
	}
	return entries
}

// findFinalGapIndex returns the index of the first entry that ClipTrailingGaps has withheld until the end of the stream, or len(p.Entries).
// Its gaps stay unlisted, because hls.js and Shaka Player do not end at a gap.
func (p *MediaPlaylist) findFinalGapIndex() int {
	if lastIndex := len(p.Entries) - 1; p.DefersFirstGap && p.Entries[lastIndex].IsEnd {
		return len(ClipTrailingGaps(p.Entries[:lastIndex], p.Kind))
	}
	return len(p.Entries)
}

// defersGap reports whether a gap is omitted while it is the last file. followsMedia is set if the previous file is no gap.
func (p *MediaPlaylist) defersGap(followsMedia bool) bool {
	return p.DefersGaps || p.DefersFirstGap && followsMedia && p.Kind == LivePlaylist
}
