package gateway

import (
	"bytes"
	"net/http"
	"strings"

	"github.com/bolero-sports/spillway/internal/operations/watch/tsstream"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// needsConversion reports whether the player is VLC or uses libavformat, as ffmpeg, mpv and many set-top
// boxes do. It ignores every initialization section but the first, so a rendition change would corrupt its picture.
func needsConversion(request *http.Request) bool {
	agent := request.UserAgent()
	return strings.HasPrefix(agent, "Lavf") || strings.Contains(agent, "mpv") || strings.Contains(agent, "VLC/")
}

// converter makes the segments of one playback into pieces of one MPEG-TS stream.
type converter struct {
	output bytes.Buffer
	writer *tsstream.Writer
}

// convertSegment leaves a segment as it was saved if MPEG-TS cannot carry it.
func (c *converter) convertSegment(segment *localhls.Segment) {
	if c.writer == nil {
		c.writer = tsstream.NewWriter(&c.output)
	}
	c.output = bytes.Buffer{}
	var err error
	if segment.InitLength > 0 {
		err = c.writer.WriteFMP4(segment.Data, segment.InitLength)
	} else {
		err = c.writer.WriteMPEGTS(bytes.Clone(segment.Data))
	}
	if err == nil {
		segment.Data, segment.InitLength, segment.Extension = c.output.Bytes(), 0, ".joined.ts"
	}
}
