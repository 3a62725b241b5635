package selection

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// Candidate is one record of a session. Fields without a comment are those of upload.Entry and upload.Candidate.
type Candidate struct {
	upload.CandidateKey
	Kind                                upload.CandidateKind
	PublisherID, ContinuedSession       uint64
	Duration, TargetDuration            time.Duration
	Lag, AudioLag, SpoolDelay, EndDelay time.Duration
	IsOperatorEnd, MayBeStandby         bool
	HasEndList, HasStoppedTrack         bool
	HasRestoredAges                     bool
	// HasDiscontinuity is Entry.Discontinuity.
	HasDiscontinuity bool
	Tracks           Tracks
	// MissingMask has a bit for each rendition and track that lacks the encoder's media. The Selector keeps it from version 8 on.
	MissingMask uint64
	// PartialMask has the bit of each track that lacks only some of its files. The Selector keeps it from version 9 on.
	PartialMask uint64
	// Length is the size of its segments in bytes. HasEncoderSegment is false if all of them are filler.
	Length            int
	HasEncoderSegment bool
	// MinEnd and MaxEnd bound the source time of its last frame. They are positive.
	MinEnd, MaxEnd time.Duration
	// EndTimestamp is the end of that frame by the timestamps that the encoders share, if HasTimestamp.
	EndTimestamp time.Duration
	HasTimestamp bool

	// The Selector sets the remaining fields.
	SaveClock   time.Duration
	FollowsIdle bool
	// Pause is the newest of its session, or zero.
	Pause Pause
	// LiveTracks is Tracks without late segments.
	LiveTracks Tracks
	// AwaitsAudio means that only its successor can show whether its audio is late or has stopped.
	AwaitsAudio bool
	// AudioLead is how long before its pictures its audio begins, because its predecessor has deferred that.
	AudioLead time.Duration
	// Predecessor is the candidate after which this one is no discontinuity, or zero.
	Predecessor upload.CandidateKey
	// Shortfall is how much shorter it is than the previous candidate of its session, or else than TargetDuration.
	Shortfall time.Duration
	// TimestampOffset is 0 if MinEnd is an estimate. Otherwise it and Drift are as in Selector.
	TimestampOffset, Drift time.Duration
	// GapDuration is the part of an exact MinEnd that follows the last timestamp of its session.
	GapDuration time.Duration
	// Position is the duration of its session up to its end.
	Position time.Duration
	// EarliestStart and LatestEnd bound its source time without the assumptions about its encoder's pace that MinEnd and MaxEnd make.
	// The caller of SaveCandidate sets LatestEnd to the time at which the publisher received it.
	EarliestStart, LatestEnd time.Duration
}

// Decision is the final state of a Candidate.
type Decision struct {
	Candidate
	State upload.CandidateState
	// The next three fields belong to upload.StateAppended. The last two of them are as in media.Entry.
	IsDiscontinuity, BeginsEncoder bool
	HoldDuration                   time.Duration
	// SkippedBy belongs to upload.StateMissed. It is the appended candidate that has passed its time, or zero.
	SkippedBy upload.CandidateKey
	// NeedsCopy belongs to upload.StateCovered. It means that only an estimate shows its frames in the timeline.
	NeedsCopy bool
}

func (c *Candidate) getStart() time.Duration { return c.MinEnd - c.Duration }

func (c *Candidate) hasPictures() bool {
	return c.Kind == upload.KindMedia && c.Duration > media.RemainderDuration
}

func (c *Candidate) isShort() bool { return c.hasPictures() && c.Shortfall > 2*frameTolerance }

func (c *Candidate) isBacklog() bool { return c.SpoolDelay > c.TargetDuration }

func (c *Candidate) beginsSession() bool { return c.Predecessor.Session != c.Session }

// isAlignedWith reports whether shared timestamps give the exact time between c and other.
func (c *Candidate) isAlignedWith(other *Candidate) bool {
	return c.TimestampOffset != 0 && c.TimestampOffset == other.TimestampOffset
}

// getTimestampError bounds the error of an exact MinEnd. It is 0 for an estimate.
func (c *Candidate) getTimestampError() time.Duration {
	if c.TimestampOffset == 0 {
		return 0
	}
	return min(maxTimestampError, c.Duration/2)
}

// getExpiryTime returns the source time from which the timeline has passed c.
func (c *Candidate) getExpiryTime() time.Duration {
	switch {
	case c.IsOperatorEnd:
		// The request can overtake the encoder's last segment.
		return c.MaxEnd + c.TargetDuration
	case c.Kind == upload.KindGap:
		return c.MaxEnd - c.Duration/2
	}
	return c.MaxEnd - c.getTimestampError()
}
