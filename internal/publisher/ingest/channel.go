package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// channel connects one channel's catalog and assembler to the clock, the disk and the Sink.
type channel struct {
	name     string
	options  *Options
	reporter *reporter

	// mutex is held during a Submit, which keeps the submissions in order.
	mutex     sync.Mutex
	catalog   *catalog
	assembler *assembler
	timer     *time.Timer
	// hasLostSubmission makes the next submission a discontinuity.
	hasLostSubmission bool
	isClosed          bool
}

func newChannel(name string, options *Options, reporter *reporter) *channel {
	c := &channel{
		name: name, options: options, reporter: reporter, catalog: newCatalog(),
		assembler: newAssembler(name, options.SegmentDuration, options.RenditionDeadline),
	}
	reporter.addChannel(name)
	if err := c.loadState(); err != nil {
		reporter.reportError(name, fmt.Errorf("restart the encoder, because its saved headers are unreadable: %w", err))
	}
	return c
}

func (c *channel) beginUpload(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catalog.beginUpload(path)
}

func (c *channel) abortUpload(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catalog.endUpload(path)
}

// addUpload returns an error if file is unusable by itself. Errors that show
// only once a segment meets its playlist go to the reporter.
func (c *channel) addUpload(file upload) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catalog.endUpload(file.path)
	var err error
	switch classifyFile(file.body) {
	case kindPlaylist:
		err = c.addPlaylist(file)
	case kindInitSection:
		err = c.addInitSection(file)
	case kindMPEGTS, kindFMP4:
		c.catalog.addSegment(file)
	case kindUnknown:
		err = errors.New("file must be a playlist, an MPEG-TS segment, or an fMP4 segment or initialization section")
	}
	c.submitDue(time.Now())
	return err
}

func (c *channel) addPlaylist(file upload) error {
	if len(file.body) > maxPlaylistLength {
		return fmt.Errorf("playlist length must be at most %d bytes, got %d", maxPlaylistLength, len(file.body))
	}
	file.body = bytes.TrimPrefix(file.body, byteOrderMark)
	if !isMultivariantPlaylist(file.body) {
		return c.catalog.addPlaylist(file)
	}
	declared, err := parseLadder(file)
	if err != nil || slices.Equal(declared, c.assembler.declaredLadder) {
		return err
	}
	c.assembler.declaredLadder = declared
	return c.saveState()
}

func (c *channel) addInitSection(file upload) error {
	if len(file.body) > maxInitLength {
		return fmt.Errorf("initialization section length must be at most %d bytes, got %d", maxInitLength, len(file.body))
	}
	isRepeat := bytes.Equal(c.catalog.initSections[file.path].body, file.body)
	c.catalog.addInitSection(file)
	if isRepeat {
		return nil
	}
	return c.saveState()
}

// submitDue submits what is complete or due at now, and sets the timer for the rest.
func (c *channel) submitDue(now time.Time) {
	if c.isClosed {
		return
	}
	segments, dropped := c.catalog.takeSegments(now)
	for _, segment := range segments {
		c.assembler.addSegment(now, segment)
	}
	outputs, errs := c.assembler.takeOutputs(now)
	for _, next := range outputs {
		if err := c.submitOutput(next); err != nil {
			errs = append(errs, fmt.Errorf("segment is lost: %w", err))
		}
	}
	for _, err := range slices.Concat(dropped, errs) {
		c.reporter.reportError(c.name, err)
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	if deadline, ok := c.assembler.getDeadline(); ok {
		c.timer = time.AfterFunc(time.Until(deadline), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.submitDue(time.Now())
		})
	}
}

// submitOutput does not use the request's context: ffmpeg closes its connection without waiting for the response.
func (c *channel) submitOutput(next output) (err error) {
	switch {
	case !next.isLate:
		next.submission.Discontinuity = next.submission.Discontinuity || c.hasLostSubmission
		next.slot.index, err = c.options.Sink.Submit(context.Background(), next.submission)
		next.slot.isSpooled, c.hasLostSubmission = err == nil, err != nil
	case next.slot.isSpooled:
		err = c.options.Sink.SubmitLate(context.Background(), next.slot.index, next.submission)
	default:
		return nil
	}
	if err == nil {
		c.reporter.reportOutput(c.name, next)
	}
	return err
}

// closeChannel submits the segments that still wait for a rendition or for video.
func (c *channel) closeChannel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for deadline, ok := time.Now(), true; ok && !c.isClosed; deadline, ok = c.assembler.getDeadline() {
		c.submitDue(deadline)
	}
	c.isClosed = true
}
