// Package upload is the protocol with which a publisher saves segments at the
// origin. Any replica accepts an upload, and repeating one is safe.
package upload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// The endpoints of an origin replica. The version is that of the manifest and of the replies.
const (
	// EntriesPath takes a POST of a manifest followed by its segments, and replies with a Result.
	EntriesPath = "/upload/v1/entries"
	// ChannelsPath, followed by a channel name, replies with a quorum-confirmed ChannelStatus.
	ChannelsPath = "/upload/v1/channels/"
	// HealthPath replies with status 204 if the replica accepts uploads.
	HealthPath = "/upload/v1/health"
)

const (
	// MaxEntryCount bounds one upload, and so one entry of the origin's log.
	MaxEntryCount = 64
	// MaxDuration bounds a segment's duration. It is far above any live encoder's setting.
	MaxDuration = 10 * time.Minute
	// maxCodecsLength bounds the only free text in an Entry.
	maxCodecsLength = 128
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
	// IsLate restricts the Entry to filling gaps of a saved sequence number.
	IsLate     bool              `json:"late,omitempty"`
	Renditions []media.Rendition `json:"renditions"`
}

// Outcome is the origin's decision on an Entry.
type Outcome string

// Every outcome is decided by the replicated log, so all replicas give the same one.
const (
	// Saved means that two replicas hold the entry and its segments on disk.
	Saved Outcome = "saved"
	// Conflict means that the sequence number holds other bytes, has expired, or is not the next one.
	Conflict Outcome = "conflict"
	// ChannelBusy means that another publisher has extended the channel recently.
	ChannelBusy Outcome = "channel_busy"
	// TooManyChannels means that the origin has reached its limit of channels.
	TooManyChannels Outcome = "too_many_channels"
)

// ChannelStatus is the end of a channel's timeline.
type ChannelStatus struct {
	// LastSequence is 0 if the channel has never had a saved entry.
	LastSequence uint64 `json:"last_sequence"`
}

// Result is the reply to an upload, whose entries are processed in order until one is refused.
type Result struct {
	SavedCount int `json:"saved_count"`
	// Outcome is that of the entry at index SavedCount, or Saved if there is none.
	Outcome Outcome `json:"outcome"`
	ChannelStatus
}

// Segment identifies the bytes of one rendition of an Entry.
type Segment struct {
	Digest media.Digest
	Length int
}

// ListSegments returns the segments of entries in the order of an upload's body: each entry's
// from the highest bitrate down, so that the replicas copy the largest while the others arrive.
func ListSegments(entries []Entry) []Segment {
	var segments []Segment
	for index := range entries {
		segments = AppendSegments(segments, entries[index].Renditions)
	}
	return segments
}

// AppendSegments appends the renditions that are not gaps to segments, last first.
func AppendSegments(segments []Segment, renditions []media.Rendition) []Segment {
	for _, rendition := range slices.Backward(renditions) {
		if !rendition.IsGap() {
			segments = append(segments, Segment{rendition.Digest, rendition.Length})
		}
	}
	return segments
}

// Validate reports the first field that is outside the limits of package media.
func (e *Entry) Validate() error {
	if err := media.ValidateChannelName(e.Channel); err != nil {
		return err
	}
	switch {
	case e.Sequence == 0:
		return errors.New("sequence must be at least 1, got 0")
	case e.Duration <= 0 || e.Duration > MaxDuration:
		return fmt.Errorf("duration must be in (0s, %s], got %s", MaxDuration, e.Duration)
	case e.TargetDuration <= 0 || e.TargetDuration > MaxDuration:
		return fmt.Errorf("target_duration must be in (0s, %s], got %s", MaxDuration, e.TargetDuration)
	case e.Container > media.ContainerFMP4:
		return fmt.Errorf("container must be at most %d, got %d", media.ContainerFMP4, e.Container)
	case len(e.Renditions) == 0 || len(e.Renditions) > media.MaxRenditionCount:
		return fmt.Errorf("renditions must have 1 to %d elements, got %d", media.MaxRenditionCount, len(e.Renditions))
	case !slices.IsSortedFunc(e.Renditions, func(a, b media.Rendition) int { return cmp.Compare(a.Bitrate, b.Bitrate) }):
		return errors.New("renditions must be in ascending order of bitrate")
	}
	for index := range e.Renditions {
		if err := validateRendition(&e.Renditions[index]); err != nil {
			return fmt.Errorf("renditions[%d]: %w", index, err)
		}
	}
	return nil
}

func validateRendition(rendition *media.Rendition) error {
	switch {
	case rendition.Bitrate <= 0:
		return fmt.Errorf("bitrate must be positive, got %d", rendition.Bitrate)
	case rendition.Length < 0 || rendition.Length > media.MaxSegmentLength:
		return fmt.Errorf("length must be in [0, %d], got %d", media.MaxSegmentLength, rendition.Length)
	case rendition.InitLength < 0 || rendition.InitLength > rendition.Length:
		return fmt.Errorf("init_length must be in [0, %d], got %d", rendition.Length, rendition.InitLength)
	case rendition.Width < 0 || rendition.Height < 0:
		return fmt.Errorf("width and height must not be negative, got %d and %d", rendition.Width, rendition.Height)
	case len(rendition.Codecs) > maxCodecsLength:
		return fmt.Errorf("codecs must have at most %d bytes, got %d", maxCodecsLength, len(rendition.Codecs))
	}
	return nil
}
