// Package upload is the protocol with which a publisher saves segments at the
// origin. Any replica accepts an upload, and repeating one is safe.
package upload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// The endpoints of an origin replica. The version is that of the manifest and of the replies.
const (
	// EntriesPath takes a POST of a manifest followed by its segments, and replies with a Result.
	EntriesPath = "/upload/v3/entries"
	// ChannelsPath, followed by a channel name, replies with a quorum-confirmed ChannelReply.
	// A shield serves it without a name, and replies with its ShieldStatus.
	ChannelsPath = "/upload/v3/channels/"
	// HealthPath replies with status 204 if the replica accepts uploads.
	HealthPath = "/upload/v3/health"
)

const (
	// MaxEntryCount bounds one upload, and so one entry of the origin's log.
	MaxEntryCount = 64
	// MaxDuration bounds a segment's duration. It is far above any live encoder's setting.
	MaxDuration = 10 * time.Minute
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
	// Source is optional. The origin reports the newest in the channel's Lease.
	Source Source `json:"source,omitzero"`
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
	// End and Discontinuity are the media time and the count of discontinuities after that entry.
	End           time.Duration `json:"end,omitempty"`
	Discontinuity uint32        `json:"discontinuity,omitempty"`
	// TimelineID identifies the log in which the numbering began. It is 0 from a shield.
	TimelineID uint64 `json:"timeline_id,omitempty,string"`
	// SavedAt tells that entry from another upload of its sequence number. Only a shield sets it.
	SavedAt time.Time `json:"saved_at,omitzero"`
}

// SelectLater returns the status with the higher LastSequence.
func (s ChannelStatus) SelectLater(other ChannelStatus) ChannelStatus {
	if other.LastSequence > s.LastSequence {
		return other
	}
	return s
}

// ShieldStatus is how far a shield has seen the timelines. It is immutable.
type ShieldStatus struct {
	// Position is that of the shield's feed.
	Position uint64                   `json:"position"`
	Channels map[string]ChannelStatus `json:"channels"`
}

// Merge returns the later Position, and the later status of each channel.
func (s ShieldStatus) Merge(other ShieldStatus) ShieldStatus {
	merged := ShieldStatus{max(s.Position, other.Position), make(map[string]ChannelStatus)}
	maps.Copy(merged.Channels, s.Channels)
	for name, status := range other.Channels {
		merged.Channels[name] = merged.Channels[name].SelectLater(status)
	}
	return merged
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
// from the highest bitrate down, so that the replicas copy the largest while the others arrive, and then its tracks.
func ListSegments(entries []Entry) []Segment {
	var segments []Segment
	for index := range entries {
		segments = AppendSegments(segments, entries[index].Renditions, entries[index].Tracks...)
	}
	return segments
}

// AppendSegments appends the segments that are not gaps: the renditions, last first, and then the tracks.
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
	return append(segments, Segment{rendition.Digest, rendition.Length})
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
	case e.HoldDuration < 0 || e.HoldDuration > e.TargetDuration:
		return fmt.Errorf("hold_duration must be in [0s, %s], got %s", e.TargetDuration, e.HoldDuration)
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
	if len(e.Omissions) > MaxOmissionCount {
		return fmt.Errorf("omissions must have at most %d elements, got %d", MaxOmissionCount, len(e.Omissions))
	}
	// A spool record adds a few fields.
	if document, _ := json.Marshal(e); len(document) > MaxEncodedEntryLength-media.MaxTextLength {
		return fmt.Errorf("entry with its keys and tags must have at most %d bytes, got %d", MaxEncodedEntryLength-media.MaxTextLength, len(document))
	}
	return errors.Join(validateProgram(&e.Program), validateText(e.Omissions...))
}

func validateProgram(program *media.Program) error {
	if len(program.Tracks) > media.MaxTrackCount {
		return fmt.Errorf("tracks must have at most %d elements, got %d", media.MaxTrackCount, len(program.Tracks))
	}
	for index := range program.Tracks {
		if err := validateTrack(&program.Tracks[index]); err != nil {
			return fmt.Errorf("tracks[%d]: %w", index, err)
		}
	}
	return validateTags(program.Tags, program.Declarations)
}

func validateTags(lists ...string) error {
	for _, tags := range lists {
		if len(tags) > media.MaxTagsLength {
			return fmt.Errorf("tags, declarations and keys must have at most %d bytes, got %d", media.MaxTagsLength, len(tags))
		}
		for line := range strings.Lines(tags) {
			if !strings.HasPrefix(line, "#") || strings.IndexAny(line, "\r\n") != len(line)-1 {
				return fmt.Errorf("a tag must begin with '#' and end in one newline, got %q", line)
			}
		}
	}
	return nil
}

func validateTrack(track *media.Track) error {
	switch {
	case track.Kind > media.TrackCaptions:
		return fmt.Errorf("kind must be at most %d, got %d", media.TrackCaptions, track.Kind)
	case track.Container > media.ContainerPackedAudio:
		return fmt.Errorf("container must be at most %d, got %d", media.ContainerPackedAudio, track.Container)
	case len(track.Files) > media.MaxFileCount:
		return fmt.Errorf("files must have at most %d elements, got %d", media.MaxFileCount, len(track.Files))
	case track.IsDeferred && len(track.Files) > 0:
		return fmt.Errorf("a deferred track must have no files, got %d", len(track.Files))
	}
	freeLength := track.Length - track.InitLength
	for index, file := range track.Files {
		if freeLength -= file.Length; file.Length < 0 || freeLength < 0 && !track.IsGap() || file.Duration <= 0 || file.Duration > MaxDuration {
			return fmt.Errorf("files[%d] must lie within the segment and last at most %s, got %d bytes and %s", index, MaxDuration, file.Length, file.Duration)
		}
		if err := validateTags(file.Keys); err != nil {
			return fmt.Errorf("files[%d]: %w", index, err)
		}
	}
	return errors.Join(validateRendition(&track.Rendition), validateText(track.Group, track.Name, track.Language))
}

// validateText accepts strings that stay within one line of a playlist or log.
func validateText(texts ...string) error {
	for _, text := range texts {
		if len(text) > media.MaxTextLength || strings.ContainsAny(text, "\r\n") {
			return fmt.Errorf("text must be one line of at most %d bytes, got %.64q of %d bytes", media.MaxTextLength, text, len(text))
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
	case rendition.FrameRate < 0:
		return fmt.Errorf("frame_rate must not be negative, got %v", rendition.FrameRate)
	}
	if err := validateText(rendition.Codecs, rendition.AudioGroup, rendition.Attributes); err != nil {
		return fmt.Errorf("codecs, audio_group or attributes: %w", err)
	}
	return validateTags(rendition.Keys, rendition.InitKeys)
}
