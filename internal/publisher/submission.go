package publisher

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// MaxSourceStateLength bounds Submission.SourceState, which shares the header of a spool file with the entry.
const MaxSourceStateLength = 256 << 10

// Submission is the next segment of a channel, in all renditions.
type Submission struct {
	Channel        string
	Duration       time.Duration
	TargetDuration time.Duration
	Container      media.Container
	// Session identifies the encoder process among those of the channel on this publisher. Each session's submissions are in order.
	Session uint64
	// SessionName is optional, and identifies the session in the origin's status. It is one line of UTF-8.
	SessionName string
	// ContinuedSession, unless 0, is the earlier session whose clock and encoding this one continues.
	ContinuedSession uint64
	// MayBeStandby means that the encoder of ContinuedSession may only be late. It then keeps the channel until it is idle.
	MayBeStandby bool `json:"-"`
	// AudioLag is how long before the last frame the separate audio ends.
	AudioLag time.Duration
	// HasSharedTimestamps means that all encoders of the channel give one frame the same timestamp.
	HasSharedTimestamps bool
	// HasEndList means that the encoder has sent EXT-X-ENDLIST.
	HasEndList bool `json:"-"`
	// HasStoppedTrack is as in upload.Candidate.
	HasStoppedTrack bool `json:"-"`
	// Discontinuity marks a timestamp or encoding change since the previous submission.
	Discontinuity bool
	// HasEncoderDate means that ProgramTime is the encoder's, and no estimate.
	HasEncoderDate bool `json:"-"`
	// ResumesSource says that the encoder is that of the previous process, and may be retrying what that one has missed.
	ResumesSource bool `json:"-"`
	// FollowsLastSegment says that its playlists list it directly after that process's last entry, without a discontinuity.
	FollowsLastSegment bool `json:"-"`
	// SourceState is spooled atomically with the submission, for Publisher.GetLastSubmission after a crash.
	SourceState json.RawMessage `json:"-"`
	// HoldDuration is how long the source held the complete segments, which is no part of its cadence.
	HoldDuration time.Duration
	// AssemblyDelay is how long before that hold the first rendition had arrived. It is no delay of the encoder.
	AssemblyDelay time.Duration `json:"-"`
	// Renditions is in ascending order of Bitrate. The publisher computes Length and Digest.
	Renditions []media.Rendition
	media.Program
	// Omissions names what the source cannot carry.
	Omissions []string
	// Segments has an element for each rendition and then for each track. An empty one is a gap.
	Segments [][]byte
}

// newRecord validates the submission and describes its segments.
func (s *Submission) newRecord(publisherID uint64) (*record, error) {
	if expected := len(s.Renditions) + len(s.Tracks); len(s.Segments) != expected {
		return nil, fmt.Errorf("submission must have one segment per rendition and track, got %d and %d", len(s.Segments), expected)
	}
	entry := upload.Entry{
		Channel: s.Channel, Sequence: 1, PublisherID: publisherID, Duration: s.Duration, TargetDuration: s.TargetDuration, HoldDuration: min(s.HoldDuration, s.TargetDuration),
		Container: s.Container, Discontinuity: s.Discontinuity, Renditions: s.Renditions, Program: s.Program, Omissions: s.Omissions,
	}
	descriptions := detachSegments(&entry)
	for index, segment := range s.Segments {
		rendition := descriptions.GetSegment(index)
		rendition.Late = false
		if len(segment) == 0 {
			markGap(rendition)
		} else {
			rendition.Length, rendition.Digest = len(segment), media.ComputeDigest(segment)
		}
	}
	if err := repairEntry(&entry); err != nil {
		return nil, fmt.Errorf("invalid submission: %w", err)
	}
	delay := s.AssemblyDelay + s.HoldDuration
	stored := &record{
		Version: spoolVersion, Session: s.Session, ContinuedSession: s.ContinuedSession, AudioLag: s.AudioLag, HasSharedTimestamps: s.HasSharedTimestamps,
		Entry: entry, SubmitTime: time.Now().Add(-delay), HoldDuration: delay, SourceState: s.SourceState, resumesSource: s.ResumesSource,
		mayBeStandby: s.MayBeStandby, HasEndList: s.HasEndList, HasStoppedTrack: s.HasStoppedTrack,
	}
	// The origin would refuse the segments along with an invalid name.
	if named := (upload.Entry{Channel: s.Channel, Candidate: upload.Candidate{Session: 1, Index: 1, Kind: upload.KindIdle, Name: s.SessionName}}); named.Validate() == nil {
		stored.SessionName = s.SessionName
	}
	return stored, nil
}

func markGap(rendition *media.Rendition) {
	rendition.Length, rendition.Digest, rendition.InitLength, rendition.IsFiller = 0, media.Digest{}, 0, false
}

// detachSegments gives entry its own copy of the segments' descriptions, and returns a view through which they can be changed.
func detachSegments(entry *upload.Entry) *media.Entry {
	entry.Renditions, entry.Tracks = slices.Clone(entry.Renditions), slices.Clone(entry.Tracks)
	return &media.Entry{Renditions: entry.Renditions, Program: entry.Program}
}
