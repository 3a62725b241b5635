package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// encoderSession assembles the uploads of one encoder process, and submits the result. The channel's mutex guards it.
type encoderSession struct {
	// number is publisher.Submission.Session. It is 0 for the state of a release without sessions.
	number uint64
	// id is the @ID of its uploads, or "".
	id        string
	options   *Options
	reporter  *reporter
	catalog   *catalog
	sequencer *sequencer
	assembler *assembler
	// tracks has an element for each media playlist, of which firstTrack has opened the session.
	tracks     map[string]*trackPosition
	firstTrack string
	// originTime is when the process began by its first playlist, and updateTime the arrival of its newest.
	originTime, updateTime time.Time
	// openTime is the arrival of its first playlist, or zero if it is restored.
	openTime time.Time
	// isProvisional holds until the first submission. history then has all uploads, for channel.regroupSessions.
	isProvisional bool
	history       []upload
	// firstEntryTime is that of its first submission in this process.
	firstEntryTime time.Time
	// initConflictTime is zero, or that of the last conflict with an encoder that has other initialization sections.
	initConflictTime time.Time
	// endListTime is when a rendition's playlist last had EXT-X-ENDLIST. It is zero once the end is submitted or cancelled.
	endListTime time.Time
	// isEnded means that the last submission was the end. isFlushed means that submitRemainders has run since the last video.
	isEnded, isFlushed bool
	// hasLostSubmission makes the next submission a discontinuity.
	hasLostSubmission bool
	// hasUnsavedProgress means that the state lacks a submission.
	hasUnsavedProgress bool
	// embedsAudio and unpackers are for embedAudio.
	embedsAudio bool
	unpackers   [media.MaxRenditionCount]bundle.Unpacker
}

func drawSessionNumber() uint64 { return max(1, rand.Uint64()) }

// addSession appends a session without tracks.
func (c *channel) addSession(number uint64, id string) *encoderSession {
	s := &encoderSession{number: number, id: id, options: c.options, reporter: c.reporter, catalog: newCatalog(), tracks: make(map[string]*trackPosition)}
	s.catalog.isUploading = func(path string) bool {
		_, ok := c.uploadingPaths.Load(fileKey{id, path})
		return ok
	}
	s.catalog.stateRevision = c.stateRevision
	s.resetPipeline(c.name)
	c.sessions = append(c.sessions, s)
	return s
}

func (s *encoderSession) resetPipeline(channel string) {
	s.assembler = newAssembler(channel, s.catalog, s.options.SegmentDuration, s.options.RenditionDeadline)
	s.assembler.encodeCheckpoint = s.encodeCheckpoint
	s.sequencer = &sequencer{assembler: s.assembler, catalog: s.catalog, passed: make(map[string]passedTrack)}
}

// getMainTrack returns the track whose multivariant playlists are the session's.
func (s *encoderSession) getMainTrack() string {
	if tracks := s.assembler.activeLadder; !tracks.isEmpty() {
		return tracks.Variants[0].Track
	}
	return s.firstTrack
}

func (s *encoderSession) hasMultivariant() bool {
	return s.catalog.findMultivariant(s.getMainTrack()) != ""
}

// getName returns what identifies the session to an operator.
func (s *encoderSession) getName() string {
	track := s.getMainTrack()
	return path.Join(s.id, cmp.Or(s.catalog.findMultivariant(track), track))
}

// getTimeout returns the silence after which an encoder has failed. Viewers have twice that in their buffers.
func (s *encoderSession) getTimeout() time.Duration {
	return s.assembler.aligner.targetDuration * 3 / 2
}

// isRunning reports whether the encoder has neither announced its end nor failed at now.
func (s *encoderSession) isRunning(now time.Time) bool {
	return !s.isEnded && (s.endListTime.IsZero() || s.sequencer.leadTime.Sub(s.endListTime) > reorderWindow) && now.Sub(s.getLastUploadTime()) <= s.getTimeout()
}

func (s *encoderSession) getLastUploadTime() time.Time {
	return selectLatest(s.updateTime, s.assembler.arrivalTime)
}

func (s *encoderSession) recordHistory(file upload) {
	if s.isProvisional = s.isProvisional && len(s.history) < maxPendingCount; s.isProvisional {
		s.history = append(s.history, file)
	} else {
		s.history = nil
	}
}

func (s *encoderSession) addSegment(file upload) {
	s.recordHistory(file)
	s.catalog.pending = append(s.catalog.pending, file)
	if position := s.tracks[s.catalog.listings[file.path].track]; position != nil {
		lacksFile := func(recent recentVersion) bool { return recent.file == nil && recent.getNewest().path == file.path }
		if index := slices.IndexFunc(position.recentVersions, lacksFile); index >= 0 {
			position.recentVersions[index].file = &file
		}
	}
}

func (s *encoderSession) addPlaylist(version *playlistVersion) {
	s.recordHistory(version.upload)
	s.recordPosition(version)
	s.recordEndList(version, s.catalog.addListings(version.upload, version.segments))
}

// passSegments gives the sequencer the segments that are ready. Those that still wait have at most maxLength bytes.
func (s *encoderSession) passSegments(now time.Time, maxLength int) {
	s.assembler.embedsAudio, s.assembler.aligner.isInBacklog = s.embedsAudio, now.Sub(s.catalog.lastPause.endTime) <= backlogTimeout
	// One segment can make an earlier upload ready.
	for isReady := true; isReady; {
		segments, dropped := s.catalog.takeSegments(now, maxLength)
		s.assembler.errs, isReady = append(s.assembler.errs, dropped...), len(segments) > 0
		for _, segment := range segments {
			s.sequencer.addSegment(now, segment)
			s.isFlushed = false
		}
	}
	s.sequencer.updateLadder(s.assembler.aligner.getOldestAudioTrack())
}

// submitOutputs submits what is complete or due at now. prepareEntry runs before each new entry.
func (s *encoderSession) submitOutputs(now time.Time, prepareEntry func(*publisher.Submission)) {
	outputs, errs, omissions := s.assembler.takeOutputs(now)
	omissions = s.reporter.reportOmissions(s.assembler.channel, omissions)
	for _, next := range outputs {
		submission := next.submission
		submission.Session, submission.SessionName, submission.Omissions = s.number, s.getName(), omissions
		submission.HasSharedTimestamps = s.options.HasSharedTimestamps
		if !next.isLate {
			// A flush passes a time in the future.
			submission.HoldDuration = max(0, submission.HoldDuration-max(0, time.Until(now)))
			prepareEntry(submission)
			if arrivalTime := next.slot.arrivalTime; !arrivalTime.IsZero() {
				submission.AssemblyDelay = max(0, time.Since(arrivalTime)-submission.HoldDuration)
			}
			submission.AudioLag = s.sequencer.measureAudioLag(next.slot)
			submission.HasEndList, submission.HasStoppedTrack = !s.endListTime.IsZero(), s.hasStoppedTrack(submission)
			s.catalog.hasUnsavedState = s.catalog.hasUnsavedState || submission.Discontinuity || s.isEnded
			s.isEnded, s.isProvisional, s.history, s.firstEntryTime = submission.IsEnd, false, nil, cmp.Or(s.firstEntryTime, now)
		}
		if s.hasUnsavedProgress = true; s.embedsAudio {
			if err := s.embedAudio(next); err != nil {
				errs = append(errs, err)
			}
		}
		if err := s.submitOutput(next); errors.Is(err, publisher.ErrNotSynced) {
			errs = append(errs, err)
		} else if err != nil {
			errs = append(errs, fmt.Errorf("segment is lost: %w", err))
		}
	}
	if len(outputs) > 0 && len(s.catalog.multivariants) == 0 && !s.catalog.infersLadder {
		s.catalog.infersLadder, s.catalog.hasUnsavedState = true, true
	}
	for _, err := range errs {
		s.reporter.reportError(s.assembler.channel, err)
	}
}

// hasStoppedTrack reports whether entry lacks a rendition or audio track that has been silent while others continued.
// One that is only late, or has lost a file, is no reason for a takeover.
func (s *encoderSession) hasStoppedTrack(entry *publisher.Submission) bool {
	isStopped := func(track string, segmentIndex int) bool {
		if segmentIndex >= len(entry.Segments) || entry.Segments[segmentIndex] != nil {
			return false
		}
		last, position := s.sequencer.passed[track], cmp.Or(s.tracks[track], &trackPosition{Time: s.openTime})
		timeout := max(s.getTimeout(), last.duration*3/2)
		return s.updateTime.Sub(position.Time) > timeout || s.updateTime.Sub(cmp.Or(last.arrivalTime, s.firstEntryTime, s.updateTime)) > max(timeout, maxLateness)
	}
	tracks := s.assembler.activeLadder
	for index, listed := range tracks.Variants {
		if isStopped(listed.Track, index) {
			return true
		}
	}
	for index, listed := range tracks.Alternates {
		if listed.Kind == media.TrackAudio && !listed.IsEmbedded && isStopped(listed.Path, len(tracks.Variants)+index) {
			return true
		}
	}
	return false
}

// submitOutput does not use the request's context: ffmpeg closes its connection without waiting for the response.
func (s *encoderSession) submitOutput(next output) (err error) {
	switch {
	case !next.isLate:
		next.submission.Discontinuity = next.submission.Discontinuity || s.hasLostSubmission
		next.slot.index, err = s.options.Sink.Submit(context.Background(), next.submission)
		next.slot.isSpooled, s.hasLostSubmission = isQueued(err), !isQueued(err)
	case next.slot.isSpooled:
		err = s.options.Sink.SubmitLate(context.Background(), next.slot.index, next.submission)
	default:
		return nil
	}
	if isQueued(err) {
		s.reporter.reportOutput(s.assembler.channel, next)
	}
	return err
}

// isQueued reports whether a submission for which the Sink returned err will be uploaded.
func isQueued(err error) bool { return err == nil || errors.Is(err, publisher.ErrNotSynced) }

// submitRemainders submits the audio and cues that wait for a next entry, which a stopped encoder will not send.
func (s *encoderSession) submitRemainders(now time.Time) {
	if s.isFlushed = s.assembler.aligner.findPendingSlot() == nil; s.isFlushed {
		s.assembler.submitFinalRemainders(now)
		s.submitOutputs(now, func(*publisher.Submission) {})
	}
}

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
