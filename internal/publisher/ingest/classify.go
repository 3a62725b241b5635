package ingest

import (
	"bytes"
	"crypto/aes"
	"path"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// maxInitLength is 50 times the size of a typical initialization section.
const maxInitLength = 64 << 10

var byteOrderMark = []byte("\uFEFF")

// sideFileExtensions are those of the files that packagers upload beside an HLS stream. Refusing one would stop the packager.
var sideFileExtensions = []string{".jpg", ".jpeg", ".png", ".webp", ".json", ".xml", ".ttml"}

type fileKind uint8

const (
	kindUnknown fileKind = iota
	kindSideFile
	kindPlaylist
	kindMPD
	kindInitSection
	kindMPEGTS
	kindFMP4
	// kindSelfInitializing is an fMP4 segment after its own initialization section.
	kindSelfInitializing
	kindPackedAudio
	kindWebVTT
	// kindCiphertext has the length of a file that is encrypted with AES-128. Others can look like any segment.
	kindCiphertext
	kindContentKey
)

// opaqueContainers gives the container of an encrypted file without an initialization section, unless it is MPEG-TS.
var opaqueContainers = map[string]media.Container{
	".aac": media.ContainerPackedAudio, ".ac3": media.ContainerPackedAudio, ".ec3": media.ContainerPackedAudio, ".mp3": media.ContainerPackedAudio,
	".vtt": media.ContainerWebVTT, ".webvtt": media.ContainerWebVTT,
}

func getExtension(file upload) string { return strings.ToLower(path.Ext(file.path)) }

// classifyFile goes by content, because encoders send no Content-Type and users choose the names.
func classifyFile(file upload) fileKind {
	const boxTypeStart, boxTypeEnd = 4, 8
	switch body := file.body; {
	case bytes.HasPrefix(bytes.TrimPrefix(body, byteOrderMark), []byte("#EXTM3U")):
		return kindPlaylist
	case remux.IsWebVTT(body):
		return kindWebVTT
	case getExtension(file) == mpdExtension:
		return kindMPD
	case slices.Contains(sideFileExtensions, getExtension(file)):
		return kindSideFile
	case len(body) == aes.BlockSize && opaqueContainers[getExtension(file)] == 0:
		return kindContentKey
	case len(body) < boxTypeEnd:
		return kindUnknown
	case body[0] == remux.SyncByte:
		return kindMPEGTS
	case remux.IsPackedAudio(body):
		return kindPackedAudio
	}
	switch string(file.body[boxTypeStart:boxTypeEnd]) {
	case "ftyp":
		if _, fragments := remux.CutInitSection(file.body); len(fragments) > 0 {
			return kindSelfInitializing
		}
		return kindInitSection
	case "styp", "sidx", "moof", "prft", "emsg", "free":
		return kindFMP4
	}
	if len(file.body)%aes.BlockSize == 0 {
		return kindCiphertext
	}
	return kindUnknown
}
