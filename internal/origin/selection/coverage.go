package selection

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// maxSkipCount bounds Selector.Skips. Beyond it the oldest two are joined, which can only turn covered media into missed media.
const maxSkipCount = 256

// maxAudioLagSegments bounds the pictures that a takeover repeats for the sake of their audio.
const maxAudioLagSegments = 4

// Skip is source time that the timeline has passed without media.
type Skip struct {
	Start, End time.Duration
	// By is the first appended candidate after Start.
	By upload.CandidateKey
	// Pause is zero unless the candidate before Start has followed one, and may belong at End.
	Pause Pause
}

// extendCoverage moves the timeline's end to that of candidate, and reports whether that skips time.
func (s *Selector) extendCoverage(candidate *Candidate) (hasSkip bool) {
	if candidate.Kind == upload.KindMedia && s.IsOpen && s.isSuccessor(candidate) && candidate.MaxEnd+tolerance < s.Newest.MinEnd {
		s.correctNewest(candidate.getStart())
	}
	skip := Skip{Start: s.VideoEnd, End: candidate.MinEnd, By: candidate.CandidateKey}
	if s.Newest.FollowsIdle && s.isSuccessor(candidate) && candidate.hasPictures() && !candidate.FollowsIdle {
		skip.Pause = s.Newest.Pause
	}
	minDuration := tolerance
	switch {
	case candidate.Kind == upload.KindEnd:
		// The one segment that a takeover repeats must not begin another stream.
		skip.End += min(candidate.EndDelay, candidate.TargetDuration)
	case candidate.Kind == upload.KindGap:
		minDuration = 0
	case candidate.Session == s.Newest.Session && candidate.TimestampOffset == 0:
		// The estimates of one session follow the jitter of its uploads.
		skip.End, minDuration = candidate.getStart(), max(tolerance, candidate.TargetDuration/2)
	case candidate.Session != s.Newest.Session && candidate.isAlignedWith(&s.Newest):
		skip.End, minDuration = candidate.getStart(), maxTimestampError
	default:
		skip.End = candidate.getStart()
	}
	audioEnd := candidate.MinEnd - min(candidate.AudioLag, maxAudioLagSegments*candidate.TargetDuration)
	s.CoveredEnd, s.VideoEnd = max(s.CoveredEnd, audioEnd), max(s.VideoEnd, skip.End, candidate.MinEnd)
	if skip.End-skip.Start <= minDuration {
		return false
	}
	s.CoveredEnd = max(s.CoveredEnd, skip.End)
	if s.Skips = append(s.Skips, skip); len(s.Skips) > maxSkipCount {
		s.Skips[0].End, s.Skips[0].Pause = s.Skips[1].End, Pause{}
		s.Skips = slices.Delete(s.Skips, 1, 2)
	}
	return true
}

// correctNewest moves the timeline's end back to end, because the upload of the newest candidate has understated its ages.
func (s *Selector) correctNewest(end time.Duration) {
	s.CoveredEnd, s.VideoEnd = end, end
	if index := len(s.Skips) - 1; index >= 0 && s.Skips[index].By == s.Newest.CandidateKey {
		if s.Skips[index].End = end; s.Newest.Kind == upload.KindMedia {
			s.Skips[index].End -= s.Newest.Duration + tolerance
		}
	}
}

// mayHavePassed reports whether the timeline has passed the earliest time at which candidate can end.
func (s *Selector) mayHavePassed(candidate *Candidate) bool {
	return !s.isSuccessor(candidate) && candidate.MinEnd <= s.CoveredEnd
}

// dropPassed decides on the held candidates of session that can no longer be appended.
func (s *Selector) dropPassed(decisions []Decision, session *EncoderSession) []Decision {
	for len(session.Held) > 0 {
		next := &session.Held[0]
		if s.precedesInput(next) {
			decisions = append(decisions, dropCandidate(session.takeOldest(), true, s.Newest.CandidateKey))
			continue
		}
		hasNoStream := next.Kind == upload.KindEnd && !s.IsOpen && !slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
			return other != session && len(other.Held) > 0 && other.Held[0].Kind != upload.KindEnd && other.Held[0].getStart() < next.MinEnd
		})
		if !hasNoStream && (s.isSuccessor(next) || next.getExpiryTime() > s.CoveredEnd) {
			break
		}
		decisions = append(decisions, s.classifyPassed(session.takeOldest()))
	}
	return decisions
}

// ClassifyLate decides on the late segments of a candidate that was covered.
// They can be the only media of a candidate that had just gaps, so they need a proof too, and cannot wait for it.
func (s *Selector) ClassifyLate(late Candidate, clock time.Duration) Decision {
	late.MinEnd += s.Drift
	decision := s.classifyPassed(late)
	if s.IsVersion7 && decision.State == upload.StateCovered {
		late.MaxEnd, late.EarliestStart = late.MaxEnd+s.Drift+late.Lag, late.getStart()
		if session := s.FindSession(late.Session); late.HasTimestamp && session != nil && session.Last.TimestampOffset != 0 {
			// The session can have changed its input since the candidate of late.
			end := late.applyOffset(session.Last.TimestampOffset)
			if !s.IsVersion8 || session.PreviousOffset == 0 || s.measureDeviationFrom(&late, end, session.Last.Drift).Abs() <= late.Duration/2 {
				late.TimestampOffset, late.MinEnd = session.Last.TimestampOffset, end
			}
		}
		decision.NeedsCopy = s.evaluateProof(&late, clock) != proofFound
	}
	return decision
}

func (s *Selector) classifyPassed(candidate Candidate) Decision {
	remaining := cmp.Or(candidate.getTimestampError(), min(tolerance, candidate.Duration/2))
	for _, skip := range s.Skips {
		if remaining -= max(0, min(skip.getMissingEnd(&candidate), candidate.MinEnd)-max(skip.Start, candidate.getStart())); remaining < 0 {
			return dropCandidate(candidate, true, skip.By)
		}
	}
	return dropCandidate(candidate, false, upload.CandidateKey{})
}

func dropCandidate(candidate Candidate, isMissing bool, skippedBy upload.CandidateKey) Decision {
	if isMissing && candidate.HasEncoderSegment {
		return Decision{Candidate: candidate, State: upload.StateMissed, SkippedBy: skippedBy}
	}
	return Decision{Candidate: candidate, State: upload.StateCovered}
}

// isEqualEnding reports whether candidate and the timeline's last pictures are the same short segment, as when two encoders reach the end of their input.
// A session's first segment can be a whole clip, which no earlier segment shows to be simultaneous with the other session.
func (s *Selector) isEqualEnding(candidate *Candidate) bool {
	newest := &s.NewestPictures
	return candidate.Session != newest.Session && candidate.isShort() && !candidate.isAlignedWith(newest) &&
		!candidate.beginsSession() && !newest.beginsSession() &&
		max((candidate.Duration-newest.Duration).Abs(), (candidate.Shortfall-newest.Shortfall).Abs()) <= frameTolerance &&
		(candidate.MinEnd-newest.MinEnd).Abs() < candidate.Duration+candidate.Shortfall
}

// dropRepeats decides on the held candidates of session that would only repeat the timeline's last pictures, although it has not passed their time.
func (s *Selector) dropRepeats(decisions []Decision, session *EncoderSession, clock time.Duration) []Decision {
	lastIndex, newest := session.findLastPictures(), &s.NewestPictures
	if lastIndex < 0 || s.isSuccessor(&session.Held[0]) {
		return decisions
	}
	switch last := &session.Held[lastIndex]; {
	case last.isAlignedWith(newest):
		// They were held for their audio.
		for len(session.Held) > 0 && session.Held[0].Kind != upload.KindEnd && session.Held[0].getExpiryTime() <= newest.MinEnd {
			next := session.takeOldest()
			decisions = append(decisions, s.classifyRepeat(next, next.MinEnd-next.AudioLag))
		}
		// The timeline has the first frames of this segment, from an encoder that has stopped within it.
		if len(session.Held) > 0 && session.Held[0].hasPictures() && (session.Held[0].getStart()-newest.getStart()).Abs() <= maxTimestampError {
			decisions = append(decisions, dropCandidate(session.takeOldest(), true, newest.CandidateKey))
		}
	case session.IsLive(clock):
	case s.isEqualEnding(last):
		// A remainder can follow.
		for index := 0; index <= lastIndex || len(session.Held) > 0 && session.Held[0].Kind == upload.KindMedia; index++ {
			next := session.takeOldest()
			next.MinEnd = min(next.MinEnd+newest.MinEnd-last.MinEnd, newest.MinEnd)
			decisions = append(decisions, s.classifyPassed(next))
		}
	case !s.IsOpen && !session.IsLive(clock) && s.mayHavePassed(last):
		// No burst follows the last segment of a stream, so only its cadence suggests that it is old.
		for range lastIndex + 1 {
			next := session.takeOldest()
			decision := s.classifyPassed(next)
			if next.getExpiryTime() > s.CoveredEnd {
				decision = dropCandidate(next, true, s.Newest.CandidateKey)
			}
			decisions = append(decisions, decision)
		}
	case session.isRunning():
		// An outage withholds the successor that would remove the Shortfall from MaxEnd.
		if next := &session.Held[0]; next.hasPictures() && max(next.MinEnd, next.MaxEnd-next.Shortfall) <= s.CoveredEnd {
			decisions = append(decisions, s.classifyPassed(session.takeOldest()))
		}
	}
	if len(session.Held) > 0 && s.repeatsMostAudio(&session.Held[0]) {
		next := session.takeOldest()
		decisions = append(decisions, s.classifyRepeat(next, next.MinEnd))
	}
	return decisions
}

// repeatsMostAudio reports whether the timeline has all pictures of candidate, and the audio for over half of their time.
func (s *Selector) repeatsMostAudio(candidate *Candidate) bool {
	return candidate.hasPictures() && candidate.MaxEnd <= min(s.VideoEnd, s.CoveredEnd+candidate.Duration/2)
}

// classifyRepeat decides on a candidate whose pictures the timeline has passed, and whose audio ends at audioEnd.
func (s *Selector) classifyRepeat(candidate Candidate, audioEnd time.Duration) Decision {
	if audioEnd > s.CoveredEnd+tolerance {
		return dropCandidate(candidate, true, s.NewestPictures.CandidateKey)
	}
	return s.classifyPassed(candidate)
}
