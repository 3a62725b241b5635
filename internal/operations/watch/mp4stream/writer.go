// Package mp4stream joins the fMP4 segments of any renditions into one fragmented MP4 file, for codecs that MPEG-TS cannot carry.
// Players use only the first initialization section, and follow a rendition change by the headers in each key frame.
package mp4stream

import (
	"fmt"
	"io"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// Writer writes consecutive segments as one file.
type Writer struct {
	output io.Writer
	// first is the first segment without its samples.
	first *remux.Clip
	// shift moves the timestamps after a discontinuity to end, which is that of the last segment written.
	shift, end    time.Duration
	discontinuity uint32
}

// NewWriter returns a Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// WriteSegment writes segment, whose first initLength bytes are its initialization section.
func (w *Writer) WriteSegment(segment []byte, initLength int, discontinuity uint32) error {
	clip, err := remux.ParseSegment(media.ContainerFMP4, segment, initLength, 0)
	if err != nil {
		return err
	}
	if w.first == nil {
		w.first = clip.WithoutSamples()
		if _, err := w.output.Write(segment[:initLength]); err != nil {
			return err
		}
	} else if discontinuity != w.discontinuity {
		w.shift = w.end - clip.GetStart()
	}
	w.end, w.discontinuity = clip.GetStart()+clip.GetDuration()+w.shift, discontinuity
	fragment, err := clip.EncodeFragment(w.first, w.shift)
	if err != nil {
		return fmt.Errorf("continue the MP4 file: %w", err)
	}
	_, err = w.output.Write(fragment)
	return err
}
