package selection

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// maxHeldCount and maxHeldLength bound the held candidates of a session, and their bytes. The rest waits in the spool.
	maxHeldCount  = 1024
	maxHeldLength = 256 << 20
	// maxRecentIndexCount bounds Session.RecentIndexes.
	maxRecentIndexCount = 4 * upload.MaxEntryCount
	// leaseMargin covers an upload and the steps of the log's clock.
	leaseMargin = time.Second
)

// EncoderSession is the state of one encoder process.
type EncoderSession struct {
	// Name and PublisherID identify it to an operator.
	Name        string
	PublisherID uint64
	// Last is the newest saved Candidate, and Held holds those without a Decision.
	Last Candidate
	Held []Candidate
	// RecentIndexes has those of the newest saved candidates. It is replaced, never modified.
	RecentIndexes []uint64
	// IsIdle means that the publisher has reported the encoder's silence since Last.
	IsIdle bool
	// NeedsDiscontinuity is set by RecordRepeat until its next candidate.
	NeedsDiscontinuity bool
	// IsRewound means that Held begins with a candidate for which isRewind is true, and awaits resolveRewinds.
	IsRewound bool
	// UnverifiedLag is the Lag that it had when the newest session began. If that was pauses of the common source, the new session lacks it.
	UnverifiedLag time.Duration
	// OffsetClock and OffsetEnd are the SaveClock and MinEnd of its first candidate with the TimestampOffset of Last.
	OffsetClock, OffsetEnd time.Duration
	// PreviousOffset is the TimestampOffset that it had before, or 0.
	PreviousOffset time.Duration
	// IsVerified means that it has been on air, or has had the input of a session while that was on air.
	IsVerified bool
	// Delay is how far its uploads have fallen behind real time since resetDelays.
	Delay time.Duration
	// InheritedLag is what inheritLag subtracts from its estimates. OwnLag is the part of its lag that another session has lacked.
	InheritedLag, OwnLag time.Duration
	// StallLag is the part of Last.Lag that it has gained while it was idle.
	StallLag time.Duration
	// HasConstantLag means that the Lag of its last two candidates with pictures is equal.
	HasConstantLag bool
	// AudioLagEndClock is audioLagInterval after its last candidate that lacked audio.
	AudioLagEndClock time.Duration
	// SpoolTime is the origin's time at which Last was spooled, and AgeCorrection what correctRestoredAges has added to it.
	SpoolTime, AgeCorrection time.Duration
}

// IsLive reports whether the next candidate of s is expected at the log's clock.
func (s *EncoderSession) IsLive(clock time.Duration) bool {
	return s.isRunning() && clock < s.getLeaseEnd()
}

// isRunning also holds for an unreachable session.
func (s *EncoderSession) isRunning() bool { return !s.IsIdle && s.Last.Kind != upload.KindEnd }

func (s *EncoderSession) getLeaseEnd() time.Duration {
	return s.Last.SaveClock + s.Last.TargetDuration*3/2 + leaseMargin
}

func (s *EncoderSession) isFull() bool {
	length := 0
	for index := range s.Held {
		length += s.Held[index].Length
	}
	return len(s.Held) >= maxHeldCount || length >= maxHeldLength
}

func (s *EncoderSession) holdsMedia() bool {
	return slices.ContainsFunc(s.Held, func(held Candidate) bool { return held.HasEncoderSegment })
}

// findLastPictures returns the index of the newest held candidate that has pictures, or -1.
func (s *EncoderSession) findLastPictures() int {
	index := len(s.Held) - 1
	for index >= 0 && !s.Held[index].hasPictures() {
		index--
	}
	return index
}

// narrowIntervals lowers the bounds of the held candidates, because a live source is not faster than real time.
// With keepsExactTimes, it stops at a candidate that has shared timestamps.
func (s *EncoderSession) narrowIntervals(next *Candidate, keepsExactTimes bool) {
	for index := len(s.Held) - 1; index >= 0 && next.Kind == upload.KindMedia; index-- {
		held := &s.Held[index]
		if keepsExactTimes && held.TimestampOffset != 0 {
			return
		}
		held.MinEnd = min(held.MinEnd, next.MaxEnd)
		held.MaxEnd = max(held.MinEnd, min(held.MaxEnd, next.MaxEnd-next.Duration))
		if !next.FollowsIdle && next.hasPictures() {
			// Without a pause between them, held ends where next begins.
			held.MinEnd = max(held.MinEnd, min(held.MaxEnd, next.getStart()))
		}
		next = held
	}
}

// getResumeTime returns the source time before which the held candidates have no media.
func (s *EncoderSession) getResumeTime() time.Duration {
	for index := range s.Held {
		switch held := &s.Held[index]; {
		case held.Kind == upload.KindMedia:
			return held.getStart()
		case held.IsOperatorEnd:
			// It precedes every segment that was completed after the request.
			return held.MinEnd - held.TargetDuration
		case held.Kind == upload.KindEnd:
			return held.MinEnd + held.EndDelay
		}
	}
	return s.Last.MinEnd
}

func (s *EncoderSession) takeOldest() Candidate {
	oldest := s.Held[0]
	if s.Held = s.Held[1:]; len(s.Held) == 0 {
		s.Held = nil
	}
	return oldest
}
