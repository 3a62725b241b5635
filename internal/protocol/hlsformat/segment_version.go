package hlsformat

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// SegmentVersionParameter is the query parameter that distinguishes the segments with one name. It holds FormatSegmentVersion on the CDN, and then fillerVersion.
// It is not part of the file name, because hls.js rejects a playlist in which a listed name has changed, as that of a lost entry would.
const SegmentVersionParameter = "v"

// FormatSegmentVersion distinguishes entry from another one with its sequence number, which a restored origin can save.
// Unlike a digest, it does not change when a late segment fills a gap.
func FormatSegmentVersion(entry *media.Entry) string {
	return strconv.FormatUint(uint64(entry.SavedAt.UnixMicro()), 36)
}

// fillerVersion gives filler another URI than the late media that can replace it in a replay.
const fillerVersion = "filler"

// formatSegmentQuery returns what follows the name of segment in its URI.
func (p *MediaPlaylist) formatSegmentQuery(segment *presentation.Segment) string {
	version := ""
	if p.HasSegmentVersions {
		version = FormatSegmentVersion(segment.Entry)
	}
	if segment.Content == presentation.ContentFiller {
		version += fillerVersion
	}
	if version == "" {
		return ""
	}
	return "?" + SegmentVersionParameter + "=" + version
}

// ReadVersion sets f.Version and f.IsFiller from the URL of a segment.
func (f *File) ReadVersion(address *url.URL) {
	if strings.Contains(address.RawQuery, SegmentVersionParameter+"=") {
		f.Version, f.IsFiller = strings.CutSuffix(address.Query().Get(SegmentVersionParameter), fillerVersion)
	}
}

// SelectRevision returns the form of entry that has the bytes of f.
func (f *File) SelectRevision(entry *media.Entry) *media.Entry {
	if f.IsFiller {
		return entry.RestoreFiller()
	}
	return entry
}
