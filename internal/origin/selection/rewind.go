package selection

import (
	"slices"
	"time"
)

// A session that begins with the first shared timestamps of the timeline's input is a delayed standby, or has another input.
// Its candidates are held until the other sessions show which: they continue, or they have stopped.

// isRewind reports whether first, which begins a session, has those timestamps more than its duration after the timeline has had them.
func (s *Selector) isRewind(first *Candidate) bool {
	return !s.InputFollowsJump && first.isAlignedWith(&s.NewestPictures) && first.getStart() < s.InputStart+first.Duration/2 && s.Drift-first.Drift > first.Duration
}

// recordRewind updates Session.IsRewound for the next candidate of session.
func (s *Selector) recordRewind(session *EncoderSession, next *Candidate) {
	if session.Last.Index == 0 {
		session.IsRewound = s.isRewind(next)
	}
	if !session.IsRewound && next.hasPictures() {
		for _, other := range s.Sessions {
			other.IsRewound = false
		}
	}
}

// resolveRewinds moves the rewound sessions after the timeline's end, once no other session can continue it.
// After a crash, a session of another publisher remains a standby.
func (s *Selector) resolveRewinds(clock time.Duration) {
	index := slices.IndexFunc(s.Sessions, func(session *EncoderSession) bool { return session.IsRewound })
	if index < 0 || slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return !other.IsRewound && (other.findLastPictures() >= 0 || other.IsLive(clock) && !other.Last.HasEndList)
	}) {
		return
	}
	var shift time.Duration
	if first := &s.Sessions[index].Held[0]; s.NewestPictures.HasEndList || !s.IsOpen || first.PublisherID == s.Newest.PublisherID {
		// An even shift keeps the offset odd, and therefore not 0.
		shift = max(s.Drift-first.Drift, s.VideoEnd-first.getStart()) &^ 1
		if !s.IsVersion7 {
			s.TimestampOffsets = nil
		}
		if s.IsVersion8 {
			s.RewoundOffset = first.TimestampOffset
		}
		s.TimestampOffsets = appendBounded(s.TimestampOffsets, first.TimestampOffset+shift, maxTimestampOffsetCount)
	}
	for _, session := range s.Sessions {
		if session.IsRewound {
			session.IsRewound = false
			session.Last.shiftTimes(shift)
			for heldIndex := range session.Held {
				session.Held[heldIndex].shiftTimes(shift)
			}
		}
	}
}

// rejoinInput returns offset, which selectInput has given to next, unless that continues an input which resolveRewinds has taken for ended.
// The rewound session on air was then its delayed standby, and both get that one's offset.
func (s *Selector) rejoinInput(next *Candidate, offset time.Duration) time.Duration {
	newest := &s.NewestPictures
	continued := Candidate{TimestampOffset: offset, MinEnd: next.applyOffset(offset), Duration: next.Duration}
	if offset != s.RewoundOffset || newest.TimestampOffset == 0 || next.isBacklog() || s.hasTimestamps(&continued, 0) ||
		next.measureDeviation(next.applyOffset(newest.TimestampOffset)).Abs() > maxEncoderSkew {
		return offset
	}
	return newest.TimestampOffset
}

func (c *Candidate) shiftTimes(shift time.Duration) {
	if c.TimestampOffset != 0 {
		if c.LatestEnd != 0 {
			c.EarliestStart, c.LatestEnd = c.EarliestStart+shift, c.LatestEnd+shift
		}
		c.MinEnd, c.MaxEnd, c.TimestampOffset, c.Drift = c.MinEnd+shift, c.MaxEnd+shift, c.TimestampOffset+shift, c.Drift+shift
	}
}

// precedesInput reports whether candidate has the timestamps of the timeline's input, although its encoder had ended before that began.
func (s *Selector) precedesInput(candidate *Candidate) bool {
	return candidate.HasEndList && candidate.Session != s.Newest.Session && candidate.isAlignedWith(&s.NewestPictures) &&
		candidate.MinEnd-candidate.Drift-candidate.Shortfall < s.InputStart-s.InputDrift
}
