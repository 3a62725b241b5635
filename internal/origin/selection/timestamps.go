package selection

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// wrapPeriod is the range of an MPEG-TS timestamp. An encoder that started before its input wrapped counts on, also in fMP4,
	// and one that started later does not. So all timestamps are compared modulo this period.
	wrapPeriod = 1 << 33 * time.Second / 90_000
	// maxEncoderSkew bounds the difference between the delays of two encoders. Timestamps that imply more are unrelated.
	maxEncoderSkew = 30 * time.Second
	// maxTimestampError covers the rounding of durations, and is less than a frame at 60 frames/s.
	maxTimestampError = 15 * time.Millisecond
	// maxTimestampOffsetCount bounds Selector.TimestampOffsets.
	maxTimestampOffsetCount = 16
)

// alignCandidate converts the bounds of next to the channel's source time. last is as in selectInput.
func (s *Selector) alignCandidate(next, last *Candidate, clock time.Duration) {
	next.MinEnd, next.MaxEnd = next.MinEnd+s.Drift, next.MaxEnd+s.Drift
	end := last.MinEnd
	switch {
	case next.HasTimestamp && s.IsVersion7:
		next.TimestampOffset = s.rejoinInput(next, s.selectInput(next, last, clock))
		end = next.applyOffset(next.TimestampOffset)
	case next.HasTimestamp:
		next.TimestampOffset = s.selectTimestampOffset(next, last)
		end = next.applyOffset(next.TimestampOffset)
	case last.TimestampOffset == 0 || next.hasPictures():
		return
	case next.Kind == upload.KindGap:
		next.TimestampOffset, end = last.TimestampOffset, end+next.Duration
	default:
		next.TimestampOffset = last.TimestampOffset
	}
	next.Drift = s.Drift + next.measureDeviation(end)
	next.MinEnd, next.MaxEnd = end, end
}

// hasInputRestarted reports whether first, which begins a session, has timestamps that the timeline has passed, although it has started after all other encoders stopped.
// In an open stream, that of another publisher counts as an encoder with a longer delay.
func (s *Selector) hasInputRestarted(first *Candidate) bool {
	if s.IsOpen && first.PublisherID != s.Newest.PublisherID {
		return false
	}
	newest := &s.NewestPictures
	return newest.TimestampOffset != 0 && first.applyOffset(newest.TimestampOffset)-maxTimestampError <= s.VideoEnd && first.getStart() > newest.MinEnd &&
		!slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
			return other.Last.Session != first.Session && (len(other.Held) > 0 || s.IsOpen && other.isRunning())
		})
}

// applyOffset returns EndTimestamp plus offset, in the period that is nearest to the estimate.
func (c *Candidate) applyOffset(offset time.Duration) time.Duration {
	end := c.EndTimestamp + offset
	return end + (c.MinEnd - end).Round(wrapPeriod)
}

// measureDeviation returns how far end is after MaxEnd, or as a negative value how far it is before MinEnd.
func (c *Candidate) measureDeviation(end time.Duration) time.Duration {
	return end - min(max(end, c.MinEnd), c.MaxEnd)
}

// isTruncated reports whether the next candidate of session is the short last segment of a stopped encoder,
// of which an aligned session has the whole, or is about to. Appending both would repeat its frames.
func (s *Selector) isTruncated(session *EncoderSession, clock time.Duration) bool {
	next := &session.Held[0]
	if !next.hasPictures() || next.Shortfall <= maxTimestampError || session.findLastPictures() > 0 {
		return false
	}
	if s.awaitsUnknownStandby(session, clock) {
		return true
	}
	isWhole := func(held Candidate) bool {
		return held.hasPictures() && (held.getStart()-next.getStart()).Abs() <= maxTimestampError && held.MinEnd > next.MinEnd+maxTimestampError
	}
	return slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return next.isAlignedWith(&other.Last) && !other.IsRewound && (other.IsLive(clock) && other.Last.MinEnd < next.getExpiryTime() || slices.ContainsFunc(other.Held, isWhole))
	})
}

// awaitsUnknownStandby reports whether the next candidate of session, which is short, waits for a standby that has not uploaded yet and can
// begin with its whole. Such a standby continues the stream until its end is due, so the candidate waits for that end.
func (s *Selector) awaitsUnknownStandby(session *EncoderSession, clock time.Duration) bool {
	next, timeout := &session.Held[0], reconnectTimeout
	isEnding := func(other *EncoderSession) bool {
		return len(other.Held) > 0 && other.Last.Kind == upload.KindEnd && (other == session || other.Last.IsOperatorEnd)
	}
	if s.IsVersion8 && !slices.ContainsFunc(s.Sessions, isEnding) {
		timeout = maxEncoderSkew + next.TargetDuration + leaseMargin
	}
	return s.IsVersion7 && next.HasTimestamp && next.HasEndList && clock < next.SaveClock+timeout &&
		!slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool { return other != session && other.holdsMedia() })
}
