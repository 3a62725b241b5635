package continuity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// gapFiller replaces the gaps of one part by filler.
type gapFiller struct {
	*part
	// previous is the track's last file from the encoder, or nil.
	previous *source
	// successor is nil unless the track's next segment is known.
	successor *remux.Template
	// position is that of the entry, whose timestamps are near expectedStart.
	position, expectedStart time.Duration
	getTime                 func(position time.Duration) (time.Duration, error)
	audioLayouts            remux.AudioLayouts
}

// fillGaps returns the first reason for a gap that remains, unless that is errNoSource.
func (f *gapFiller) fillGaps() (firstErr error) {
	for index := range f.files {
		next := &f.files[index]
		if len(next.body) > 0 {
			f.previous = newSource(f.part, *next, f.position, f.expectedStart)
			continue
		}
		// Silence on the frames of the following file leaves no step before it.
		original := f.previous
		if following := f.findMedia(index); following != nil {
			original = newSource(f.part, *following, f.position, f.expectedStart)
		}
		if err := f.fillGap(next, original); err != nil && !errors.Is(err, errNoSource) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("%s has a gap instead of filler: %w", f.trackID, err))
		}
	}
	return firstErr
}

func (f *gapFiller) fillGap(gap *file, original *source) error {
	if original == nil {
		return errNoSource
	}
	template, err := original.getTemplate()
	if err != nil {
		return err
	}
	if template.Container != f.container || len(f.initSection) > 0 && !bytes.Equal(template.InitSection, f.initSection) {
		return errNoSource
	}
	entryStart, err := f.getTime(f.position)
	if err != nil {
		return err
	}
	filler, err := template.WithAudioLayouts(f.audioLayouts).BuildFiller(entryStart+gap.StartOffset, entryStart+gap.getEndOffset(), f.successor)
	if err != nil {
		return err
	}
	length := len(template.InitSection) + len(filler.Body)
	for _, other := range f.files {
		length += len(other.body)
	}
	if length > media.MaxSegmentLength {
		return fmt.Errorf("segment length must be at most %d bytes, got %d", media.MaxSegmentLength, length)
	}
	*gap = file{media.File{StartOffset: filler.Start - entryStart, Duration: filler.End - filler.Start, Keys: original.Keys, IsFiller: true}, filler.Body}
	f.initSection, f.description.InitKeys, f.description.Layout, f.isChanged = template.InitSection, original.InitKeys, original.Layout, true
	return nil
}
