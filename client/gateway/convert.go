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

// converter makes the segments that one player requests in order into pieces of one MPEG-TS stream.
type converter struct {
	output bytes.Buffer
	writer *tsstream.Writer
}

func (c *converter) convertSegment(entry *localhls.Entry) ([]byte, error) {
	if c.writer == nil {
		c.writer = tsstream.NewWriter(&c.output)
	}
	c.output = bytes.Buffer{}
	var err error
	if entry.InitLength > 0 {
		err = c.writer.WriteFMP4(entry.Data, entry.InitLength)
	} else {
		err = c.writer.WriteMPEGTS(bytes.Clone(entry.Data))
	}
	return c.output.Bytes(), err
}
