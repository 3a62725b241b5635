package ingest

import (
	"maps"
	"slices"
	"time"
)

// A session's tracks can come from several processes with common timestamps, of which one can restart alone.

// findTrackOwner returns the session in which the track of version has stopped while others continue, if file has that session's timestamps.
// current is the result of findSession. It and file can be nil.
func (c *channel) findTrackOwner(version *playlistVersion, file *upload, current *session) *session {
	for _, s := range c.sessions {
		if s == current {
			break
		}
		position := s.tracks[version.path]
		if s.id != version.id || position == nil || position.hasOtherSender(version.upload) || version.arrivalTime.Sub(s.updateTime) > s.getTimeout() {
			continue
		}
		// A session that also has a continuing track is a standby.
		continuing := s.listTracksAfter(position.Time.Add(version.getNewest().duration / 2))
		isStandby := current != nil && slices.ContainsFunc(continuing, func(track string) bool { return current.tracks[track] != nil })
		if len(continuing) > 0 && !isStandby && version.arrivalTime.Sub(position.Time) > s.getTimeout() && c.continuesTimeline(s, version, file) {
			return s
		}
	}
	return nil
}

// listTracksAfter returns the tracks whose newest playlist has arrived after arrivalTime.
func (s *session) listTracksAfter(arrivalTime time.Time) (tracks []string) {
	for track, position := range s.tracks {
		if position.Time.After(arrivalTime) {
			tracks = append(tracks, track)
		}
	}
	return tracks
}

// continuesTimeline reports whether file is clear audio or video that begins near the end of the entries of s.
func (c *channel) continuesTimeline(s *session, version *playlistVersion, file *upload) bool {
	end := s.assembler.aligner.getEnd()
	clip := c.probeSegment(s, version.getNewest(), file, end)
	return clip != nil && (clip.GetStart()-end).Abs() <= s.getTimeout() && clip.GetStart() > s.sequencer.passed[version.path].end-minAudioSpan
}

// forgetTrack lets another process continue track with its own numbers and initialization section.
func (s *session) forgetTrack(track string) {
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
