// Package mediastream joins the segments of any renditions into one MPEG-TS stream, or into one MP4 file if the codecs of the first need that.
package mediastream

import (
	"fmt"
	"io"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/operations/watch/mp4stream"
	"github.com/bolero-sports/spillway/internal/operations/watch/tsstream"
)

// Writer writes consecutive clear segments. Its methods return remux.ErrCodecChanged for one that players could not decode after the others.
type Writer struct {
	output io.Writer
	// The first write sets one of mpegTS and mp4.
	mpegTS *tsstream.Writer
	mp4    *mp4stream.Writer
}

// NewWriter returns a Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// IsMP4 reports whether the output is an MP4 file.
func (w *Writer) IsMP4() bool { return w.mp4 != nil }

// WriteMedia writes an fMP4 segment or, if initLength is 0, whole MPEG-TS packets, which it modifies.
func (w *Writer) WriteMedia(data []byte, initLength int, discontinuity uint32) error {
	switch {
	case w.mp4 != nil || w.mpegTS != nil:
	case initLength > 0 && !remux.CanConvertToMPEGTS(data[:initLength]):
		w.mp4 = mp4stream.NewWriter(w.output)
	default:
		w.mpegTS = tsstream.NewWriter(w.output)
	}
	switch {
	case w.mp4 != nil && initLength == 0:
		return fmt.Errorf("%w: MPEG-TS cannot continue an MP4 file", remux.ErrCodecChanged)
	case w.mp4 != nil:
		return w.mp4.WriteSegment(data, initLength, discontinuity)
	case initLength > 0:
		return w.mpegTS.WriteFMP4(data, initLength)
	default:
		return w.mpegTS.WriteMPEGTS(data)
	}
}
