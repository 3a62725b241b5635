package upload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxStartOffset exceeds half of the range of MPEG-TS timestamps.
	maxStartOffset = 24 * time.Hour
	// maxAddedLength exceeds the JSON that an upload or a bundle's header adds to a spooled entry.
	maxAddedLength = 4 << 10
)

// Validate reports the first field that is outside the limits of package media. The
// origin's log and snapshot, the feed, bundles and playlists can hold every Entry that it accepts.
func (e *Entry) Validate() error {
	if err := media.ValidatePublishedChannelName(e.Channel); err != nil {
		return err
	}
	if e.IsCandidate() {
		if err := e.validateCandidate(); err != nil || e.Candidate.Kind == KindIdle {
			return nameField("candidate", err)
		}
	}
	switch {
	case e.Sequence == 0 && !e.IsCandidate() || e.Sequence > MaxSequence:
		return fmt.Errorf("sequence must be in [1, %d], got %d", uint64(MaxSequence), e.Sequence)
	case e.Duration <= 0 || e.Duration > MaxDuration:
		return fmt.Errorf("duration must be in (0s, %s], got %s", MaxDuration, e.Duration)
	case e.TargetDuration < MinTargetDuration || e.TargetDuration > MaxDuration:
		return fmt.Errorf("target_duration must be in [%s, %s], got %s", MinTargetDuration, MaxDuration, e.TargetDuration)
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
	if err := cmp.Or(validateProgram(&e.Program), nameField("omissions", validateText(e.Omissions...)), nameField("known", e.Known.Validate())); err != nil {
		return err
	}
	if e.IsEnd && len(AppendSegments(nil, e.Renditions, e.Tracks...)) > 0 {
		return errors.New("end requires a length of 0 in every rendition and track")
	}
	return e.validateLength()
}

// validateLength ignores the fields that change from one upload of a spooled entry to the next.
func (e *Entry) validateLength() error {
	spooled := *e
	spooled.Sequence, spooled.Discontinuity, spooled.IsLate, spooled.Known, spooled.Source = 1, false, false, ChannelStatus{}, Source{}
	spooled.Candidate = Candidate{}
	document, err := json.Marshal(&spooled)
	if err != nil {
		return err
	}
	// A spool record adds a few fields.
	if limit := MaxEncodedEntryLength - media.MaxTextLength; len(document) > limit {
		return fmt.Errorf("entry with its keys and tags must have at most %d bytes, got %d", limit, len(document))
	}
	limit := media.MaxSegmentLength - min(len(document)+maxAddedLength, MaxEncodedEntryLength)
	for index := range e.Renditions {
		if rendition := &e.Renditions[index]; rendition.Length > limit && e.NeedsBundle(rendition) {
			return fmt.Errorf("renditions[%d]: length must be at most %d beside the entry's tracks, keys and tags, got %d", index, limit, rendition.Length)
		}
	}
	return nil
}

// nameField prefixes err, unless it is nil, with the name of the field that it concerns.
func nameField(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}

// validateTime accepts the times that JSON can hold, in their own zone and in UTC.
func validateTime(value time.Time) error {
	_, zoneErr := value.MarshalText()
	_, utcErr := value.UTC().MarshalText()
	return cmp.Or(zoneErr, utcErr)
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
	return cmp.Or(nameField("program_time", validateTime(program.ProgramTime)),
		nameField("tags", validateTags(program.Tags)), nameField("declarations", validateTags(program.Declarations)))
}

func validateTags(lists ...string) error {
	for _, tags := range lists {
		if len(tags) > media.MaxTagsLength {
			return fmt.Errorf("tags, declarations and keys must have at most %d bytes, got %d", media.MaxTagsLength, len(tags))
		}
		for line := range strings.Lines(tags) {
			if !utf8.ValidString(line) {
				return fmt.Errorf("a tag must be UTF-8, got %.64q", line)
			}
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
	case track.SequenceOffset != 0:
		return fmt.Errorf("sequence_offset must be 0, because the origin sets it, got %d", track.SequenceOffset)
	case track.IsDeferred && len(track.Files) > 0:
		return fmt.Errorf("a deferred track must have no files, got %d", len(track.Files))
	}
	freeLength := track.Length - track.InitLength
	for index, file := range track.Files {
		if freeLength -= file.Length; file.Length < 0 || file.Length > media.MaxSegmentLength ||
			freeLength < 0 && !track.IsGap() || file.Duration <= 0 || file.Duration > MaxDuration {
			return fmt.Errorf("files[%d] must lie within the segment and last at most %s, got %d bytes and %s", index, MaxDuration, file.Length, file.Duration)
		}
		if file.StartOffset.Abs() > maxStartOffset {
			return fmt.Errorf("files[%d]: start_offset must be within %s, got %s", index, maxStartOffset, file.StartOffset)
		}
		if err := validateTags(file.Keys); err != nil {
			return fmt.Errorf("files[%d]: keys: %w", index, err)
		}
	}
	return cmp.Or(validateRendition(&track.Rendition), nameField("group, name or language", validateText(track.Group, track.Name, track.Language)))
}

// validateText accepts strings that stay within one line of a playlist or log.
func validateText(texts ...string) error {
	for _, text := range texts {
		if len(text) > media.MaxTextLength || strings.ContainsAny(text, "\r\n") || !utf8.ValidString(text) {
			return fmt.Errorf("text must be one line of at most %d bytes of UTF-8, got %.64q of %d bytes", media.MaxTextLength, text, len(text))
		}
	}
	return nil
}

func validateRendition(rendition *media.Rendition) error {
	switch {
	case rendition.Bitrate <= 0 || rendition.Bitrate > MaxBitrate:
		return fmt.Errorf("bitrate must be in [1, %d], got %d", int64(MaxBitrate), rendition.Bitrate)
	case rendition.Length < 0 || rendition.Length > media.MaxSegmentLength:
		return fmt.Errorf("length must be in [0, %d], got %d", media.MaxSegmentLength, rendition.Length)
	case rendition.InitLength < 0 || rendition.InitLength > rendition.Length:
		return fmt.Errorf("init_length must be in [0, %d], got %d", rendition.Length, rendition.InitLength)
	case rendition.ReplacedFiller != nil:
		return errors.New("replaced_filler must be absent, because the origin sets it")
	case rendition.Width < 0 || rendition.Height < 0:
		return fmt.Errorf("width and height must not be negative, got %d and %d", rendition.Width, rendition.Height)
	case rendition.FrameRate < 0 || math.IsNaN(rendition.FrameRate) || math.IsInf(rendition.FrameRate, 0):
		return fmt.Errorf("frame_rate must be finite and not negative, got %v", rendition.FrameRate)
	}
	if err := validateText(rendition.Codecs, rendition.AudioGroup, rendition.Attributes); err != nil {
		return fmt.Errorf("codecs, audio_group or attributes: %w", err)
	}
	return nameField("keys or init_keys", validateTags(rendition.Keys, rendition.InitKeys))
}
