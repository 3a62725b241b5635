package selection

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// tolerance is the longest interval of source time that can be missing without counting as a skip.
	tolerance = 100 * time.Millisecond
	// frameTolerance is one frame, by which two encoders can differ on a segment's duration.
	frameTolerance = 45 * time.Millisecond
	// reconnectTimeout is how long a skip waits for an unreachable publisher.
	reconnectTimeout = 5 * time.Second
	// maxMediaWait bounds the time for which the timeline stands still although its next media is saved.
	maxMediaWait = 2 * reconnectTimeout
	// endTimeout is the silence after which an unreachable session no longer delays an end, or filler that no media follows.
	endTimeout = time.Minute
)

// AdvanceTimeline returns the decisions that are due. It runs after each upload and each step of the log's clock.
func (s *Selector) AdvanceTimeline(clock time.Duration) []Decision {
	decisions := s.selectCandidates(clock)
	if s.IsVersion7 {
		return s.resolveReserve(decisions, clock)
	}
	return decisions
}

// selectCandidates decides on the held candidates by their estimated times.
func (s *Selector) selectCandidates(clock time.Duration) (decisions []Decision) {
	for {
		s.resolveRewinds(clock)
		selected := s.FindSession(s.Newest.Session)
		isContinuing := selected != nil && s.isContinuing(selected, clock)
		for _, session := range s.Sessions {
			if session.IsRewound {
				continue
			}
			if !isContinuing {
				decisions = s.dropRepeats(decisions, session, clock)
			}
			decisions = s.dropPassed(decisions, session)
		}
		if isContinuing {
			if len(selected.Held) == 0 || s.isEarly(&selected.Held[0], clock) || s.awaitsAudio(selected, clock) {
				return decisions
			}
		} else if selected = s.selectEarliest(clock); selected == nil || clock < s.getWaitDeadline(selected) {
			return decisions
		}
		decisions = append(decisions, s.appendCandidate(selected.takeOldest(), clock))
	}
}

// isContinuing reports whether the active session keeps the channel. It does until it has a gap or an end, is idle, lets its lease expire, or lacks a track that another has.
func (s *Selector) isContinuing(active *EncoderSession, clock time.Duration) bool {
	if len(active.Held) == 0 {
		return (active.IsLive(clock) || s.sharesOutage(active, clock)) && (active.Last.Kind == upload.KindMedia || active.Last.Session == NumberedSession)
	}
	next := &active.Held[0]
	return next.Kind == upload.KindMedia && !next.FollowsIdle && !s.isTruncated(active, clock) && s.findSubstitute(active, clock) == nil
}

// sharesOutage reports whether all sessions that could take over are on the publisher of active. That reports a silent encoder as idle,
// so an expired lease shows an outage of the publisher, in which a takeover would only repeat a segment.
func (s *Selector) sharesOutage(active *EncoderSession, clock time.Duration) bool {
	return active.isRunning() && !slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return len(other.Held) > 0 && (other.PublisherID != active.PublisherID || other.Held[0].IsOperatorEnd ||
			clock >= max(active.Last.SaveClock, other.Held[0].SaveClock)+maxMediaWait)
	})
}

// isEarly reports whether next, which was held at a takeover, would put the timeline ahead of its cadence.
// A replica delays other early saves before it proposes them. A backlog is behind live, and is not paced.
func (s *Selector) isEarly(next *Candidate, clock time.Duration) bool {
	lagDeadline := next.SaveClock - next.SpoolDelay + 2*next.TargetDuration
	return next.SaveClock < s.ChangeClock && clock < min(s.DueClock+next.Duration-tolerance, s.ChangeClock+next.TargetDuration, lagDeadline)
}

// selectEarliest returns the session whose held candidates resume earliest, or nil. The active one wins a tie, or without one that with the least delay.
func (s *Selector) selectEarliest(clock time.Duration) (selected *EncoderSession) {
	for _, session := range s.Sessions {
		if len(session.Held) == 0 || session.IsRewound {
			continue
		}
		if substitute := s.findSubstitute(session, clock); substitute != nil {
			if session.Last.Session == s.Newest.Session && s.getConfirmedEnd(&substitute.Last, &session.Held[0]) < session.Held[0].MinEnd-tolerance {
				// The track can have stopped in their common input.
				return nil
			}
			continue
		}
		if selected == nil {
			selected = session
		}
		switch lead := selected.getResumeTime() - session.getResumeTime(); {
		case lead.Abs() <= tolerance && s.isTruncated(selected, clock) != s.isTruncated(session, clock):
			if s.isTruncated(selected, clock) {
				selected = session
			}
		case lead > 0, lead == 0 && session.Last.Session == s.Newest.Session:
			selected = session
		case lead == 0 && s.IsVersion8 && s.Newest.Index == 0 && session.Held[0].Drift > selected.Held[0].Drift:
			selected = session
		}
	}
	if selected != nil && s.isTruncated(selected, clock) {
		return nil
	}
	return selected
}

// getWaitDeadline returns the clock until which the choice of selected waits for uploads that could change it.
func (s *Selector) getWaitDeadline(selected *EncoderSession) time.Duration {
	next, resumeTime := &selected.Held[0], selected.getResumeTime()
	deadline := getReconnectClock(next.SaveClock, next.SpoolDelay)
	// The rest of a burst can show that the timeline has passed next.
	if s.mayHavePassed(next) {
		deadline = max(deadline, next.SaveClock+next.TargetDuration)
	}
	// Its successor can show that next is as late as MaxEnd, and that another session resumes earlier.
	latestStart := next.MaxEnd - next.Shortfall - next.Duration - tolerance
	if next.hasPictures() && slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return other != selected && other.holdsMedia() && other.getResumeTime() < latestStart
	}) {
		deadline = max(deadline, next.SaveClock+next.TargetDuration+leaseMargin)
	}
	// The silence of its encoder can show that next is a repeat.
	if index := selected.findLastPictures(); index >= 0 && (s.isEqualEnding(&selected.Held[index]) || !s.IsOpen && s.mayHavePassed(&selected.Held[index])) {
		deadline = max(deadline, selected.getLeaseEnd())
	}
	if next.IsOperatorEnd {
		resumeTime = next.MinEnd
	}
	if next.Kind != upload.KindEnd && resumeTime <= s.getNewestEnd()+tolerance {
		return deadline
	}
	if slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool { return other.PublisherID != selected.PublisherID }) {
		timeout := reconnectTimeout
		if next.Kind == upload.KindEnd && !next.IsOperatorEnd && !slices.ContainsFunc(s.Sessions, (*EncoderSession).holdsMedia) {
			// The rest of a backlog can begin another session.
			timeout = endTimeout
		}
		deadline = max(deadline, min(s.ReconnectClock, next.SaveClock+timeout))
	}
	// A running session can still have media for the time that would be skipped.
	for _, other := range s.Sessions {
		switch {
		case other == selected || other.IsRewound || !other.isRunning() || other.Last.MinEnd >= resumeTime:
		case next.IsOperatorEnd:
			deadline = max(deadline, other.getLeaseEnd())
		case !slices.ContainsFunc(s.Sessions, (*EncoderSession).holdsMedia):
			deadline = max(deadline, other.Last.SaveClock+endTimeout)
		case other.getLeaseEnd() > s.Newest.SaveClock:
			deadline = max(deadline, next.SaveClock+reconnectTimeout, min(other.getLeaseEnd(), s.getBacklogDeadline(selected, other)))
		}
	}
	return deadline
}

// getNewestEnd returns the source time of the timeline's last entry, also if that is lost.
func (s *Selector) getNewestEnd() time.Duration {
	if s.IsVersion8 && s.Newest.Index == 0 {
		return s.VideoEnd
	}
	return s.Newest.MinEnd
}

// getBacklogDeadline returns the clock from which the uploads of other, which is behind, no longer delay selected.
// Only the constant delay of a locked encoder is awaited in full. A backlog gets more time while selected uploads one too.
func (s *Selector) getBacklogDeadline(selected, other *EncoderSession) time.Duration {
	next := &selected.Held[0]
	switch {
	case !s.IsVersion7:
		return math.MaxInt64
	case other.Last.isAlignedWith(next) && !other.Last.isBacklog() && selected.getResumeTime() < other.Last.MinEnd+maxEncoderSkew+next.TargetDuration:
		return next.SaveClock + maxEncoderSkew + reconnectTimeout
	}
	startClock := next.SaveClock
	for index := range selected.Held {
		if held := &selected.Held[index]; held.isBacklog() {
			startClock = min(held.SaveClock, next.SaveClock+maxEncoderSkew)
		}
	}
	return startClock + reconnectTimeout + next.TargetDuration
}

func (s *Selector) appendCandidate(candidate Candidate, clock time.Duration) Decision {
	isChange, hasSkip := candidate.Session != s.Newest.Session, s.extendCoverage(&candidate)
	decision := Decision{
		Candidate: candidate, State: upload.StateAppended, IsDiscontinuity: !s.IsOpen || !s.isSuccessor(&candidate),
		// The filler of a restart's pause is a backlog. The publisher marks the entry after it.
		BeginsEncoder: isChange && (candidate.ContinuedSession == 0 || candidate.Kind != upload.KindGap) && (hasSkip || candidate.beginsSession()),
	}
	if s.IsVersion7 {
		s.recordHole(&candidate)
		if s.extendSpans(&candidate, hasSkip); candidate.hasPictures() {
			s.verifyInputs(&candidate)
		}
	}
	if isChange {
		s.ChangeClock = clock
		s.resetDelays()
	}
	if candidate.SaveClock < s.ChangeClock {
		s.DueClock, decision.HoldDuration = s.DueClock+candidate.Duration, min(clock-s.ChangeClock, candidate.TargetDuration)
	} else {
		s.DueClock = clock
	}
	if candidate.HasTimestamp {
		s.Drift = candidate.Drift
	}
	if s.Newest, s.IsOpen = candidate, candidate.Kind != upload.KindEnd; candidate.hasPictures() {
		if candidate.TimestampOffset != s.NewestPictures.TimestampOffset {
			s.InputStart, s.InputDrift, s.InputFollowsJump = candidate.getStart(), candidate.Drift, s.IsVersion7 && !candidate.beginsSession()
		}
		s.NewestPictures = candidate
	}
	return decision
}

// isSuccessor reports whether candidate continues the clock and the encoding of the timeline's last entry, or of the one before its end.
func (s *Selector) isSuccessor(candidate *Candidate) bool {
	predecessor := candidate.Predecessor
	return predecessor.Index > 0 && (predecessor == s.Newest.CandidateKey || s.Newest.Kind == upload.KindEnd && predecessor == s.Newest.Predecessor)
}
