package upload

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// The endpoints of an origin replica. The version is that of the manifest and of the replies.
const (
	// EntriesPath takes a POST of a manifest followed by its segments, and replies with a Result.
	EntriesPath = "/upload/v3/entries"
	// ChannelsPath, followed by a channel name, replies with a quorum-confirmed ChannelReply.
	// A shield or steering node serves it without a name, and replies with its ShieldStatus.
	ChannelsPath = "/upload/v3/channels/"
	// HealthPath replies with status 204 if the replica accepts uploads.
	HealthPath = "/upload/v3/health"
)

// ReceiptHeader with any value asks for status 102 once the replica has stored the segments of an upload.
const ReceiptHeader = "Spillway-Confirm-Receipt"

// BacklogHeader with any value lets live uploads go first, and asks for status 103 once the upload's turn at the replica has come and its first entries are stored.
const BacklogHeader = "Spillway-Backlog"

// ProgressHeader with any value asks for status 100 in each ProgressInterval in which bytes of the upload arrive.
const (
	ProgressHeader   = "Spillway-Report-Progress"
	ProgressInterval = time.Second
)

const (
	// MaxEntryCount bounds one upload, and so one entry of the origin's log.
	MaxEntryCount = 64
	// MaxDuration bounds a segment's duration. It is far above any live encoder's setting.
	MaxDuration = 10 * time.Minute
	// MinTargetDuration bounds the period of the timers that nodes derive from a target duration.
	MinTargetDuration = time.Millisecond
	// MaxBitrate is in bit/s. It keeps the sum over all viewers from overflowing.
	MaxBitrate = 100_000_000_000
	// MaxSequence suffices for over 100 years of 1 ms segments.
	MaxSequence = 1 << 42
	// MaxMediaTime bounds a timeline at 146 years.
	MaxMediaTime time.Duration = 1 << 62
	// MaxOmissionCount bounds Entry.Omissions.
	MaxOmissionCount = 16
)

// Entry asks the origin to save one sequence number of a channel.
type Entry struct {
	Channel  string `json:"channel"`
	Sequence uint64 `json:"sequence"`
	// PublisherID identifies the source of the segments. One source at a time may extend a channel.
	PublisherID    uint64          `json:"publisher_id"`
	Duration       time.Duration   `json:"duration"`
	TargetDuration time.Duration   `json:"target_duration"`
	Container      media.Container `json:"container,omitempty"`
	Discontinuity  bool            `json:"discontinuity,omitempty"`
	// HoldDuration is how long the publisher held the complete entry.
	HoldDuration time.Duration `json:"hold_duration,omitempty"`
	// IsLate restricts the Entry to filling gaps of a saved sequence number.
	IsLate     bool              `json:"late,omitempty"`
	Renditions []media.Rendition `json:"renditions"`
	media.Program
	// Omissions names what the encoder sends and the publisher cannot carry. The origin's status shows the newest.
	Omissions []string `json:"omissions,omitempty"`
	// Known is the latest end of the channel that the origin has ever reported. An origin that is behind it has lost entries.
	Known ChannelStatus `json:"known,omitzero"`
	// Candidate replaces Sequence for an encoder's segments, which the origin selects and numbers.
	Candidate Candidate `json:"candidate,omitzero"`
	// Source is optional. The origin reports the newest in the channel's Lease.
	Source Source `json:"source,omitzero"`
	// Reservation occurs only in a log of version 5. Sequence follows its gaps.
	Reservation Reservation `json:"reservation,omitzero"`
}

// Reservation describes gaps before the first entry of a takeover, for the backlog of the previous publisher.
type Reservation struct {
	Count uint64 `json:"count"`
	// Duration is that of each gap.
	Duration time.Duration `json:"duration"`
}

// Outcome is the origin's decision on an Entry.
type Outcome string

// Every outcome is decided by the replicated log, so all replicas give the same one.
const (
	// Saved means that two replicas hold the entry and its segments on disk.
	Saved Outcome = "saved"
	// Conflict means that the sequence number holds other bytes, has expired, or is not the next one.
	// A candidate never has this outcome.
	Conflict Outcome = "conflict"
	// ChannelBusy means that another publisher has extended the channel recently. For a candidate it
	// means that the channel is at its limit of sessions or of held candidates. The publisher repeats the upload later.
	ChannelBusy Outcome = "channel_busy"
	// TooManyChannels means that the origin has reached its limit of channels.
	TooManyChannels Outcome = "too_many_channels"
)

// Result is the reply to an upload, whose entries are processed in order until one is refused.
type Result struct {
	SavedCount int `json:"saved_count"`
	// Outcome is that of the entry at index SavedCount, or Saved if there is none.
	Outcome Outcome `json:"outcome"`
	// Decisions has an element for each saved candidate.
	Decisions []Decision `json:"decisions,omitempty"`
	ChannelStatus
}

// Segment identifies the bytes of one rendition of an Entry.
type Segment struct {
	Digest media.Digest
	Length int
}

// ListSegments returns the segments of entries in the order of an upload's body: each entry's
// from the highest bitrate down, so that the replicas copy the largest while the others arrive, and then its tracks.
func ListSegments(entries []Entry) []Segment {
	var segments []Segment
	for index := range entries {
		segments = AppendSegments(segments, entries[index].Renditions, entries[index].Tracks...)
	}
	return segments
}

// AppendSegments appends the segments that are not gaps: the renditions, last first, and then the tracks.
// A saved entry also refers to the filler that its late segments have replaced.
func AppendSegments(segments []Segment, renditions []media.Rendition, tracks ...media.Track) []Segment {
	for _, rendition := range slices.Backward(renditions) {
		segments = appendSegment(segments, &rendition)
	}
	for index := range tracks {
		segments = appendSegment(segments, &tracks[index].Rendition)
	}
	return segments
}

func appendSegment(segments []Segment, rendition *media.Rendition) []Segment {
	if rendition.IsGap() {
		return segments
	}
	if rendition.ReplacedFiller != nil {
		segments = appendSegment(segments, &rendition.ReplacedFiller.Rendition)
	}
	return append(segments, Segment{rendition.Digest, rendition.Length})
}
