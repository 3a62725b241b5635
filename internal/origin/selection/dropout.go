package selection

import "time"

// Pause is a silence of an encoder, after which its first segment can be old or new.
type Pause struct {
	// Start is the end of the last candidate before it, and End the latest start of the first after it.
	Start, End time.Duration
	// HasDiscontinuity means that the encoder's timestamps do not continue across it.
	HasDiscontinuity bool
}

// findPause returns the newest Pause of the session of c. previous is the candidate before it, or zero.
func (c *Candidate) findPause(previous *Candidate) Pause {
	if !c.FollowsIdle || !c.hasPictures() {
		return previous.Pause
	}
	return Pause{previous.MinEnd, c.MaxEnd - c.Shortfall - c.Duration, c.HasDiscontinuity}
}

// getMissingEnd returns up to where the channel lacks the media that candidate has within s.
// Two encoders that pause and resume together have lost their common input, so neither has media of that time.
func (s *Skip) getMissingEnd(candidate *Candidate) time.Duration {
	switch pause := candidate.Pause; {
	case s.Pause == Pause{} || max((pause.Start-s.Pause.Start).Abs(), (pause.End-s.Pause.End).Abs()) >= candidate.TargetDuration:
		return s.End
	case pause.HasDiscontinuity || s.Pause.HasDiscontinuity:
		return min(s.End, s.Pause.End)
	}
	return s.Start
}
