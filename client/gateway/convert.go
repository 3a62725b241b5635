package gateway

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/operations/watch/mediastream"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// needsConversion reports whether the player is VLC or uses GStreamer or libavformat, as ffmpeg, mpv and many set-top
// boxes do. It ignores every initialization section but the first, so a rendition change would corrupt its picture.
func needsConversion(request *http.Request) bool {
	agent := request.UserAgent()
	return strings.HasPrefix(agent, "Lavf") || strings.Contains(agent, "mpv") || strings.Contains(agent, "VLC/") || strings.Contains(agent, "GStreamer")
}

// converter makes the segments of one playback into pieces of one MPEG-TS stream, or into fragments for one initialization section.
type converter struct {
	output bytes.Buffer
	writer *mediastream.Writer
	// initSection is that of the first segment, if the output is MP4.
	initSection []byte
}

// convertSegment leaves a segment that it cannot read as it was saved. Its only error is remux.ErrCodecChanged.
func (c *converter) convertSegment(segment *localhls.Segment) error {
	if c.writer == nil {
		c.writer = mediastream.NewWriter(&c.output)
	}
	c.output = *bytes.NewBuffer(slices.Clone(c.initSection))
	switch err := c.writer.WriteMedia(slices.Clone(segment.Data), segment.InitLength, segment.Discontinuity); {
	case errors.Is(err, remux.ErrCodecChanged):
		return err
	case err != nil:
	case c.writer.IsMP4():
		if c.initSection == nil {
			c.initSection = slices.Clone(segment.Data[:segment.InitLength])
		}
		segment.Data, segment.InitLength = c.output.Bytes(), len(c.initSection)
	default:
		segment.Data, segment.InitLength, segment.Extension = c.output.Bytes(), 0, ".joined.ts"
	}
	return nil
}
