package ingest

import "bytes"

const (
	mpegTSSyncByte = 0x47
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
