// Package tsstream joins the segments of any renditions into one MPEG-TS stream.
//
// Players that read a pipe or file use only the first fMP4 initialization section,
// so they cannot follow a rendition change. MPEG-TS carries the parameter sets with
// each key frame, and allows timestamps to restart.
package tsstream

import (
	"io"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// Writer writes consecutive segments as MPEG-TS.
type Writer struct {
	output   io.Writer
	counters remux.Counters
	streams  remux.StreamMapper
}

// NewWriter returns a Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output, counters: remux.Counters{}} }

// WriteMPEGTS writes whole MPEG-TS packets, after changing their packet IDs and continuity counters in
// place to follow those already written. Each rendition counts its own packets,
// and a player treats a break in the count as a corrupt frame.
func (w *Writer) WriteMPEGTS(segment []byte) error {
	if err := w.streams.MapPackets(segment); err != nil {
		return err
	}
	w.counters.Renumber(segment)
	_, err := w.output.Write(segment)
	return err
}

// WriteFMP4 converts segment, whose first initLength bytes are its initialization section.
func (w *Writer) WriteFMP4(segment []byte, initLength int) error {
	clip, err := remux.ParseFMP4(segment[:initLength], segment[initLength:])
	if err != nil {
		return err
	}
	converted, err := clip.ConvertToMPEGTS()
	if err != nil {
		return err
	}
	return w.WriteMPEGTS(converted)
}
