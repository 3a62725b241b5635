package hlsformat

import (
	"strconv"

	"github.com/bolero-sports/spillway/internal/media"
)

// SegmentVersionParameter is the query parameter of a segment's URL on the CDN that holds its FormatSegmentVersion.
// It is not part of the file name, because hls.js rejects a playlist in which a listed name has changed, as that of a lost entry would.
const SegmentVersionParameter = "v"

// FormatSegmentVersion distinguishes entry from another one with its sequence number, which a restored origin can save.
// Unlike a digest, it does not change when a late segment fills a gap.
func FormatSegmentVersion(entry *media.Entry) string {
	return strconv.FormatUint(uint64(entry.SavedAt.UnixMicro()), 36)
}

func (p *MediaPlaylist) formatSegmentQuery(entry *media.Entry) string {
	if !p.HasSegmentVersions {
		return ""
	}
	return "?" + SegmentVersionParameter + "=" + FormatSegmentVersion(entry)
}
