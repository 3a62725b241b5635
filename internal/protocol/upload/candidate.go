package upload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// CandidatesPath is EntriesPath for the candidates of one channel, in the order of the publisher's spool.
const CandidatesPath = "/upload/v4/candidates"

// DecisionsPath takes a POST of a DecisionQuery, and replies with a DecisionReply. The replica may be behind the log.
const DecisionsPath = "/upload/v4/decisions"

// MaxAge bounds the magnitude of a Candidate's ages and of its SpoolDelay at 10 years.
const MaxAge = 10 * 365 * 24 * time.Hour

// CandidateKind is the type of a Candidate.
type CandidateKind uint8

// The values are part of the disk and wire formats.
const (
	// KindMedia has the encoder's media in at least one rendition, or is a remainder of its audio and cues.
	KindMedia CandidateKind = iota
	// KindGap is time for which the session has no rendition. Its renditions are filler or gaps.
	KindGap
	// KindEnd proposes the end of the stream. Its times are those of the session's last frame, or of an operator's request.
	KindEnd
	// KindIdle states that the encoder has been silent for 1.5 target durations since the candidate Index, or has stopped.
	// It becomes no entry, uses up no Index, and needs only Entry.Channel, Session and Index.
	KindIdle
)

// Candidate identifies an Entry within an encoder session, and states the source time of its media.
type Candidate struct {
	// Session is not 0, and is unique among all publishers. With Index it is the idempotency key.
	// An Entry with IsLate repeats the Session, Index and source time of the candidate whose gaps it fills.
	Session uint64 `json:"session,string"`
	// Index is not 0, and rises within a session, also after a restore of the spool.
	Index uint64        `json:"index,string"`
	Kind  CandidateKind `json:"kind,omitempty"`
	// Name is optional. It identifies the session to an operator, in the origin's status.
	Name string `json:"name,omitempty"`
	// ContinuedSession, unless 0, is the session after whose last candidate this session's first is no discontinuity.
	ContinuedSession uint64 `json:"continued_session,omitempty,string"`
	// MayBeStandby means that the encoder of ContinuedSession may only be late. Otherwise that session counts as idle.
	MayBeStandby bool `json:"may_be_standby,omitempty"`
	// MinEndAge and MaxEndAge bound the time from the production of the last frame until the upload began.
	// MinEndAge is at most MaxEndAge. A negative age counts as 0.
	MinEndAge time.Duration `json:"min_end_age"`
	MaxEndAge time.Duration `json:"max_end_age"`
	// HasRestoredAges means that an earlier process has spooled the candidate, so that its ages have the error of any step of the wall clock since.
	HasRestoredAges bool `json:"restored_ages,omitempty"`
	// Lag is the part of MinEndAge by which the encoder has fallen behind. It may also be pauses of the source.
	Lag time.Duration `json:"lag,omitempty"`
	// AudioLag is how long before that frame the separate audio ends.
	AudioLag time.Duration `json:"audio_lag,omitempty"`
	// SpoolDelay is how long the candidate has waited in the spool.
	SpoolDelay time.Duration `json:"spool_delay,omitempty"`
	// EndDelay belongs to KindEnd. Media of any session that begins within it continues the stream.
	EndDelay time.Duration `json:"end_delay,omitempty"`
	// IsOperatorEnd marks a KindEnd that does not wait for unreachable sessions. It is a session of its own.
	IsOperatorEnd bool `json:"operator_end,omitempty"`
	// HasStoppedTrack means that the entry lacks a rendition or audio track which the encoder no longer sends.
	HasStoppedTrack bool `json:"stopped_track,omitempty"`
	// HasEndList means that the encoder has announced its end, for which KindEnd follows later.
	HasEndList bool `json:"end_list,omitempty"`
	// HasSharedTimestamps means that the renditions' FirstTimestamp aligns the session exactly with other such sessions.
	// The ages are still required. They align a candidate whose renditions have no TimeScale.
	HasSharedTimestamps bool `json:"shared_timestamps,omitempty"`
}

// CandidateState is what the origin has done with a saved candidate.
type CandidateState string

// Only StateUnknown and StateHeld can change later.
const (
	// StateUnknown means that the replica has no record of the candidate. It occurs only in a DecisionReply.
	StateUnknown CandidateState = "unknown"
	// StateHeld means that the origin keeps the candidate until it can decide.
	StateHeld CandidateState = "held"
	// StateAppended means that the candidate is an entry of its channel.
	StateAppended CandidateState = "appended"
	// StateMissed means that the timeline had skipped its time. It is an entry of the channel's missed media.
	StateMissed CandidateState = "missed"
	// StateCovered means that it adds nothing to the timeline, or has expired. Without a proof of that, the origin keeps a copy among the missed media.
	StateCovered CandidateState = "covered"
)

// Decision is the state of one candidate at the end of its upload.
type Decision struct {
	State CandidateState `json:"state"`
	// Sequence is that of the entry in StateAppended and StateMissed, and otherwise 0.
	Sequence uint64 `json:"sequence,omitempty"`
}

// CandidateKey identifies a candidate of a channel.
type CandidateKey struct {
	Session uint64 `json:"session,string"`
	Index   uint64 `json:"index,string"`
}

// DecisionQuery asks for the states of up to MaxEntryCount candidates.
type DecisionQuery struct {
	Channel string         `json:"channel"`
	Keys    []CandidateKey `json:"keys"`
}

// DecisionReply has a Decision for each of DecisionQuery.Keys.
type DecisionReply struct {
	Decisions []Decision `json:"decisions"`
}

// GetKey returns the Session and Index of c.
func (c *Candidate) GetKey() CandidateKey { return CandidateKey{c.Session, c.Index} }

// IsCandidate reports whether the origin selects and numbers e.
func (e *Entry) IsCandidate() bool { return e.Candidate != Candidate{} }

// DeriveKind returns the Candidate.Kind that the content of e requires, unless e is a KindIdle.
func (e *Entry) DeriveKind() CandidateKind {
	switch {
	case e.IsEnd:
		return KindEnd
	case slices.ContainsFunc(e.Renditions, isEncoderSegment), e.Duration == media.RemainderDuration:
		return KindMedia
	}
	return KindGap
}

// HasEncoderSegment reports whether some rendition or track of e is neither a gap nor filler.
func (e *Entry) HasEncoderSegment() bool {
	return slices.ContainsFunc(e.Renditions, isEncoderSegment) ||
		slices.ContainsFunc(e.Tracks, func(track media.Track) bool { return track.HasMedia() && !track.IsDeferred })
}

func isEncoderSegment(rendition media.Rendition) bool {
	return rendition.HasMedia()
}

// validateCandidate checks the fields by which a candidate differs from a numbered Entry.
func (e *Entry) validateCandidate() error {
	switch candidate := &e.Candidate; {
	case candidate.Session == 0 || candidate.Index == 0:
		return fmt.Errorf("session and index must not be 0, got %d and %d", candidate.Session, candidate.Index)
	case e.Sequence != 0:
		return fmt.Errorf("the entry must have no sequence, got %d", e.Sequence)
	case candidate.Kind == KindIdle && (e.IsLate || len(AppendSegments(nil, e.Renditions, e.Tracks...)) > 0):
		return errors.New("an idle candidate must not be late or have a segment")
	case candidate.Kind > KindIdle || candidate.Kind != KindIdle && !e.IsLate && candidate.Kind != e.DeriveKind():
		return fmt.Errorf("kind must be %d for the content of the entry, got %d", e.DeriveKind(), candidate.Kind)
	case candidate.IsOperatorEnd && candidate.Kind != KindEnd:
		return fmt.Errorf("operator_end requires kind %d, got %d", KindEnd, candidate.Kind)
	case candidate.MinEndAge < -MaxAge || candidate.MinEndAge > candidate.MaxEndAge || candidate.MaxEndAge > MaxAge:
		return fmt.Errorf("min_end_age and max_end_age must be ascending and within %s, got %s and %s", MaxAge, candidate.MinEndAge, candidate.MaxEndAge)
	case candidate.Lag < 0 || candidate.Lag > MaxAge:
		return fmt.Errorf("lag must be in [0s, %s], got %s", MaxAge, candidate.Lag)
	case candidate.SpoolDelay.Abs() > MaxAge || candidate.AudioLag.Abs() > MaxAge || candidate.EndDelay.Abs() > MaxAge:
		return fmt.Errorf("spool_delay, audio_lag and end_delay must be within %s, got %s, %s and %s", MaxAge, candidate.SpoolDelay, candidate.AudioLag, candidate.EndDelay)
	}
	return nameField("name", validateText(e.Candidate.Name))
}

// ValidateEndpoint reports the first of entries that the endpoint path does not take.
func ValidateEndpoint(path string, entries []Entry) error {
	for index := range entries {
		switch entry := &entries[index]; {
		case entry.IsCandidate() != (path == CandidatesPath):
			return fmt.Errorf("manifest entry %d: %s takes entries with a candidate, and %s those with a sequence", index, CandidatesPath, EntriesPath)
		case entry.IsCandidate() && entry.Channel != entries[0].Channel:
			return fmt.Errorf("manifest entry %d: channel must be %q like that of the first candidate, got %q", index, entries[0].Channel, entry.Channel)
		}
	}
	return nil
}
