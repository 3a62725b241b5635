package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxSessionCount bounds the sessions of one channel. One that has stopped yields to a new one.
const maxSessionCount = 8

var (
	errAmbiguousEncoder = errors.New("two encoders send equal paths, numbers and timestamps, so the later one is refused: give each its own directory @ID, as in /ingest/CHANNEL/@backup/master.m3u8")
	errTooManySessions  = fmt.Errorf("a channel must have at most %d running encoders", maxSessionCount)
)

// isConflict reports whether err has refused an encoder a session.
func isConflict(err error) bool {
	return errors.Is(err, errAmbiguousEncoder) || errors.Is(err, errTooManySessions)
}

// routePlaylist gives version and its newest segment to the session that it continues or joins, or else to a new one.
func (c *channel) routePlaylist(version *playlistVersion) error {
	c.assignPredicted(version.arrivalTime, func(_ upload, predicted listing) bool {
		return predicted.track == version.path && version.skipsSequence(predicted.sequence)
	})
	fileIndex := c.findNewestFile(version)
	var file *upload
	if fileIndex >= 0 {
		file = new(c.unlisted[fileIndex])
	}
	target := c.findSession(version, file)
	isNew := target == nil
	if isNew {
		var err error
		if target, err = c.openSession(version, file); err != nil {
			return err
		}
	}
	target.addPlaylist(version)
	c.assignMultivariants(target)
	if file != nil && target.catalog.lacksFile(*file) {
		c.unlisted = slices.Delete(c.unlisted, fileIndex, fileIndex+1)
		target.addSegment(*file)
	}
	if isNew {
		// Encoders that start together have had one session until this playlist.
		c.regroupSessions(version.path, func(s *encoderSession) bool {
			position := s.tracks[version.path]
			if s.id != version.id || position == nil {
				return false
			}
			// One that has been silent since a burst or its end has only its own uploads.
			hasStopped := version.arrivalTime.Sub(s.updateTime) > reorderWindow && (position.IsEnded || !s.assembler.burstTime.IsZero())
			return !hasStopped && (position.Sequence == position.FirstSequence || !s.catalog.hasFirstVersion(version.path))
		}, 2)
	}
	return nil
}

// findNewestFile returns the index in c.unlisted of the newest segment of version, or -1.
// Two encoders send their playlists in the order of their segments.
func (c *channel) findNewestFile(version *playlistVersion) int {
	key, best := fileKey{version.id, version.getNewest().path}, -1
	for index, file := range c.unlisted {
		if file.getKey() == key && (best < 0 || cmp.Or(preferTrue(file.sender == version.sender, c.unlisted[best].sender == version.sender),
			cmp.Compare(reorderWindow, file.arrivalTime.Sub(c.unlisted[best].arrivalTime))) < 0) {
			best = index
		}
	}
	return best
}

// findSession returns the session of version, or nil. file is its newest segment, or nil.
func (c *channel) findSession(version *playlistVersion, file *upload) *encoderSession {
	candidates := slices.DeleteFunc(slices.Clone(c.sessions), func(s *encoderSession) bool {
		if s.id != version.id || s.tracks[version.path] == nil {
			return s.id != version.id || !c.canJoin(s, version, file)
		}
		return !s.canContinue(version, c.unlisted) || c.hasForeignTimestamps(s, version.path, version.getNewest(), file) || c.hasLeftSession(s, version)
	})
	// A delayed playlist can have opened a later session. That takes no track from its encoder's own.
	if index := slices.IndexFunc(candidates, func(s *encoderSession) bool { return s.tracks[version.path] != nil }); index >= 0 {
		if owner := candidates[index]; !owner.tracks[version.path].hasOtherSender(version.upload) {
			candidates = slices.DeleteFunc(candidates, func(s *encoderSession) bool {
				return s.openTime.After(owner.openTime) && (!s.sharesTrack(owner) || s.hasOnlyPlaylists() && owner.tracks[version.path].measureStep(version) >= 0 && len(version.segments) > 1)
			})
		}
	}
	if len(candidates) < 2 {
		return cmp.Or(candidates...)
	}
	var matches []sessionMatch
	for _, s := range candidates {
		var step int64
		listed := *version.getNewest()
		if position := s.tracks[version.path]; position != nil {
			step = position.measureStep(version)
			listed.sequence = position.Sequence + uint64(step)
		}
		matches = append(matches, c.matchSession(s, version.path, &listed, step, version.upload, file))
	}
	// A version that only adds EXT-X-ENDLIST would also advance the shorter session that its encoder had before a restart.
	if index := slices.IndexFunc(matches, func(m sessionMatch) bool { return !m.isSuperseded }); version.isEnded && file == nil && index >= 0 {
		if current := matches[index]; current.step == 0 && !current.isNewTrack && !current.hasOtherSender &&
			!slices.ContainsFunc(matches[index+1:], func(m sessionMatch) bool { return !m.isSuperseded }) {
			return current.session
		}
	}
	slices.SortStableFunc(matches, compareMatches)
	best, second := matches[0].session, matches[1].session
	if matches[0].isAmbiguous(matches[1]) && file != nil && best.assembler.getLadder().hasVariant(version.path) {
		// The sessions would exchange segments. The older one now gets the first copy of each, and openSession refuses the other.
		if slices.Index(c.sessions, best) > slices.Index(c.sessions, second) {
			best, second = second, best
		}
		c.removeSession(second)
		c.recordConflict(best, version.arrivalTime)
	}
	return best
}

// canJoin reports whether version can be a further track of s.
func (c *channel) canJoin(s *encoderSession, version *playlistVersion, file *upload) bool {
	isFirstVersion := len(version.segments) == 1 && version.segments[0].sequence == 0
	switch {
	case len(s.tracks) == 0:
		// The state of an early release has no tracks.
		return !isFirstVersion && !s.isEnded
	case version.arrivalTime.Sub(s.getLastUploadTime()) > pendingTimeout && (isFirstVersion || len(s.catalog.clocks) > 0), s.isEnded:
		return false
	case isFirstVersion && !s.isProvisional && len(s.catalog.clocks) > 0 && version.getNewest().duration > 0 && version.getOriginTime().After(s.getLastUploadTime()):
		// The segment has begun after the last upload. If the encoder has only stalled, reuniteSessions joins its tracks.
		return false
	case s.id != "":
		return true
	case s.hasMultivariant() || c.headers.mentionsTracks("", version.path):
		return c.sharesMultivariant(s, version.path)
	case s.assembler.activeLadder.isEmpty() && len(s.catalog.savedProgress) == 0:
		return true
	}
	// Without a multivariant playlist, an encoder's renditions are those of its first entry.
	clip := c.probeSegment(s, version.getNewest(), file, 0)
	return clip != nil && !clip.HasVideo() || clip == nil && !version.getNewest().isOpaque
}

func (c *channel) sharesMultivariant(s *encoderSession, track string) bool {
	return s.catalog.findLadder(s.getMainTrack()).mentionsTrack(track) || c.headers.mentionsTracks(s.id, track, s.getMainTrack())
}

// hasLeftSession reports whether a multivariant playlist gives a track of s to another encoder.
func (c *channel) hasLeftSession(s *encoderSession, version *playlistVersion) bool {
	return s.id == "" && c.headers.mentionsTracks("", version.path) && !c.sharesMultivariant(s, version.path)
}

func (s *encoderSession) sharesTrack(other *encoderSession) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.tracks)), func(track string) bool { return other.tracks[track] != nil })
}

func (s *encoderSession) hasOnlyPlaylists() bool {
	return s.isProvisional && !slices.ContainsFunc(s.history, func(file upload) bool { return classifyFile(file) != kindPlaylist })
}

// reuniteSessions dissolves each session beside which an earlier one runs with only the other tracks of the same encoder.
// All its tracks move at once, with the uploads that it has not submitted.
func (c *channel) reuniteSessions(now time.Time) {
	for _, s := range slices.Clone(c.sessions) {
		index := slices.Index(c.sessions, s)
		if index < 0 || len(s.tracks) == 0 || !slices.ContainsFunc(c.sessions[:index], func(earlier *encoderSession) bool {
			return earlier.id == s.id && len(earlier.tracks) > 0 && !s.sharesTrack(earlier) && earlier.updateTime.After(s.openTime) && earlier.isRunning(now) &&
				(s.id != "" || c.sharesMultivariant(earlier, s.firstTrack))
		}) {
			continue
		}
		if s.isProvisional {
			c.regroupSessions("", func(other *encoderSession) bool { return other == s }, 1)
		} else {
			c.removeSession(s)
		}
	}
}

// hasDeclaredPeer reports whether s has no multivariant playlist, and runs beside a session that has one.
// Its tracks can then be further ones of that encoder, or of a backup whose own playlist follows.
func (c *channel) hasDeclaredPeer(s *encoderSession) bool {
	return s.id == "" && !s.hasMultivariant() && s.assembler.activeLadder.isEmpty() && slices.ContainsFunc(c.sessions, func(other *encoderSession) bool {
		return other.id == "" && other.hasMultivariant() &&
			(s.updateTime.Sub(other.getLastUploadTime()) <= other.getTimeout() || len(s.assembler.aligner.audioQueue) > 0 && !other.updateTime.Before(s.openTime))
	})
}

// hasUndeclaredTrack reports whether s has had no entry, and its encoder may have begun a track that its multivariant playlist lacks.
func (c *channel) hasUndeclaredTrack(s *encoderSession) bool {
	declared := s.catalog.findLadder(s.getMainTrack())
	return s.isProvisional && slices.ContainsFunc(c.sessions[slices.Index(c.sessions, s):], func(other *encoderSession) bool {
		return (other == s || other.id == s.id && !other.hasMultivariant()) &&
			slices.ContainsFunc(slices.Collect(maps.Keys(other.tracks)), func(track string) bool { return !declared.mentionsTrack(track) })
	})
}

// openSession returns a new session for version, unless that cannot be told from a running one or exceeds the limit.
func (c *channel) openSession(version *playlistVersion, file *upload) (*encoderSession, error) {
	var oldest *encoderSession
	for _, s := range c.sessions {
		position, isRunning := s.tracks[version.path], s.isRunning(version.arrivalTime)
		if s.id == version.id && position != nil && isRunning && !position.IsEnded && position.measureStep(version) == 0 && position.Sequence != position.FirstSequence &&
			position.Sender == version.sender && c.measureTimestampError(s, version.path, version.getNewest(), file) <= audioEndTolerance {
			c.recordConflict(s, version.arrivalTime)
			return nil, errAmbiguousEncoder
		}
		if !isRunning && (oldest == nil || s.getLastUploadTime().Before(oldest.getLastUploadTime())) {
			oldest = s
		}
	}
	if len(c.sessions) >= maxSessionCount {
		if oldest == nil {
			return nil, errTooManySessions
		}
		c.removeSession(oldest)
	}
	opened := c.addSession(drawSessionNumber(), version.id)
	if previous := c.findLastAssembler(); previous != nil && previous.aligner.findPendingSlot() == nil {
		opened.assembler.previousTrackCount = len(previous.lastHeader.Segments)
	}
	opened.isProvisional, opened.openTime, c.hasUnsavedState = true, version.arrivalTime, true
	opened.embedsAudio = !c.isEnded && slices.ContainsFunc(c.sessions, func(s *encoderSession) bool { return s.embedsAudio && s.assembler.lastHeader != nil })
	return opened, nil
}

// regroupSessions assigns the uploads of the selected provisional sessions again, if there are at least minCount.
// Those of firstTrack go first, so that each other track can choose between their sessions.
func (c *channel) regroupSessions(firstTrack string, isSelected func(*encoderSession) bool, minCount int) {
	var playlists, segments []upload
	remaining := slices.DeleteFunc(slices.Clone(c.sessions), func(s *encoderSession) bool {
		if !s.isProvisional || !isSelected(s) {
			return false
		}
		for _, file := range s.history {
			if classifyFile(file) == kindPlaylist {
				playlists = append(playlists, file)
			} else {
				segments = append(segments, file)
			}
		}
		return true
	})
	if c.isRegrouping || len(c.sessions)-len(remaining) < minCount {
		return
	}
	c.sessions, c.unlisted, c.isRegrouping = remaining, append(segments, c.unlisted...), true
	defer func() { c.isRegrouping = false }()
	slices.SortStableFunc(c.unlisted, func(a, b upload) int { return a.arrivalTime.Compare(b.arrivalTime) })
	slices.SortStableFunc(playlists, func(a, b upload) int {
		return cmp.Or(preferTrue(a.path == firstTrack, b.path == firstTrack), a.arrivalTime.Compare(b.arrivalTime))
	})
	for _, playlist := range playlists {
		if err := c.addPlaylist(playlist); err != nil {
			c.reporter.reportError(c.name, fmt.Errorf("%s: %w", playlist.formatPath(), err))
		}
		// The next track needs the timestamps of this one.
		c.passSegments(time.Now())
	}
}
