package ingest

import (
	"bytes"
	"fmt"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

const (
	mpegTSSyncByte = 0x47
	// maxPlaylistLength holds an event playlist of two days.
	maxPlaylistLength = 8 << 20
	// maxInitLength is 50 times the size of a typical initialization section.
	maxInitLength = 64 << 10
)

var byteOrderMark = []byte("\uFEFF")

type fileKind uint8

const (
	kindUnknown fileKind = iota
	kindPlaylist
	kindInitSection
	kindMPEGTS
	kindFMP4
)

// classifyFile goes by content, because encoders send no Content-Type and users choose the names.
func classifyFile(body []byte) fileKind {
	const boxTypeStart, boxTypeEnd = 4, 8
	switch {
	case len(body) < boxTypeEnd:
		return kindUnknown
	case bytes.HasPrefix(bytes.TrimPrefix(body, byteOrderMark), []byte("#EXTM3U")):
		return kindPlaylist
	case body[0] == mpegTSSyncByte:
		return kindMPEGTS
	}
	switch string(body[boxTypeStart:boxTypeEnd]) {
	case "ftyp":
		return kindInitSection
	case "styp", "sidx", "moof", "prft", "emsg":
		return kindFMP4
	default:
		return kindUnknown
	}
}

// parsePlaylist returns nil for a playlist without segments or variants, which
// ffmpeg sends when it does not know the bitrate of a copied stream.
func parsePlaylist(body []byte) (playlist.Playlist, error) {
	if len(body) > maxPlaylistLength {
		return nil, fmt.Errorf("playlist length must be at most %d bytes, got %d", maxPlaylistLength, len(body))
	}
	if !bytes.Contains(body, []byte("#EXTINF:")) && !bytes.Contains(body, []byte("#EXT-X-STREAM-INF:")) {
		return nil, nil
	}
	parsed, err := playlist.Unmarshal(bytes.TrimPrefix(body, byteOrderMark))
	if err != nil {
		return nil, fmt.Errorf("parse playlist: %w", err)
	}
	if listed, ok := parsed.(*playlist.Media); ok {
		for _, segment := range listed.Segments {
			if segment.Key != nil && segment.Key.Method != playlist.MediaKeyMethodNone || segment.ByteRangeLength != nil {
				return nil, fmt.Errorf("segment %q must be a whole, unencrypted file", segment.URI)
			}
		}
	}
	return parsed, nil
}
