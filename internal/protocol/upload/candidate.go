package upload

import "time"

// CandidateKind is the type of a Candidate.
type CandidateKind uint8

// The values are part of the disk and wire formats.
const (
	// KindMedia has the encoder's media in at least one rendition.
	KindMedia CandidateKind = iota
	// KindGap is time for which the session has no rendition. Its segments are filler or gaps.
	KindGap
	// KindEnd proposes the end of the stream. Its times are those of the session's last frame, or of an operator's request.
	KindEnd
	// KindIdle states that the publisher is connected and the encoder is silent. It becomes no entry.
	KindIdle
)

// Candidate identifies an Entry within an encoder session, and states the source time of its media.
type Candidate struct {
	// Session is not 0, and is unique among all publishers. With Index it is the idempotency key, also of late segments.
	Session uint64 `json:"session,string"`
	// Index rises within a session, also after a restore of the spool.
	Index uint64        `json:"index,string"`
	Kind  CandidateKind `json:"kind,omitempty"`
	// ContinuedSession, unless 0, is the session after whose last candidate this session is no discontinuity.
	ContinuedSession uint64 `json:"continued_session,omitempty,string"`
	// MinEndAge and MaxEndAge bound the time from the production of the last frame until the upload began.
	MinEndAge time.Duration `json:"min_end_age"`
	MaxEndAge time.Duration `json:"max_end_age"`
	// AudioLag is how long before that frame the separate audio ends.
	AudioLag time.Duration `json:"audio_lag,omitempty"`
	// SpoolDelay is how long the candidate has waited in the spool.
	SpoolDelay time.Duration `json:"spool_delay,omitempty"`
	// HasSharedTimestamps means that the renditions' FirstTimestamp aligns the session exactly with other such sessions.
	HasSharedTimestamps bool `json:"shared_timestamps,omitempty"`
}
