package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

// channel assigns each upload of one channel to the session of its encoder process, and connects the sessions to the clock and the disk.
// It does not choose between them: the origin does. See journal/encoder-sessions.md.
type channel struct {
	name     string
	options  *Options
	reporter *reporter
	// heldMemory accounts for the segments that wait for another upload.
	heldMemory *memoryAccount
	// blockedUploadCount counts the complete uploads that wait for their turn.
	blockedUploadCount atomic.Int32
	// uploadingPaths has the fileKey of each upload in progress.
	uploadingPaths sync.Map
	cmaf           cmafTable

	// mutex is held during a Submit, which keeps the submissions in order.
	mutex sync.Mutex
	// sessions is in order of creation.
	sessions []*encoderSession
	// isRegrouping is set during regroupSessions.
	isRegrouping bool
	headers      headerStore
	dash         dashTable
	// unlisted holds the segments that no session has taken yet, in order of arrival.
	unlisted []upload
	// receipts holds the open ones.
	receipts []*receipt
	// earlyVersions holds the playlists for which isEarlyVersion is true, until the backlog ends.
	earlyVersions []*playlistVersion
	timer         *time.Timer
	// lastRunTime is that of the last call of submitDue, and timerDeadline that of the next, or zero.
	lastRunTime, timerDeadline time.Time
	lastPause                  pause
	// openTime is when this process has opened the channel, and lastEntryTime when it last submitted an entry.
	openTime, lastEntryTime time.Time
	// waitingPaths has the file in the waiting directory for the first byte of an upload's body.
	waitingPaths map[*byte]string
	// endRequest is nil unless an operator has requested the end of the stream.
	endRequest *endRequest
	// primary is the session that is probably on air, or nil.
	primary *encoderSession
	// isEnded means that no entry has followed the end of a stream.
	isEnded, isClosed bool
	// stateRevision is that of the state file. hasUnsavedState is as in catalog.
	stateRevision   uint64
	hasUnsavedState bool
}

func newChannel(name string, options *Options, reporter *reporter, heldMemory *memoryBudget) *channel {
	c := &channel{name: name, options: options, reporter: reporter, heldMemory: &memoryAccount{budget: heldMemory}, openTime: time.Now(), waitingPaths: make(map[*byte]string)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reporter.addChannel(name)
	if err := c.loadState(); err != nil {
		reporter.reportError(name, fmt.Errorf("the saved headers are unreadable, so the encoder must repeat them or be restarted: %w", err))
	}
	if err := errors.Join(c.restoreCMAFTracks(), c.restoreMPDs(), c.restoreWaitingUploads()); err != nil {
		reporter.reportError(name, err)
	}
	c.submitDue(time.Now())
	return c
}

// recoverFromPanic keeps a defect that one encoder's media exposes from ending the other channels. This one continues with a discontinuity.
func (c *channel) recoverFromPanic() {
	if value := recover(); value != nil {
		c.options.Logger.Error("ingest panic", "channel", c.name, "stack", string(debug.Stack()))
		c.unlisted = nil
		for _, s := range c.sessions {
			lastHeader := s.assembler.lastHeader
			s.resetPipeline(c.name)
			s.assembler.lastHeader = lastHeader
		}
		c.auditReceipts()
		c.reporter.reportError(c.name, fmt.Errorf("the waiting segments are unplaced after an internal error: %v", value))
	}
}

// beginUpload holds back the segments of a restarted encoder until its new initialization section is complete.
// It does not take the mutex: the bodies that had waited for a sync would be read at once, and complete in any order.
func (c *channel) beginUpload(path string) { c.uploadingPaths.Store(parseFileKey(path), true) }

func (c *channel) endUpload(path string) { c.uploadingPaths.Delete(parseFileKey(path)) }

// addUpload returns an error if file is unusable by itself. Errors that show
// only once a segment meets its playlist go to the reporter.
func (c *channel) addUpload(file upload) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endUpload(file.path)
	c.detectPause(file.arrivalTime)
	err := c.acceptUpload(file.withSessionID())
	c.submitDue(time.Now())
	return err
}

func (c *channel) acceptUpload(file upload) error {
	switch classifyFile(file) {
	case kindPlaylist:
		if !file.isTranslated {
			c.dash.recordPlaylist(file)
		}
		return c.addPlaylist(file)
	case kindMPD:
		return c.addMPD(file)
	case kindInitSection:
		return c.addInitSection(file)
	case kindMPEGTS, kindFMP4, kindSelfInitializing, kindPackedAudio, kindWebVTT, kindCiphertext:
		c.unlisted = append(c.unlisted, c.openReceipt(file))
	case kindSideFile:
		c.reporter.reportOmissions(c.name, []string{"files of the type " + path.Ext(file.path)})
	case kindContentKey:
		return errors.New("file looks like a content key and is discarded: serve keys from a key server, and give its URI to the encoder")
	case kindUnknown:
		return errors.New("file must be a playlist, an MPD, an initialization section, or a segment of MPEG-TS, fMP4, packed audio or WebVTT")
	}
	return nil
}

func (c *channel) addPlaylist(file upload) error {
	if len(file.body) > maxPlaylistLength {
		return fmt.Errorf("playlist length must be at most %d bytes, got %d", maxPlaylistLength, len(file.body))
	}
	file.body = bytes.TrimPrefix(file.body, byteOrderMark)
	if isMultivariantPlaylist(string(file.body)) {
		return c.addMultivariant(file)
	}
	version, err := parseVersion(c.name, file)
	c.reporter.reportOmissions(c.name, version.omissions)
	switch {
	case len(version.segments) > 0 && c.isEarlyVersion(version):
		c.earlyVersions = append(c.earlyVersions, version)
	case len(version.segments) > 0:
		err = c.routePlaylist(version)
	case version.isEnded:
		err = c.requestEnd(file)
	}
	c.unlisted = slices.DeleteFunc(c.unlisted, func(part upload) bool {
		isPart := part.id == file.id && version.partPaths[part.path] && version.findPath(part.path) < 0
		if isPart {
			part.receipt.markSettled()
		}
		return isPart
	})
	return err
}

// submitDue submits what is complete or due at now, and sets the timer for the rest.
func (c *channel) submitDue(now time.Time) {
	if c.isClosed {
		return
	}
	defer c.recoverFromPanic()
	c.detectPause(now)
	c.translateMPDs(now)
	c.routeEarlyVersions(!now.Before(c.lastPause.getBacklogEnd()))
	if c.reuniteSessions(now); c.hasUnsavedState {
		// The checkpoint of a submission needs its session in the state.
		c.saveChanges()
	}
	c.passSegments(now)
	for _, s := range c.sessions {
		if !now.Before(c.getResumeTime(s)) {
			s.submitOutputs(now, func(entry *publisher.Submission) { c.prepareEntry(s, entry) })
		}
	}
	c.finishSessions(now)
	c.auditReceipts()
	c.heldMemory.setLength(c.measureWaiting())
	c.saveChanges()
	if err := c.storeWaitingUploads(); err != nil {
		c.reporter.reportError(c.name, fmt.Errorf("a crash would lose a waiting segment: %w", err))
	}
	c.reportSessions(now)
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.timerDeadline = c.getDeadline(now); !c.timerDeadline.IsZero() {
		c.timer = time.AfterFunc(time.Until(c.timerDeadline), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.submitDue(time.Now())
		})
	}
}

// detectPause notices from a late timer that this process has been stopped, or blocked by its disk.
func (c *channel) detectPause(now time.Time) {
	if !c.timerDeadline.IsZero() && time.Since(c.timerDeadline) > maxUploadSkew {
		c.lastPause = pause{c.lastRunTime, time.Now()}
	}
	c.lastRunTime, c.timerDeadline = now, time.Time{}
}

// getResumeTime returns when s submits the backlog of the last pause. The origin has had no segment
// meanwhile, so it would change to a standby whose backlog preceded that of the session on air.
func (c *channel) getResumeTime(s *encoderSession) time.Time {
	if c.primary == nil || s == c.primary {
		return time.Time{}
	}
	return c.lastPause.getBacklogEnd()
}

// measureSuccessors returns the duration of the encoder processes that have followed s, one after the other, within the last pause.
// It is 0 unless s has begun in that pause too.
func (c *channel) measureSuccessors(s *encoderSession) (duration time.Duration) {
	for _, next := range c.sessions[slices.Index(c.sessions, s)+1:] {
		if clock := next.catalog.clocks[next.firstTrack]; clock != nil && c.lastPause.hasDelayed(s.openTime) && c.lastPause.hasDelayed(next.openTime) && !next.openTime.Before(s.updateTime) {
			duration, s = duration+max(0, c.lastPause.endTime.Sub(clock.originTime)), next
		}
	}
	return duration
}

// passSegments moves the files that are ready to their sessions' assemblers.
func (c *channel) passSegments(now time.Time) {
	maxLength := c.heldMemory.getLimit()
	c.assignUnlisted(now, maxLength)
	c.moveRestartedTracks(now)
	for _, s := range c.sessions {
		s.catalog.lastPause, s.catalog.hasDeclaredPeer = c.lastPause, c.hasDeclaredPeer(s)
		s.catalog.hasUndeclaredTrack = c.hasUndeclaredTrack(s)
		s.catalog.hasWaitingText = slices.ContainsFunc(c.unlisted, func(file upload) bool { return file.id == s.id && classifyFile(file) == kindWebVTT })
		if measureUploads(s.history) > maxLength/maxSessionCount {
			s.isProvisional, s.history = false, nil
		}
		if !now.After(c.lastPause.endTime.Add(backlogTimeout)) {
			s.catalog.successorDuration = c.measureSuccessors(s)
		}
		c.assignInitSections(s)
		s.passSegments(now, max(0, maxLength-c.measureWaiting()+measureUploads(s.catalog.pending)))
	}
}

// prepareEntry precedes each entry of s. Before the first, it
// submits the rest of each stopped encoder, so that the Sink gets those entries in the order of the timeline.
func (c *channel) prepareEntry(s *encoderSession, entry *publisher.Submission) {
	now := time.Now()
	if c.isEnded, c.lastEntryTime = false, now; !s.firstEntryTime.IsZero() {
		return
	}
	for _, earlier := range c.sessions[:slices.Index(c.sessions, s)] {
		lastUploadTime := earlier.getLastUploadTime()
		isRestarted := earlier.id == s.id && earlier.tracks[s.firstTrack] != nil && lastUploadTime.Before(s.openTime) && len(s.assembler.aligner.slots) > 1
		if !isRestarted && earlier.isRunning(now) && now.Sub(lastUploadTime) <= getMaxDuration(earlier.assembler.aligner.targetDuration) {
			continue
		}
		for pending := earlier.assembler.aligner.findPendingSlot(); pending != nil; pending = earlier.assembler.aligner.findPendingSlot() {
			earlier.submitOutputs(selectLatest(now, earlier.assembler.getSlotDeadline(pending)), func(last *publisher.Submission) {
				// The origin orders sessions by their times.
				last.HoldDuration = max(last.HoldDuration, now.Sub(lastUploadTime))
				c.prepareEntry(earlier, last)
			})
		}
		if earlier.submitRemainders(now); !earlier.endListTime.IsZero() && earlier.endListTime.Before(s.openTime) {
			entry.ContinuedSession = earlier.number
		}
	}
}

// measureWaiting returns the bytes of the segments that wait for another upload.
func (c *channel) measureWaiting() int {
	length := measureUploads(c.unlisted)
	for _, s := range c.sessions {
		length += measureUploads(s.catalog.pending)
	}
	return length
}

// earliestTime collects a minimum. It is zero before the first value.
type earliestTime struct{ time.Time }

func (e *earliestTime) addTime(value time.Time, ok bool) {
	if ok && (e.IsZero() || value.Before(e.Time)) {
		e.Time = value
	}
}

// getDeadline returns when submitDue must next be called, or zero.
func (c *channel) getDeadline(now time.Time) time.Time {
	var deadline, endTime earliestTime
	for _, s := range c.sessions {
		if resumeTime := c.getResumeTime(s); resumeTime.After(now) {
			deadline.addTime(resumeTime, true)
			continue
		}
		deadline.addTime(s.assembler.getDeadline())
		deadline.addTime(s.assembler.aligner.getAudioExpiry())
		deadline.addTime(s.catalog.getDeadline(now))
		endTime.addTime(s.getEndTime())
		for _, next := range []time.Time{s.getRemainderTime(), s.getLastUploadTime().Add(s.getTimeout() + time.Millisecond), s.getLastUploadTime().Add(pendingTimeout)} {
			deadline.addTime(next, next.After(now))
		}
	}
	for _, file := range c.unlisted {
		for _, timeout := range []time.Duration{maxUploadSkew, predecessorTimeout, maxLateness, pendingTimeout} {
			next := c.getWaitStart(file).Add(timeout)
			deadline.addTime(next, next.After(now))
		}
	}
	for _, push := range c.dash.pushes {
		deadline.addTime(push.decisionTime, !push.decisionTime.IsZero())
	}
	endTime.addTime(c.getRequestedEndTime())
	backlogEnd := c.lastPause.getBacklogEnd()
	deadline.addTime(backlogEnd, backlogEnd.After(now))
	deadline.addTime(selectLatest(endTime.Time, backlogEnd), !endTime.IsZero())
	return deadline.Time
}

// isIdle reports whether all encoders have ended the stream, or have been silent for as long as viewers wait.
func (c *channel) isIdle(silence time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	newest, now := c.findNewestSession(), time.Now()
	if newest == nil {
		return silence > 3*c.options.SegmentDuration
	}
	isEnding := c.endRequest != nil || !newest.endListTime.IsZero() && !slices.ContainsFunc(c.sessions, func(s *encoderSession) bool { return s.isRunning(now) })
	return isEnding || silence > 2*newest.getTimeout()
}

// findNewestSession returns the session with the last upload, or nil.
func (c *channel) findNewestSession() (newest *encoderSession) {
	for _, s := range c.sessions {
		if newest == nil || !s.getLastUploadTime().Before(newest.getLastUploadTime()) {
			newest = s
		}
	}
	return newest
}

// awaitsRendition reports whether an entry has only some of its renditions and audio tracks.
func (c *channel) awaitsRendition() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.sessions, func(s *encoderSession) bool {
		pending, tracks := s.assembler.aligner.findPendingSlot(), s.assembler.getLadder()
		lacksAudio := func(track string) bool { return !s.assembler.hasAudio(pending, track) }
		return pending != nil && (slices.ContainsFunc(tracks.Variants, func(v variant) bool { return pending.parts[v.Track].clip == nil }) ||
			slices.ContainsFunc(tracks.listAudioTracks(), lacksAudio))
	})
}

// closeChannel submits the segments that still wait. An end that the encoder has announced
// is left to the next process, because the encoder may be restarting together with this one.
func (c *channel) closeChannel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		s.assembler.isRestorable = func(file *upload) bool { return c.isRestorable(s, file) }
	}
	c.flushSessions()
	c.isClosed, c.hasUnsavedState = true, true
	c.saveChanges()
}

// removeChannel submits all that still waits, and deletes the channel's state.
func (c *channel) removeChannel() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushSessions()
	if _, ok := c.getRequestedEndTime(); ok {
		c.submitRequestedEnd(time.Now())
	}
	for len(c.sessions) > 0 {
		c.removeSession(c.sessions[0])
	}
	c.assignUnlisted(time.Now(), 0)
	c.auditReceipts()
	c.isClosed = true
	return errors.Join(os.RemoveAll(c.getStatePath()), os.RemoveAll(c.getWaitingDirectory()), os.RemoveAll(c.getFormatDirectory()))
}

func (c *channel) flushSessions() {
	c.routeEarlyVersions(true)
	for _, s := range c.sessions {
		c.flushSession(s)
	}
	c.submitDue(time.Now())
	c.heldMemory.setLength(0)
}

// flushSession submits the entries of s without waiting for their deadlines.
func (c *channel) flushSession(s *encoderSession) {
	defer c.recoverFromPanic()
	for deadline, ok := s.catalog.getFlushTime(time.Now()), true; ok && !c.isClosed; deadline, ok = s.assembler.getDeadline() {
		s.passSegments(deadline, maxHeldMemory)
		s.submitOutputs(deadline, func(entry *publisher.Submission) { c.prepareEntry(s, entry) })
	}
}

// removeSession submits all that s still holds, and forgets it.
func (c *channel) removeSession(s *encoderSession) {
	c.flushSession(s)
	if _, ok := s.getEndTime(); ok && s == c.findNewestSession() {
		c.submitEnd(time.Now(), s)
	}
	s.submitRemainders(time.Now())
	for _, file := range s.catalog.pending {
		c.reporter.reportError(c.name, s.catalog.explainDrop(file))
	}
	c.sessions, c.hasUnsavedState = slices.DeleteFunc(c.sessions, func(other *encoderSession) bool { return other == s }), true
}
