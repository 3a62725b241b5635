package selection

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// The other rules order media by estimates, and can call a candidate covered although the timeline lacks its frames.
// So none of them discards it. It stays in Selector.Reserve until evaluateProof discards it or keeps it as a copy.

const (
	// maxSpanCount bounds Selector.Spans. The loss of the oldest can only turn a discarded candidate into a copy.
	maxSpanCount = 256
	maxSpanDrift = 5 * time.Second
)

// Span is source time for which the timeline has consecutive frames: those of one session, or of sessions that shared timestamps join.
type Span struct {
	Start, End time.Duration
	// TimestampOffset and AudioCount are those of its candidates. Drift is that of the first, from which the others differ by at most maxSpanDrift.
	TimestampOffset, Drift time.Duration
	AudioCount             int
	// Last is its newest candidate.
	Last upload.CandidateKey
	// BeginsStream serves version 7, which discards a standby's frames from before a stream's first picture.
	BeginsStream bool
}

// proofState says whether the timeline has the frames of a candidate.
type proofState uint8

const (
	proofPending proofState = iota
	proofFound
	proofImpossible
)

// extendSpans records next, which is about to become s.Newest.
func (s *Selector) extendSpans(next *Candidate, hasSkip bool) {
	if !next.hasPictures() {
		s.IsSpanOpen = s.IsSpanOpen && next.Kind == upload.KindMedia
		return
	}
	added := Span{next.getStart(), next.MinEnd, next.TimestampOffset, next.Drift, next.Tracks.AudioCount, next.CandidateKey, !s.IsOpen}
	if index := len(s.Spans) - 1; s.IsSpanOpen {
		last := &s.Spans[index]
		isConsecutive := (added.Start - last.End).Abs() <= maxTimestampError
		if next.TimestampOffset == 0 || next.HasDiscontinuity && next.Session == s.Newest.Session && added.Start < last.End {
			isConsecutive = next.Session == s.Newest.Session && !hasSkip && !next.FollowsIdle
		}
		if isConsecutive && added.TimestampOffset == last.TimestampOffset && added.AudioCount == last.AudioCount && (added.Drift-last.Drift).Abs() <= maxSpanDrift {
			last.End, last.Last = max(last.End, added.End), added.Last
			return
		}
	}
	s.Spans, s.IsSpanOpen = appendBounded(s.Spans, added, maxSpanCount), true
}

// hasTimestamps reports whether the timeline has all timestamps of candidate, with at least audioCount audio tracks.
func (s *Selector) hasTimestamps(candidate *Candidate, audioCount int) bool {
	start := candidate.getStart()
	for _, span := range s.Spans {
		if candidate.TimestampOffset != 0 && span.TimestampOffset == candidate.TimestampOffset && span.AudioCount >= audioCount &&
			span.Start <= start+maxTimestampError && span.End >= start {
			if start = span.End; start+maxTimestampError >= candidate.MinEnd {
				return true
			}
		}
	}
	return false
}

// isDisplaced reports whether the timeline has the input of candidate, but another input in place of its frames.
func (s *Selector) isDisplaced(candidate *Candidate) bool {
	hasInput, hasOtherInput := false, false
	for _, span := range s.Spans {
		isOwn := span.TimestampOffset == candidate.TimestampOffset
		hasInput = hasInput || isOwn
		hasOtherInput = hasOtherInput || !isOwn && span.TimestampOffset != 0 && span.Start < candidate.MinEnd && span.End > candidate.getStart()
	}
	return candidate.HasTimestamp && hasInput && hasOtherInput && !s.hasTimestamps(candidate, 0)
}

// getSourceBounds returns an interval that contains the frames of c, whatever the delay of its encoder.
func (c *Candidate) getSourceBounds() (earliestStart, latestEnd time.Duration) {
	return c.EarliestStart - maxEncoderSkew, max(c.MaxEnd, c.LatestEnd) + maxEncoderSkew
}

func (s *Selector) evaluateProof(candidate *Candidate, clock time.Duration) proofState {
	if state := s.evaluateSpans(candidate, clock); state != proofFound {
		return state
	}
	return s.evaluateHoles(candidate, clock)
}

// evaluateSpans has two proofs: equal timestamps of one input, and a Span that contains every time which the frames of candidate can have.
func (s *Selector) evaluateSpans(candidate *Candidate, clock time.Duration) proofState {
	active := s.FindSession(s.Newest.Session)
	isExtending := s.IsSpanOpen && active != nil && active.IsLive(clock)
	if isExtending && s.findGuessedSpan(candidate) == len(s.Spans)-1 {
		return proofPending
	}
	if s.hasTimestamps(candidate, candidate.Tracks.AudioCount) {
		switch session := s.FindSession(candidate.Session); {
		case session != nil && session.IsVerified:
			return proofFound
		case isExtending && clock <= candidate.SaveClock+2*maxEncoderSkew:
			return proofPending
		}
		return proofImpossible
	}
	earliestStart, latestEnd := candidate.getSourceBounds()
	for index, span := range s.Spans {
		hasStart := span.Start <= earliestStart || !s.IsVersion8 && span.BeginsStream && span.Start-maxEncoderSkew-candidate.TargetDuration <= earliestStart
		switch {
		case candidate.HasRestoredAges || !hasStart:
		case latestEnd <= span.End:
			return proofFound
		case index == len(s.Spans)-1 && isExtending:
			return proofPending
		}
	}
	return proofImpossible
}

// resolveReserve returns decisions without the covered candidates that await a proof, and with the earlier ones that no longer do.
func (s *Selector) resolveReserve(decisions []Decision, clock time.Duration) (resolved []Decision) {
	var dropped []Decision
	for _, reserved := range s.Reserve {
		dropped = append(dropped, Decision{Candidate: reserved, State: upload.StateCovered})
	}
	for _, decision := range decisions {
		if decision.State == upload.StateAppended {
			resolved = append(resolved, decision)
		} else {
			dropped = append(dropped, decision)
		}
	}
	// The missed media then has few changes of session.
	slices.SortStableFunc(dropped, func(x, y Decision) int { return cmp.Compare(x.Session, y.Session) })
	s.Reserve = nil
	for _, decision := range dropped {
		if decision.State == upload.StateCovered && s.isDisplaced(&decision.Candidate) {
			decision.State = upload.StateMissed
		} else if decision.State == upload.StateCovered && decision.HasEncoderSegment {
			state := s.evaluateProof(&decision.Candidate, clock)
			if state == proofPending && len(s.Reserve) < maxHeldCount {
				s.Reserve = append(s.Reserve, decision.Candidate)
				continue
			}
			decision.NeedsCopy = state != proofFound
			if index := s.findGuessedSpan(&decision.Candidate); decision.NeedsCopy && index >= 0 {
				decision = dropCandidate(decision.Candidate, true, s.Spans[index].Last)
			}
		}
		resolved = append(resolved, decision)
	}
	return resolved
}

// widenBounds sets the Position of next, and lowers the EarliestStart of the undecided candidates of its session.
// Those of a burst are dated by their arrival, but precede next by at least the duration of the media between them.
func (s *Selector) widenBounds(session *EncoderSession, next *Candidate) {
	next.Position = session.Last.Position + next.Duration
	for _, candidates := range [][]Candidate{session.Held, s.Reserve} {
		for index := range candidates {
			if earlier := &candidates[index]; earlier.Session == next.Session && next.Kind != upload.KindEnd {
				earlier.EarliestStart = min(earlier.EarliestStart, next.MinEnd-(next.Position-earlier.Position)-earlier.Duration)
			}
		}
	}
}

// verifyInputs follows the append of pictures. Equal timestamps mean equal frames only if both encoders have run at the same time,
// because a later input can reuse them.
func (s *Selector) verifyInputs(appended *Candidate) {
	active := s.FindSession(appended.Session)
	for _, session := range s.Sessions {
		offset := session.Last.TimestampOffset
		if session.IsVerified || offset == 0 || offset != appended.TimestampOffset && offset != active.PreviousOffset {
			continue
		}
		verifyClock := session.OffsetClock
		if slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
			return other != session && other.PublisherID == session.PublisherID && other.Last.TimestampOffset == offset &&
				other.Last.SaveClock <= session.OffsetClock && other.Last.MinEnd > session.OffsetEnd+appended.TargetDuration
		}) {
			// Its publisher's timestamps have gone back. A reset of the input takes this long to reach all encoders.
			verifyClock += maxEncoderSkew
		}
		session.IsVerified = session == active || appended.SaveClock > verifyClock
	}
}
