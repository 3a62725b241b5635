package selection

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// An input is a run of shared timestamps, and has one element of Selector.TimestampOffsets. All sessions with that input use it,
// whatever their restarts, pauses and delays. A session's Drift states its delay, so it changes alike in all of them.

// restartMargin is how much longer than one segment a running encoder can be silent.
const restartMargin = 500 * time.Millisecond

// selectInput returns the TimestampOffset of next. last is the previous candidate of its session or of the one that it continues, or zero.
func (s *Selector) selectInput(next, last *Candidate, clock time.Duration) time.Duration {
	if last.TimestampOffset != 0 && (next.applyOffset(last.TimestampOffset)-next.Duration-last.getTimestampEnd()).Abs() <= tolerance {
		return s.reconcileInput(next, last.TimestampOffset, clock)
	}
	hasRestarted := next.beginsSession() && s.hasInputRestarted(next)
	// The encoder's timestamps cannot go back within one input, nor to an earlier input.
	minEnd := last.getTimestampEnd()
	if last.TimestampOffset == 0 {
		last = cmp.Or(s.findStoppedPredecessor(next), &Candidate{Drift: s.Drift})
		minEnd = last.getTimestampEnd() - next.TargetDuration
	}
	lastIndex := slices.Index(s.TimestampOffsets, last.TimestampOffset)
	var selected, minDeviation time.Duration
	for index, offset := range s.TimestampOffsets {
		end := next.applyOffset(offset)
		deviation := s.measureDeviationFrom(next, end, last.Drift)
		if !hasRestarted && (index > lastIndex || end > minEnd) && !s.hasInputEnded(offset, end) && s.fitsInput(next, last, offset) && (selected == 0 || deviation.Abs() <= minDeviation) {
			selected, minDeviation = offset, deviation.Abs()
		}
	}
	if selected == 0 {
		return s.addInput(next, last, clock)
	}
	if s.IsVersion9 && selected == last.TimestampOffset && s.isStandbyOnAir(next, last, clock) {
		return s.NewestPictures.TimestampOffset
	}
	if overlap := last.MinEnd + next.Duration - next.applyOffset(selected); last.TimestampOffset != 0 && selected != last.TimestampOffset && overlap > tolerance {
		// An encoder with less delay has placed this input before the end of the previous one.
		return s.postponeInput(selected, overlap)
	}
	return selected
}

// getTimestampEnd returns the end of the newest timestamp up to c. The gaps after it have estimated durations.
func (c *Candidate) getTimestampEnd() time.Duration { return c.MinEnd - c.GapDuration }

// measureDeviationFrom is Candidate.measureDeviation for an encoder whose candidates have drift.
func (s *Selector) measureDeviationFrom(next *Candidate, end, drift time.Duration) time.Duration {
	return next.measureDeviation(end + s.Drift - drift)
}

// hasInputEnded reports whether the timeline has left the input with offset for another one long before end.
func (s *Selector) hasInputEnded(offset, end time.Duration) bool {
	for _, span := range slices.Backward(s.Spans) {
		if span.TimestampOffset == offset {
			return offset != s.NewestPictures.TimestampOffset && end > span.End+2*maxEncoderSkew
		}
	}
	return false
}

// fitsInput reports whether next can belong to the input with offset: the delay that this implies is near that of last, of the timeline
// now or at the time of a backlog, or of a session with such timestamps. Or the input has paused.
func (s *Selector) fitsInput(next, last *Candidate, offset time.Duration) bool {
	end := next.applyOffset(offset)
	hasDrift := func(drift time.Duration) bool {
		return s.measureDeviationFrom(next, end, drift).Abs() <= maxEncoderSkew
	}
	resumesAfter := func(previous *Candidate) bool {
		return s.IsOpen && previous.TimestampOffset == offset && end > previous.MinEnd && s.measureDeviationFrom(next, end, previous.Drift) < 0
	}
	return hasDrift(s.Drift) || hasDrift(last.Drift) && last.MinEnd+2*maxEncoderSkew > min(end, s.VideoEnd) || resumesAfter(&s.NewestPictures) ||
		last.Session == next.Session && resumesAfter(last) ||
		next.isBacklog() && slices.ContainsFunc(s.Spans, func(span Span) bool {
			return span.TimestampOffset == offset && end > span.Start-maxEncoderSkew && end < span.End+maxEncoderSkew && hasDrift(span.Drift)
		}) ||
		slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
			return other.Last.TimestampOffset == offset && (other.Last.MinEnd-end).Abs() <= maxEncoderSkew+next.Duration && hasDrift(other.Last.Drift)
		})
}

// findStoppedPredecessor returns the last candidate with shared timestamps of the session that next has replaced on its publisher, or nil.
// A publisher can have several encoders, so a session that next continues takes precedence over the one that has stopped last.
func (s *Selector) findStoppedPredecessor(next *Candidate) *Candidate {
	var predecessor, continued *Candidate
	for _, other := range s.Sessions {
		last := &other.Last
		if last.Session == next.Session || other.PublisherID != next.PublisherID || last.TimestampOffset == 0 {
			continue
		}
		silence, minSilence := next.MinEnd-s.Drift-(last.MinEnd-last.Drift), next.Duration+restartMargin
		if last.HasEndList || !other.isRunning() {
			minSilence = next.Duration / 2
		}
		if silence <= minSilence || silence >= 2*maxEncoderSkew {
			continue
		}
		if s.IsVersion9 && s.continuesWithEqualDelay(next, last) && (continued == nil || last.SaveClock > continued.SaveClock) {
			continued = last
		}
		if (!s.IsVersion9 || !s.hasSuccessor(other)) && (predecessor == nil || last.SaveClock > predecessor.SaveClock) {
			predecessor = last
		}
	}
	return cmp.Or(continued, predecessor)
}

// continuesWithEqualDelay reports whether next has timestamps after those of last, with the delay of last.
func (s *Selector) continuesWithEqualDelay(next, last *Candidate) bool {
	end := next.applyOffset(last.TimestampOffset)
	return end > last.getTimestampEnd() && s.measureDeviationFrom(next, end, last.Drift).Abs() <= restartMargin
}

// hasSuccessor reports whether another session on the publisher of stopped has begun at or after its end, and has continued its input.
func (s *Selector) hasSuccessor(stopped *EncoderSession) bool {
	last := &stopped.Last
	return slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return other.PublisherID == stopped.PublisherID && other.Last.TimestampOffset == last.TimestampOffset &&
			other.OffsetEnd+maxTimestampError >= last.getTimestampEnd() && other.Last.MinEnd > last.MinEnd
	})
}

// isStandbyOnAir reports whether the session on air, which got another input because it seemed to replace last, is a delayed standby:
// it still runs on the publisher of next, which begins a session and continues the input of last, and their timestamps are within maxEncoderSkew.
func (s *Selector) isStandbyOnAir(next, last *Candidate, clock time.Duration) bool {
	newest := &s.NewestPictures
	active := s.FindSession(newest.Session)
	if active == nil || !active.IsLive(clock) || active.Last.HasEndList || active.PublisherID != next.PublisherID || active.PreviousOffset != 0 ||
		newest.TimestampOffset == 0 || !next.beginsSession() || next.isBacklog() {
		return false
	}
	end := next.applyOffset(newest.TimestampOffset)
	continued := Candidate{TimestampOffset: last.TimestampOffset, MinEnd: next.applyOffset(last.TimestampOffset), Duration: next.Duration}
	return active.OffsetEnd > last.MinEnd && end > continued.MinEnd && !s.hasTimestamps(&continued, 0) && next.measureDeviation(end).Abs() <= maxEncoderSkew
}

// addInput returns the offset of a new input that begins with next. Without last, it takes next to have the least delay of any
// recent session, so that the input follows the end of the previous one.
func (s *Selector) addInput(next, last *Candidate, clock time.Duration) time.Duration {
	drift := last.Drift
	for _, other := range s.Sessions {
		if last.TimestampOffset == 0 && other.Last.TimestampOffset != 0 && clock < other.Last.SaveClock+maxEncoderSkew {
			drift = max(drift, other.Last.Drift)
		}
	}
	end := max(next.MinEnd+drift-s.Drift, last.MinEnd+next.Duration)
	if last.Session != next.Session {
		end = max(end, next.MinEnd)
	}
	for _, other := range s.Sessions {
		// A burst dates both encoders of a publisher alike.
		if next.beginsSession() && other.PublisherID == next.PublisherID && other.Last.TimestampOffset != 0 {
			end = max(end, other.Last.MinEnd+next.Duration)
		}
	}
	offset := (end - next.EndTimestamp) | 1
	s.TimestampOffsets = appendBounded(s.TimestampOffsets, offset, maxTimestampOffsetCount)
	return offset
}

// postponeInput moves the input with offset later by shift, unless it has been on air. It returns its offset.
func (s *Selector) postponeInput(offset, shift time.Duration) time.Duration {
	if slices.ContainsFunc(s.Spans, func(span Span) bool { return span.TimestampOffset == offset }) {
		return offset
	}
	// An even shift keeps the offset odd, and therefore not 0.
	shift &^= 1
	s.TimestampOffsets = slices.Clone(s.TimestampOffsets)
	s.TimestampOffsets[slices.Index(s.TimestampOffsets, offset)] += shift
	for _, session := range s.Sessions {
		session.shiftInput(offset, shift)
	}
	return offset + shift
}

// reconcileInput returns offset, which the session of next has had so far, or that of the timeline if both belong to one input.
// They do if their timestamps have been within maxEncoderSkew of each other for longer than a change of input takes to reach all encoders.
func (s *Selector) reconcileInput(next *Candidate, offset, clock time.Duration) time.Duration {
	session, newest := s.FindSession(next.Session), &s.NewestPictures
	if newest.TimestampOffset == 0 || newest.TimestampOffset == offset || newest.Session == next.Session || next.beginsSession() {
		return offset
	}
	end := next.applyOffset(newest.TimestampOffset)
	if min(clock, newest.SaveClock) <= session.OffsetClock+maxEncoderSkew || min(end, newest.MinEnd) <= s.InputStart+maxEncoderSkew ||
		next.measureDeviation(end).Abs() > maxEncoderSkew || next.isBacklog() {
		return offset
	}
	session.shiftInput(offset, newest.TimestampOffset-offset)
	return newest.TimestampOffset
}

// shiftInput adds shift to the TimestampOffset of the candidates of s that have offset.
func (s *EncoderSession) shiftInput(offset, shift time.Duration) {
	if s.Last.TimestampOffset == offset {
		s.Last.shiftTimes(shift)
		s.OffsetEnd += shift
	}
	for index := range s.Held {
		if s.Held[index].TimestampOffset == offset {
			s.Held[index].shiftTimes(shift)
		}
	}
}

// recordInput updates session for next, which is aligned and about to become its Last.
func (s *EncoderSession) recordInput(next, last *Candidate) {
	if next.TimestampOffset != 0 && !next.HasTimestamp {
		if next.GapDuration = last.GapDuration; next.Kind == upload.KindGap {
			next.GapDuration += next.Duration
		}
	}
	if next.TimestampOffset != s.Last.TimestampOffset {
		s.OffsetClock, s.OffsetEnd, s.PreviousOffset = next.SaveClock, next.MinEnd, s.Last.TimestampOffset
	}
}
