package ingest

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// getWaitStart returns the time from which the timeouts of an unlisted file count.
func (c *channel) getWaitStart(file upload) time.Time {
	return selectLatest(file.arrivalTime, c.lastPause.endTime)
}

// assignUnlisted gives each unlisted file to the session that lists it and lacks it. Those that remain have at most maxLength bytes.
func (c *channel) assignUnlisted(now time.Time, maxLength int) {
	c.assignPredicted(now, func(file upload, _ listing) bool { return now.Sub(c.getWaitStart(file)) >= maxLateness })
	var remaining []upload
	for _, file := range c.unlisted {
		if c.isEncryptedInit(file) {
			file.receipt.markSettled()
			if err := c.addInitSection(file); err != nil {
				c.reporter.reportError(c.name, &unplacedError{file, err})
			}
		} else if owner := c.findOwner(now, file); owner != nil {
			owner.addSegment(file)
		} else if now.Sub(c.getWaitStart(file)) < predecessorTimeout || !c.isRepeat(file) {
			// A repeat waits too, because another process can send the same bytes.
			remaining = append(remaining, file)
		} else {
			file.receipt.markSettled()
		}
	}
	for len(remaining) > 0 && (len(remaining) > maxPendingCount || measureUploads(remaining) > maxLength || now.Sub(c.getWaitStart(remaining[0])) >= pendingTimeout) {
		if remaining[0].receipt.markSettled(); !c.isRepeat(remaining[0]) {
			c.reporter.reportError(c.name, &unplacedError{remaining[0], errors.New("no media playlist lists the segment")})
		}
		remaining = slices.Delete(remaining, 0, 1)
	}
	c.unlisted = remaining
}

func (c *channel) isRepeat(file upload) bool {
	return slices.ContainsFunc(c.sessions, func(s *encoderSession) bool { return s.id == file.id && s.catalog.hasFile(file) })
}

// isEncryptedInit reports whether a playlist has shown that file is an initialization section.
func (c *channel) isEncryptedInit(file upload) bool {
	return slices.ContainsFunc(c.sessions, func(s *encoderSession) bool {
		for _, listed := range s.catalog.listings {
			if listed.initKeySet != nil && (fileKey{s.id, listed.initPath}) == file.getKey() {
				return true
			}
		}
		return false
	})
}

// findOwner returns the session of a file that has followed its playlist. It is nil while another process may be about to list the path.
func (c *channel) findOwner(now time.Time, file upload) *encoderSession {
	index := slices.IndexFunc(c.sessions, func(s *encoderSession) bool { return s.id == file.id && s.catalog.lacksFile(file) })
	if index < 0 {
		return nil
	}
	owner := c.sessions[index]
	listed := owner.catalog.listings[file.path]
	candidates := slices.DeleteFunc(slices.Clone(c.sessions), func(s *encoderSession) bool {
		position := s.tracks[listed.track]
		return s.id != file.id || position == nil || !s.catalog.lacksFile(file) && (position.Sequence+1 != listed.sequence || !s.isRunning(now))
	})
	if len(candidates) > 1 {
		var matches []sessionMatch
		for _, s := range candidates {
			matches = append(matches, c.matchSession(s, listed.track, &listed.listedSegment, 1, file, &file))
		}
		owner = slices.MinFunc(matches, compareMatches).session
	}
	if listed = owner.catalog.listings[file.path]; !owner.catalog.lacksFile(file) || c.hasForeignTimestamps(owner, listed.track, &listed.listedSegment, &file) {
		return nil
	}
	// The first segment of a new session can have the name of one that is still missing.
	mayBeginSession := listed.beginsPlaylist && file.arrivalTime.Sub(listed.clock.beginTime) > reorderWindow || !owner.hasSender(file)
	if mayBeginSession && now.Sub(c.getWaitStart(file)) < maxUploadSkew {
		return nil
	}
	return owner
}

// assignPredicted gives a session the files that continue its names, and for which isAbandoned reports that no playlist will follow.
func (c *channel) assignPredicted(now time.Time, isAbandoned func(file upload, predicted listing) bool) {
	c.unlisted = slices.DeleteFunc(c.unlisted, func(file upload) bool {
		arrivalTime := cmp.Or(file.firstArrivalTime, file.arrivalTime)
		if now.Sub(arrivalTime) <= reorderWindow {
			return false
		}
		var matches []sessionMatch
		for _, s := range c.sessions {
			if track := s.catalog.findPredictingTrack(file.path); s.id == file.id && track != "" {
				matches = append(matches, c.matchSession(s, track, &s.catalog.clocks[track].predicted, 1, file, &file))
			}
		}
		if len(matches) == 0 {
			return false
		}
		best := slices.MinFunc(matches, compareMatches)
		owner := best.session.catalog
		track := owner.findPredictingTrack(file.path)
		predicted := listing{listedSegment: owner.clocks[track].predicted, track: track, clock: owner.clocks[track], updateTime: now}
		if best.isSuperseded && c.isRepeat(file) || !isAbandoned(file, predicted) {
			return false
		}
		predicted.restoredTime = arrivalTime
		owner.addListing(predicted)
		best.session.addSegment(file)
		return true
	})
}
