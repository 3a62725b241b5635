package gateway

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strconv"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/operations/watch/mediastream"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

var timestampMapPattern = regexp.MustCompile(`(?m)^X-TIMESTAMP-MAP=.*MPEGTS:(\d{1,18})`)

// adjustTimestampMap adds one tick of 90 kHz to the map of a WebVTT file. If its offset is exactly 0, hls.js
// shifts the cues by the time of the last discontinuity, which the gateway inserts at each change of rendition.
func adjustTimestampMap(file []byte) []byte {
	bounds := timestampMapPattern.FindSubmatchIndex(file)
	if bounds == nil {
		return file
	}
	ticks, _ := strconv.ParseInt(string(file[bounds[2]:bounds[3]]), 10, 64) // The pattern matches only valid numbers.
	return slices.Concat(file[:bounds[2]], strconv.AppendInt(nil, ticks+1, 10), file[bounds[3]:])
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
