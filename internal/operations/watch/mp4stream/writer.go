// Package mp4stream joins the fMP4 segments of any renditions into one fragmented MP4 file, for codecs that MPEG-TS cannot carry.
// Players use only the first initialization section, and follow a rendition change by the headers in each key frame.
package mp4stream

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// audioReserveLength is the padding, in bytes, into which an initialization section without audio can grow.
const audioReserveLength = 4096

// Writer writes consecutive segments as one file.
type Writer struct {
	output io.Writer
	// first is the first segment without its samples.
	first *remux.Clip
	// openHeader is set while the file has no audio samples, if output can be overwritten.
	openHeader *openHeader
	// shift moves the timestamps after a discontinuity to end, which is that of the last segment written.
	shift, end    time.Duration
	discontinuity uint32
}

// openHeader is a padded initialization section whose audio is missing or guessed, and the writer that overwrites it.
type openHeader struct {
	initSection []byte
	output      io.Writer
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
		if err := w.writeHeader(clip, segment[:initLength]); err != nil {
			return err
		}
	} else if discontinuity != w.discontinuity {
		w.shift = w.end - clip.GetStart()
	}
	if w.openHeader != nil && clip.HasAudioSamples() {
		if err := w.rewriteHeader(clip); err != nil {
			return fmt.Errorf("declare the audio of the MP4 file: %w", err)
		}
	}
	w.end, w.discontinuity = max(w.end, clip.GetStart()+clip.GetDuration()+w.shift), discontinuity
	fragment, err := clip.EncodeFragment(w.first, w.shift)
	if err != nil {
		return fmt.Errorf("continue the MP4 file: %w", err)
	}
	_, err = w.output.Write(fragment)
	return err
}

func (w *Writer) writeHeader(clip *remux.Clip, initSection []byte) error {
	w.first = clip.WithoutSamples()
	if file, isFile := w.output.(*os.File); isFile && !clip.HasAudioSamples() {
		// A pipe fails the first call, and a file in append mode the second.
		offset, seekErr := file.Seek(0, io.SeekCurrent)
		if _, writeErr := file.WriteAt(nil, offset); seekErr == nil && writeErr == nil {
			initSection = remux.AppendPadding(slices.Clone(initSection), media.ContainerFMP4, audioReserveLength)
			w.openHeader = &openHeader{initSection, io.NewOffsetWriter(file, offset)}
		}
	}
	_, err := w.output.Write(initSection)
	return err
}

func (w *Writer) rewriteHeader(clip *remux.Clip) error {
	header, length := w.openHeader, len(w.openHeader.initSection)
	initSection, first, err := clip.ReplaceAudioTracks(header.initSection)
	if err != nil {
		return err
	}
	if initSection = remux.AppendPadding(initSection, media.ContainerFMP4, length-len(initSection)); len(initSection) != length {
		return fmt.Errorf("the initialization section must fit %d bytes, got %d", length, len(initSection))
	}
	w.first, w.openHeader = first, nil
	_, err = header.output.Write(initSection)
	return err
}
