package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// channel connects one channel's catalog, switcher and assembler to the clock, the disk and the Sink.
type channel struct {
	name     string
	options  *Options
	reporter *reporter
	// heldMemory accounts for the segments that wait for a playlist or a takeover.
	heldMemory *memoryAccount
	// blockedUploadCount counts the complete uploads that wait for mutex.
	blockedUploadCount atomic.Int32

	// mutex is held during a Submit, which keeps the submissions in order.
	mutex     sync.Mutex
	catalog   *catalog
	switcher  *switcher
	assembler *assembler
	timer     *time.Timer
	// backlog is nil unless the uploads of a pause are being read.
	backlog *backlog
	// lastRunTime is that of the last call of submitDue, and timerDeadline that of the next, or zero.
	lastRunTime, timerDeadline time.Time
	// endedTracks holds the tracks whose last playlist had EXT-X-ENDLIST, with its arrival time.
	endedTracks map[string]time.Time
	// waitingPaths has the file in the waiting directory for the first byte of an upload's body.
	waitingPaths map[*byte]string
	// isEnded means that the last submission was the end of a stream.
	isEnded bool
	// hasLostSubmission makes the next submission a discontinuity.
	hasLostSubmission bool
	isClosed          bool
	// hasUnsavedProgress means that the state lacks a submission.
	hasUnsavedProgress bool
	// embedsAudio and unpackers are for embedAudio.
	embedsAudio bool
	unpackers   [media.MaxRenditionCount]bundle.Unpacker
}

func newChannel(name string, options *Options, reporter *reporter, heldMemory *memoryBudget) *channel {
	c := &channel{
		name: name, options: options, reporter: reporter, heldMemory: &memoryAccount{budget: heldMemory}, catalog: newCatalog(),
		endedTracks: make(map[string]time.Time), waitingPaths: make(map[*byte]string),
	}
	c.resetPipeline()
	reporter.addChannel(name)
	if err := c.loadState(); err != nil {
		reporter.reportError(name, fmt.Errorf("the saved headers are unreadable, so the encoder must repeat them or be restarted: %w", err))
	}
	if err := c.restoreWaitingUploads(); err != nil {
		reporter.reportError(name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.submitDue(time.Now())
	return c
}

func (c *channel) resetPipeline() {
	c.assembler = newAssembler(c.name, c.catalog, c.options.SegmentDuration, c.options.RenditionDeadline)
	c.assembler.encodeCheckpoint = c.encodeCheckpoint
	c.switcher = &switcher{assembler: c.assembler, catalog: c.catalog, runs: make(map[string][]*run), passed: make(map[string]passedTrack)}
}

// recoverFromPanic keeps a defect that one encoder's media exposes from ending the other channels. This one continues with a discontinuity.
func (c *channel) recoverFromPanic() {
	if value := recover(); value != nil {
		c.options.Logger.Error("ingest panic", "channel", c.name, "stack", string(debug.Stack()))
		c.reporter.reportError(c.name, fmt.Errorf("the waiting segments are lost after an internal error: %v", value))
		lastHeader := c.assembler.lastHeader
		c.resetPipeline()
		c.assembler.lastHeader = lastHeader
	}
}

// beginUpload does not take the mutex: the bodies that had waited for a sync would be read at once, and complete in any order.
func (c *channel) beginUpload(path string) { c.catalog.beginUpload(path) }

func (c *channel) abortUpload(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catalog.endUpload(path)
}

// addUpload returns an error if file is unusable by itself. Errors that show
// only once a segment meets its playlist go to the reporter.
func (c *channel) addUpload(file upload) error {
	c.blockedUploadCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blockedUploadCount.Add(-1)
	c.catalog.endUpload(file.path)
	c.detectPause(time.Now())
	if c.backlog != nil {
		c.backlog.lastUploadTime = time.Now()
	}
	err := c.acceptUpload(file)
	c.submitDue(time.Now())
	return err
}

// acceptUpload gives file to the catalog, or to the backlog.
func (c *channel) acceptUpload(file upload) (err error) {
	switch classifyFile(file) {
	case kindPlaylist:
		err = c.addPlaylist(file)
	case kindInitSection:
		err = c.addInitSection(file)
	case kindMPEGTS, kindFMP4, kindSelfInitializing, kindPackedAudio, kindWebVTT, kindCiphertext:
		if !c.catalog.listings[file.path].isUsed || !c.backlog.deferSegment(file) {
			c.catalog.addSegment(file)
		}
	case kindSideFile:
		c.reporter.reportOmissions(c.name, []string{"files of the type " + path.Ext(file.path)})
	case kindContentKey:
		err = errors.New("file looks like a content key and is discarded: serve keys from a key server, and give its URI to the encoder")
	case kindUnknown:
		err = errors.New("file must be a playlist, an initialization section, or a segment of MPEG-TS, fMP4, packed audio or WebVTT")
	}
	for _, initSection := range c.catalog.takeEncryptedInits() {
		err = errors.Join(err, c.addInitSection(initSection))
	}
	return err
}

func (c *channel) addPlaylist(file upload) error {
	if len(file.body) > maxPlaylistLength {
		return fmt.Errorf("playlist length must be at most %d bytes, got %d", maxPlaylistLength, len(file.body))
	}
	file.body = bytes.TrimPrefix(file.body, byteOrderMark)
	if isMultivariantPlaylist(string(file.body)) {
		return c.addMultivariant(file)
	}
	parsed, err := parseMediaPlaylist(file)
	if err == nil && c.deferPlaylist(file, parsed.segments) {
		return nil
	}
	c.reporter.reportOmissions(c.name, parsed.omissions)
	// An earlier version's state does not say whether its stream has ended. One that begins has no players yet.
	if c.assembler.lastHeader == nil && len(parsed.segments) == 1 && parsed.segments[0].sequence == 0 {
		c.embedsAudio = false
	}
	c.submitAbandonedFiles(func(predicted listing) bool {
		return predicted.track == file.path && parsed.skipsSequence(predicted.sequence)
	})
	isOutdated := c.addListings(file, parsed.segments)
	c.catalog.pending = slices.DeleteFunc(c.catalog.pending, func(part upload) bool {
		return parsed.partPaths[part.path] && c.catalog.listings[part.path].clock == nil
	})
	return errors.Join(err, c.recordEndList(file, parsed, isOutdated))
}

func (c *channel) addListings(playlist upload, segments []listedSegment) (isOutdated bool) {
	for index := range segments {
		listed := &segments[index]
		listed.path, listed.initPath = localizePath(c.name, playlist.path, listed.path), localizePath(c.name, playlist.path, listed.initPath)
	}
	return c.catalog.addListings(playlist, segments)
}

func (c *channel) addMultivariant(file upload) error {
	declared, omissions := parseLadder(c.name, file)
	if c.reporter.reportOmissions(c.name, omissions); declared.isEmpty() {
		return nil
	}
	saved := c.catalog.multivariants[file.path].ladder
	c.catalog.hasUnsavedState = c.catalog.hasUnsavedState || c.catalog.multivariants[file.path].restartCount > 0 && len(c.catalog.multivariants) > 1
	// A playlist for which segments have been waiting is a repetition, from an encoder whose tracks have all begun.
	isAwaited := len(c.catalog.pending) > 0 && file.arrivalTime.Sub(c.catalog.pending[0].arrivalTime) > c.options.RenditionDeadline
	declared.mayGrow = saved.mayGrow || !declared.hasSameTracks(saved) && !isAwaited
	c.catalog.addMultivariant(file.path, declared, file.arrivalTime)
	if slices.ContainsFunc(c.catalog.multivariants[unknownPlaylistPath].ladder.Variants, func(v variant) bool { return declared.hasTrack(v.Track) }) {
		delete(c.catalog.multivariants, unknownPlaylistPath)
	}
	if declared.hasSameTracks(saved) && reflect.DeepEqual(declared.Alternates, saved.Alternates) && declared.Declarations == saved.Declarations {
		return nil
	}
	return c.saveState()
}

func (c *channel) addInitSection(file upload) error {
	if len(file.body) > maxInitLength {
		return fmt.Errorf("initialization section length must be at most %d bytes, got %d", maxInitLength, len(file.body))
	}
	isRepeat := bytes.Equal(c.catalog.initSections.getNewestBody(file.path), file.body)
	c.submitAbandonedFiles(func(predicted listing) bool { return predicted.initPath == file.path && !isRepeat })
	c.catalog.initSections.addUpload(file)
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
	defer c.recoverFromPanic()
	c.detectPause(now)
	c.assembler.embedsAudio, c.assembler.aligner.isInBacklog = c.embedsAudio, c.backlog != nil
	if c.backlog != nil && !now.Before(c.getReleaseTime()) {
		c.releaseBacklog(now)
	}
	c.passSegments(now)
	c.switchEncoder(now)
	c.switcher.updateLadder(c.assembler.aligner.getOldestAudioTrack())
	c.submitOutputs(now)
	if endTime, ok := c.getEndTime(); ok && !now.Before(endTime) {
		c.endStream(now)
	}
	// In a backlog, the last upload saves the progress of all, so that the others wait for fewer syncs.
	if c.catalog.hasUnsavedState || c.hasUnsavedProgress && c.blockedUploadCount.Load() == 0 {
		c.hasUnsavedProgress = false
		if err := c.saveState(); err != nil {
			c.reporter.reportError(c.name, err)
		}
	}
	if err := c.storeWaitingUploads(); err != nil {
		c.reporter.reportError(c.name, fmt.Errorf("a crash would lose a waiting segment: %w", err))
	}
	c.reporter.reportEncoders(c.name, c.switcher.hasStandby(), c.switcher.takeoverCount)
	if c.timer != nil {
		c.timer.Stop()
	}
	if deadline, ok := c.getDeadline(now); ok {
		c.timerDeadline = deadline
		c.timer = time.AfterFunc(time.Until(deadline), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.submitDue(time.Now())
		})
	}
}

// passSegments gives the switcher the segments that the catalog has matched with their playlists.
func (c *channel) passSegments(now time.Time) {
	segments, dropped := c.catalog.takeSegments(now, c.heldMemory.getLimit())
	for _, err := range dropped {
		c.reporter.reportError(c.name, err)
	}
	for _, segment := range segments {
		c.switcher.addSegment(now, segment)
	}
}

// detectPause tells the switcher of a time in which no upload was read, which says nothing about any one encoder.
func (c *channel) detectPause(now time.Time) {
	isTimerLate := !c.timerDeadline.IsZero() && now.Sub(c.timerDeadline) > maxUploadSkew
	if isTimerLate || c.switcher.hasStandby() && now.Sub(c.lastRunTime) > getMaxDuration(c.assembler.aligner.targetDuration) {
		c.switcher.recordResume(now)
		c.beginBacklog(now)
		c.catalog.recordPause(c.lastRunTime, now)
	}
	c.lastRunTime, c.timerDeadline = now, time.Time{}
}

// getTakeoverTime extends the switcher's deadline while uploads wait for the mutex, because they can be from the encoder on air.
func (c *channel) getTakeoverTime() (time.Time, bool) {
	deadline, ok := c.switcher.getDeadline()
	if c.blockedUploadCount.Load() > 0 {
		deadline = deadline.Add(maxLateness)
	}
	return deadline, ok
}

// switchEncoder replaces an overdue encoder. It does so early if another one has sent more than can be held, as from a file.
func (c *channel) switchEncoder(now time.Time) {
	count, length := c.switcher.countStandbySegments()
	isFull := count > maxPendingCount || c.catalog.measurePending()+length > c.heldMemory.getLimit()
	if deadline, ok := c.getTakeoverTime(); ok && (!now.Before(deadline) || isFull && !c.switcher.hasStandby()) {
		c.switcher.takeOver(now)
	} else if isFull {
		c.switcher.held = slices.Delete(c.switcher.held, 0, (count+1)/2)
	}
	_, length = c.switcher.countStandbySegments()
	c.heldMemory.setLength(c.catalog.measurePending() + c.backlog.measureLength() + length)
}

// getMediaDeadline returns when the next segment that waits is due.
func (c *channel) getMediaDeadline() (time.Time, bool) {
	deadline, ok := c.assembler.getDeadline()
	if takeoverTime, isWaiting := c.getTakeoverTime(); isWaiting && (!ok || takeoverTime.Before(deadline)) {
		return takeoverTime, true
	}
	return deadline, ok
}

func (c *channel) getDeadline(now time.Time) (time.Time, bool) {
	deadline, ok := c.getMediaDeadline()
	if !ok {
		deadline, ok = c.getEndTime()
	}
	if expiry, isWaiting := c.assembler.aligner.getAudioExpiry(); isWaiting && (!ok || expiry.Before(deadline)) {
		deadline, ok = expiry, true
	}
	if c.backlog != nil && (!ok || c.getReleaseTime().Before(deadline)) {
		deadline, ok = c.getReleaseTime(), true
	}
	// detectPause needs a timer to tell an encoder's silence from a pause of this process.
	if overdueTime := c.switcher.leadTime.Add(c.switcher.getTimeout()); overdueTime.After(now) && (!ok || overdueTime.Before(deadline)) {
		deadline, ok = overdueTime, true
	}
	if readyTime, isWaiting := c.catalog.getDeadline(now); isWaiting && (!ok || readyTime.Before(deadline)) {
		return readyTime, true
	}
	return deadline, ok
}

func (c *channel) submitOutputs(now time.Time) {
	outputs, errs, omissions := c.assembler.takeOutputs(now)
	omissions = c.reporter.reportOmissions(c.name, omissions)
	for _, next := range outputs {
		next.submission.Omissions = omissions
		if c.hasUnsavedProgress = true; !next.isLate {
			c.catalog.hasUnsavedState = c.catalog.hasUnsavedState || next.submission.Discontinuity || c.isEnded
			c.isEnded = next.submission.IsEnd
		}
		if c.embedsAudio {
			if err := c.embedAudio(next); err != nil {
				errs = append(errs, err)
			}
		}
		if err := c.submitOutput(next); errors.Is(err, publisher.ErrNotSynced) {
			errs = append(errs, err)
		} else if err != nil {
			errs = append(errs, fmt.Errorf("segment is lost: %w", err))
		}
	}
	if len(outputs) > 0 && len(c.catalog.multivariants) == 0 && !c.catalog.infersLadder {
		c.catalog.infersLadder, c.catalog.hasUnsavedState = true, true
	}
	for _, err := range errs {
		c.reporter.reportError(c.name, err)
	}
}

// submitOutput does not use the request's context: ffmpeg closes its connection without waiting for the response.
func (c *channel) submitOutput(next output) (err error) {
	switch {
	case !next.isLate:
		next.submission.Discontinuity = next.submission.Discontinuity || c.hasLostSubmission
		next.slot.index, err = c.options.Sink.Submit(context.Background(), next.submission)
		next.slot.isSpooled, c.hasLostSubmission = isQueued(err), !isQueued(err)
	case next.slot.isSpooled:
		err = c.options.Sink.SubmitLate(context.Background(), next.slot.index, next.submission)
	default:
		return nil
	}
	if isQueued(err) {
		c.reporter.reportOutput(c.name, next)
	}
	return err
}

// isQueued reports whether a submission for which the Sink returned err will be uploaded.
func isQueued(err error) bool { return err == nil || errors.Is(err, publisher.ErrNotSynced) }

// isIdle reports whether the encoder has ended the stream, or has been silent for as long as viewers wait.
func (c *channel) isIdle(silence time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endListTime, isEnding := c.findEndListTime()
	isEnding = isEnding && !c.switcher.leadTime.After(endListTime.Add(reorderWindow))
	return isEnding && !c.switcher.hasStandby() || silence > 2*c.switcher.getTimeout()
}

// awaitsRendition reports whether the next entry has only some of its renditions and audio tracks.
func (c *channel) awaitsRendition() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending, tracks := c.assembler.aligner.findPendingSlot(), c.assembler.getLadder()
	lacksAudio := func(track string) bool { return !c.assembler.hasAudio(pending, track) }
	return pending != nil && (slices.ContainsFunc(tracks.Variants, func(v variant) bool { return pending.parts[v.Track].clip == nil }) ||
		slices.ContainsFunc(tracks.listAudioTracks(), lacksAudio))
}

// closeChannel submits the segments that still wait. An end that the encoder has announced
// is left to the next process, because the encoder may be restarting together with this one.
func (c *channel) closeChannel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.assembler.isRestorable = c.isRestorable
	c.flushSegments()
	c.isClosed = true
	if err := c.saveState(); err != nil {
		c.reporter.reportError(c.name, err)
	}
}

// removeChannel submits all that still waits, and deletes the channel's state.
func (c *channel) removeChannel() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushSegments()
	if endTime, ok := c.getEndTime(); ok {
		c.endStream(endTime)
	}
	c.isClosed = true
	return errors.Join(os.RemoveAll(c.getStatePath()), os.RemoveAll(c.getWaitingDirectory()))
}

func (c *channel) flushSegments() {
	if c.backlog != nil {
		c.submitDue(slices.MaxFunc([]time.Time{time.Now(), c.getReleaseTime()}, time.Time.Compare))
	}
	// A standby encoder's segments repeat those on air.
	if c.switcher.hasStandby() {
		c.switcher.held = nil
	}
	for deadline, ok := c.catalog.getFlushTime(time.Now()), true; ok && !c.isClosed; deadline, ok = c.getMediaDeadline() {
		c.submitDue(deadline)
	}
	c.heldMemory.setLength(0)
}
