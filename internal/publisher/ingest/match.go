package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// sessionMatch is the evidence that a segment is from the process of a session.
type sessionMatch struct {
	session *encoderSession
	// step is by how many numbers the segment is ahead of its track. isNewTrack means that the session lacks the track.
	step       int64
	isNewTrack bool
	// hasOtherSender means that the session's playlists have had another one. isNext means that no number is skipped without a reason.
	hasOtherSender, isNext bool
	// timestampError is the distance from the expected timestamp, or negative if either is unknown.
	timestampError time.Duration
	// continuesCounters refers to the continuity counters of MPEG-TS, if hasCounters.
	hasCounters, continuesCounters bool
	// continuesNames means that the segment has the predicted path, which stands in for the number that a playlist can lack.
	continuesNames bool
	// isSuperseded means that the session has been silent while a later one has sent several segments.
	isSuperseded bool
	// arrivalError is the distance from the expected arrival.
	arrivalError time.Duration
}

// compareEvidence is negative if m is the better match by all that does not depend on timing.
func (m sessionMatch) compareEvidence(other sessionMatch) int {
	timestampOrder := 0
	if min(m.timestampError, other.timestampError) >= 0 && (m.timestampError-other.timestampError).Abs() > audioEndTolerance {
		timestampOrder = cmp.Compare(m.timestampError, other.timestampError)
	}
	return cmp.Or(preferTrue(!m.hasOtherSender, !other.hasOtherSender), preferTrue(m.step > 0, other.step > 0), preferTrue(m.isNewTrack, other.isNewTrack), timestampOrder,
		preferTrue(m.isNext, other.isNext), preferTrue(m.continuesCounters && other.hasCounters, other.continuesCounters && m.hasCounters),
		preferTrue(m.continuesNames, other.continuesNames), preferTrue(!m.isSuperseded, !other.isSuperseded))
}

func compareMatches(a, b sessionMatch) int {
	return cmp.Or(a.compareEvidence(b), cmp.Compare(a.arrivalError, b.arrivalError))
}

// isAmbiguous reports whether other, which does not precede m, is about as good a match.
func (m sessionMatch) isAmbiguous(other sessionMatch) bool {
	return m.step > 0 && m.step == other.step && m.compareEvidence(other) == 0 && other.arrivalError <= 2*m.arrivalError+keyframeTolerance
}

func preferTrue(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

// measureTimestampError returns sessionMatch.timestampError for file, which listed describes. file can be nil.
func (c *channel) measureTimestampError(s *encoderSession, track string, listed *listedSegment, file *upload) time.Duration {
	nextSequence, end, isKnown := s.getTrackEnd(track)
	if s.tracks[track] == nil {
		nextSequence, end, isKnown = s.getTrackEnd(cmp.Or(s.sequencer.leadTrack, s.firstTrack))
	}
	if !isKnown || listed.isDiscontinuity && s.tracks[track] != nil {
		return -1
	}
	clip := c.probeSegment(s, listed, file, end)
	if clip == nil {
		return -1
	}
	return (clip.GetStart() - end - time.Duration(listed.sequence-nextSequence)*clip.GetDuration()).Abs()
}

// hasForeignTimestamps reports whether file, which can be nil, has a number that its track in s has passed at quite other timestamps.
func (c *channel) hasForeignTimestamps(s *encoderSession, track string, listed *listedSegment, file *upload) bool {
	last := s.sequencer.passed[track]
	return listed.sequence < last.sequence && last.spliceCount == 0 && s.assembler.aligner.epoch == 0 && last.spliceTime.IsZero() &&
		c.measureTimestampError(s, track, listed, file) > max(maxLateness, time.Duration(last.sequence-listed.sequence)*last.duration)
}

// getTrackEnd returns the number and the timestamp that follow the newest clear segment of track.
func (s *encoderSession) getTrackEnd(track string) (nextSequence uint64, end time.Duration, ok bool) {
	if passed, isKnown := s.sequencer.passed[track]; isKnown {
		return passed.sequence + 1, passed.end, !s.sequencer.isLeadOpaque
	} else if saved := s.catalog.savedProgress[track].Timeline; saved != nil {
		return saved.NextSequence, saved.End, !s.sequencer.isLeadOpaque
	}
	return 0, 0, false
}

// probeSegment returns the clear audio or video in file as s would read it, or nil. file can be nil.
func (c *channel) probeSegment(s *encoderSession, listed *listedSegment, file *upload, expectedStart time.Duration) *remux.Clip {
	if file == nil || listed.isOpaque {
		return nil
	}
	segment := trackSegment{upload: *file, listing: *listed}
	if section := cmp.Or(s.catalog.initSections[listed.initPath], c.findInitSection(s, listed.initPath, file.sender)); section != nil {
		segment.initSection = section.Body
	}
	parsed, err := parseSegment(segment, expectedStart)
	if err != nil {
		return nil
	}
	return parsed.part.clip
}

// matchSession collects the evidence for s. arrival is the playlist or the segment to assign, and file is the segment or nil.
func (c *channel) matchSession(s *encoderSession, track string, listed *listedSegment, step int64, arrival upload, file *upload) sessionMatch {
	match := sessionMatch{session: s, step: step, timestampError: c.measureTimestampError(s, track, listed, file)}
	position := s.tracks[track]
	if position == nil {
		match.isNewTrack, match.hasOtherSender = true, !s.hasSender(arrival)
		// Sessions that have begun together take their tracks in the same order.
		match.arrivalError = arrival.arrivalTime.Add(-listed.start - listed.duration).Sub(s.originTime).Abs().Truncate(maxUploadSkew)
		return match
	}
	match.hasOtherSender = position.hasOtherSender(arrival)
	match.arrivalError = (arrival.arrivalTime.Sub(position.Time) - time.Duration(listed.sequence-position.Sequence)*listed.duration).Abs()
	// The time since the last version can explain those that are lost.
	match.isNext = step == 1 && !c.isAheadOfRealTime(s, track, listed, arrival.arrivalTime) || (position.isRestored || step > 1) && match.arrivalError <= maxUploadSkew
	if last := s.sequencer.passed[track]; file != nil && len(last.counters) > 0 && last.sequence+1 == listed.sequence && !listed.isOpaque {
		match.hasCounters, match.continuesCounters = true, maps.Clone(last.counters).Advance(file.body)
	}
	match.continuesNames = position.ListsOneSegment && s.catalog.clocks[track] != nil && s.catalog.clocks[track].predicted.path == listed.path
	match.isSuperseded = slices.ContainsFunc(c.sessions, func(other *encoderSession) bool {
		later := other.tracks[track]
		return other.id == s.id && later != nil && later.Sequence > later.FirstSequence && (later.FirstTime.After(position.Time) || later.Time.Sub(position.Time) > maxLateness)
	})
	return match
}

// hasSender reports whether a track of s can be from the sender of file.
func (s *encoderSession) hasSender(file upload) bool {
	for _, position := range s.tracks {
		if !position.hasOtherSender(file) {
			return true
		}
	}
	return len(s.tracks) == 0
}
