package hlsformat

import (
	"bytes"
	"net/http"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// GapPaddingContentType is the type of the body that WriteGapPadding sends.
const GapPaddingContentType = "video/mp2t"

// gapPadding is two MPEG-TS null packets of 188 bytes, by whose sync bytes video.js detects the container.
var gapPadding = bytes.Repeat(append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...), 2)

// NeedsGapPadding reports whether a player cannot avoid the gap of f in entry by a change of rendition.
func (f *File) NeedsGapPadding(entry *media.Entry) bool {
	return f.IsAudio() || f.TrackID == "" && !presentation.HasPicture(entry)
}

// WriteGapPadding answers a script player that ignores EXT-X-GAP. video.js requests a
// segment with an empty body again and again, but continues after one without frames.
func WriteGapPadding(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", GapPaddingContentType)
	_, _ = writer.Write(gapPadding) // an error means that the viewer has disconnected
}
