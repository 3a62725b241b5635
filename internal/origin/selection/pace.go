package selection

import (
	"math"
	"slices"
	"time"
)

// updateDelay adds the time by which next has followed the last candidate of session later than its duration.
// One interval adds at most half a target duration, because the encoder may catch up after a single pause.
func (s *Selector) updateDelay(session *EncoderSession, next *Candidate) {
	if session.Last.Index == 0 {
		s.resetDelays()
		return
	}
	session.Delay = max(0, session.Delay+min(next.SaveClock-session.Last.SaveClock-next.Duration, next.TargetDuration/2))
}

// resetDelays makes the Delay of all sessions cover the same time.
func (s *Selector) resetDelays() {
	for _, session := range s.Sessions {
		session.Delay = 0
	}
}

// isOutpacedBy reports whether s, which is on air, has fallen behind other by 1.5 target durations since a session last began or went on air.
// Its viewers stall, although other holds the media that follows. A constant delay does not count.
func (s *EncoderSession) isOutpacedBy(other *EncoderSession) bool {
	next := &s.Held[0]
	return s.Delay-other.Delay > next.TargetDuration*3/2 && other.Last.MinEnd > s.Last.MinEnd+next.TargetDuration && !other.Last.isBacklog() &&
		len(other.Held) > 0 && other.Held[0].hasPictures() && !next.Tracks.isBetterThan(other.Last.LiveTracks)
}

// getTotalLag returns how far the estimates of s are behind its uploads.
func (s *EncoderSession) getTotalLag() time.Duration { return s.Last.Lag + s.InheritedLag }

// inheritLag moves next back by the stalls of the common source before its session began, which the older sessions count as lag.
// An overloaded encoder falls behind gradually, and then further or catches up. So a lag counts as such stalls if it has grown while
// the encoder was idle, is constant, and no other session has lacked it.
func (s *Selector) inheritLag(session *EncoderSession, next *Candidate, clock time.Duration) {
	minLag, commonLag := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, other := range s.Sessions {
		if other != session && other.IsLive(clock) {
			if minLag = min(minLag, other.getTotalLag()); other.HasConstantLag {
				commonLag = min(commonLag, other.getTotalLag()-other.OwnLag, other.StallLag+other.InheritedLag)
			} else {
				commonLag = 0
			}
		}
	}
	if hasOther := minLag != math.MaxInt64; hasOther && session.Last.Index == 0 && next.hasPictures() && !next.HasTimestamp && !next.isBacklog() {
		session.InheritedLag = max(0, commonLag-next.Lag)
		for _, other := range s.Sessions {
			other.UnverifiedLag = max(0, other.UnverifiedLag-session.InheritedLag)
		}
	} else if hasOther {
		session.InheritedLag = min(session.InheritedLag, minLag)
		session.OwnLag = max(0, next.Lag+session.InheritedLag-minLag)
	}
	if next.hasPictures() {
		step := next.Lag - session.Last.Lag
		if session.HasConstantLag = step.Abs() <= tolerance; step > tolerance && next.FollowsIdle {
			session.StallLag += step
		}
		session.StallLag = min(session.StallLag, next.Lag)
	}
	next.MinEnd, next.MaxEnd = next.MinEnd-session.InheritedLag, next.MaxEnd-session.InheritedLag
}

// findGuessedSpan returns the index of a Span that covers candidate only because of inheritLag, or -1. That is a guess, so the possible skip is marked.
func (s *Selector) findGuessedSpan(candidate *Candidate) int {
	session := s.FindSession(candidate.Session)
	return slices.IndexFunc(s.Spans, func(span Span) bool {
		return session != nil && candidate.MinEnd <= span.End && candidate.MinEnd+session.InheritedLag > span.End+tolerance
	})
}

// correctRestoredAges moves next later if its publisher's clock was set forward during a restart.
// A publisher uploads in the order of its spool, so next was not spooled before the candidates that it has uploaded.
func (s *Selector) correctRestoredAges(session *EncoderSession, next *Candidate) {
	var correction, newestTime time.Duration
	for _, other := range s.Sessions {
		if next.HasRestoredAges && other.PublisherID == next.PublisherID && other.SpoolTime > newestTime {
			correction, newestTime = other.AgeCorrection, other.SpoolTime
		}
	}
	// SpoolDelay can include the reconnectTimeout of an outage.
	if next.LatestEnd+correction < newestTime-reconnectTimeout-leaseMargin {
		correction = newestTime - next.LatestEnd
	}
	correction = min(correction, next.SpoolDelay)
	next.MinEnd, next.MaxEnd, next.LatestEnd = next.MinEnd+correction, next.MaxEnd+correction, next.LatestEnd+correction
	session.AgeCorrection, session.SpoolTime = correction, next.LatestEnd
}
