package ingest

import (
	"maps"
	"slices"
	"time"
)

// A session's tracks can come from several processes with common timestamps, of which one can restart alone.

// maxRecentVersionCount covers the two segment durations in which a restarted process is recognized.
const maxRecentVersionCount = 4

// recentVersion is a playlist version with its newest segment, which is nil until it has arrived.
type recentVersion struct {
	*playlistVersion
	file *upload
}

// moveRestartedTracks gives each track that continues one of an earlier session to that session, with its recent segments.
// The first upload of a restarted process can look like a standby's, so it opens a session.
func (c *channel) moveRestartedTracks(now time.Time) {
	for index, current := range slices.Clone(c.sessions) {
		for _, track := range slices.Sorted(maps.Keys(current.tracks)) {
			position := current.tracks[track]
			position.recentVersions = slices.DeleteFunc(position.recentVersions, func(recent recentVersion) bool {
				return index == 0 || now.Sub(recent.arrivalTime) > maxLateness
			})
			for _, owner := range c.sessions[:slices.Index(c.sessions, current)] {
				if versions := c.listContinuingVersions(now, owner, current, track); len(versions) > 0 {
					c.moveTrack(owner, current, versions)
					break
				}
			}
		}
	}
}

// listContinuingVersions returns the versions of track in current that continue owner, if the track has stopped there while others continue.
func (c *channel) listContinuingVersions(now time.Time, owner, current *encoderSession, track string) []recentVersion {
	stopped, position := owner.tracks[track], current.tracks[track]
	if owner.id != current.id || stopped == nil || len(position.recentVersions) == 0 || now.Sub(owner.updateTime) > owner.getTimeout() {
		return nil
	}
	duration := position.recentVersions[0].getNewest().duration
	stopTime, silence, pending := stopped.Time.Add(duration/2), now.Sub(stopped.Time), owner.assembler.aligner.findPendingSlot()
	hasTimedOut := silence > owner.getTimeout()
	missesFirstDeadline := !hasTimedOut && silence > duration && pending != nil && !now.Before(owner.assembler.getSlotDeadline(pending))
	// A session that also has a continuing track is a standby.
	continuing := owner.listTracksAfter(stopTime)
	if !hasTimedOut && !missesFirstDeadline || len(continuing) == 0 || slices.ContainsFunc(continuing, func(other string) bool { return current.tracks[other] != nil }) {
		return nil
	}
	// hasAllTracks means that a standby would have sent its other tracks by now.
	hasAllTracks := owner.updateTime.Sub(position.FirstTime) > owner.getTimeout()/2
	hasOnlyText := !slices.ContainsFunc(slices.Collect(maps.Keys(current.tracks)), func(other string) bool { return owner.assembler.textQueues[other] == nil })
	for index, recent := range position.recentVersions {
		// A subtitle file can lack timestamps, and AES-128 hides them, so only its arrival shows whether it continues the track.
		isSameSender := !stopped.hasOtherSender(recent.upload)
		if (hasOnlyText || recent.getNewest().isOpaque) && (hasAllTracks || isSameSender && missesFirstDeadline) && recent.arrivalTime.After(stopTime) ||
			(hasAllTracks || isSameSender) && c.continuesTimeline(now, owner, recent) {
			return position.recentVersions[index:]
		}
	}
	return nil
}

func (c *channel) moveTrack(owner, current *encoderSession, versions []recentVersion) {
	track := versions[0].path
	owner.forgetTrack(track)
	for _, recent := range versions {
		if owner.addPlaylist(recent.playlistVersion); recent.file != nil {
			if owner.assembler.textQueues[track] != nil {
				// A textQueue matches uploads with slots by their arrival.
				recent.file.firstArrivalTime = recent.file.arrivalTime
			}
			owner.addSegment(*recent.file)
			current.history = slices.DeleteFunc(current.history, func(file upload) bool { return file.path == recent.file.path })
		}
	}
	if versions[0].getNewest().isOpaque {
		owner.catalog.joinClock(track)
	}
	delete(current.tracks, track)
	c.hasUnsavedState = true
	switch {
	case len(current.tracks) > 0:
	case current.hasOnlyPlaylists():
		// owner has all its segments.
		c.sessions = slices.DeleteFunc(c.sessions, func(other *encoderSession) bool { return other == current })
	default:
		c.removeSession(current)
	}
}

// listTracksAfter returns the tracks whose newest playlist has arrived after arrivalTime.
func (s *encoderSession) listTracksAfter(arrivalTime time.Time) (tracks []string) {
	for track, position := range s.tracks {
		if position.Time.After(arrivalTime) {
			tracks = append(tracks, track)
		}
	}
	return tracks
}

// continuesTimeline reports whether the file of recent is clear audio or video that begins near where the entries of s ended at its arrival.
func (c *channel) continuesTimeline(now time.Time, s *encoderSession, recent recentVersion) bool {
	end := s.assembler.aligner.getEnd()
	clip := c.probeSegment(s, recent.getNewest(), recent.file, end)
	return clip != nil && clip.GetStart()-end <= s.getTimeout() && end-clip.GetStart() <= s.getTimeout()+now.Sub(recent.arrivalTime) &&
		clip.GetStart() > s.sequencer.passed[recent.path].end-minAudioSpan
}

// forgetTrack lets another process continue track with its own numbers and initialization section.
func (s *encoderSession) forgetTrack(track string) {
	maps.DeleteFunc(s.catalog.listings, func(path string, listed listing) bool {
		isRemoved := listed.track == track && !slices.ContainsFunc(s.catalog.pending, func(file upload) bool { return file.path == path })
		if section := s.catalog.initSections[listed.initPath]; isRemoved && section != nil {
			section.isOutdated = true
		}
		return isRemoved
	})
	delete(s.tracks, track)
	delete(s.catalog.clocks, track)
	delete(s.catalog.savedProgress, track)
	delete(s.sequencer.passed, track)
}
