// Package media defines the timeline types that every node and the viewer share.
package media

import (
	"errors"
	"slices"
	"time"
)

// Limits that the origin enforces on upload and that every other node relies on.
const (
	MaxChannelNameLength = 64
	MaxRenditionCount    = 16
	MaxTrackCount        = 24
	MaxSegmentLength     = 1<<24 - 1
	// MaxBundleLength bounds what a viewer receives for one entry: a rendition with its selected tracks.
	// It covers the longest video, audio and clear subtitles together. A symbol has one byte for the number of its block.
	MaxBundleLength = 34 << 20
	// MaxFileCount bounds Track.Files.
	MaxFileCount = 32
	// MaxTagsLength bounds each list of tags or keys, and MaxTextLength every other string of an Entry.
	MaxTagsLength = 8 << 10
	MaxTextLength = 256
)

// MaxLiveLagSegments is how many segment durations a live playhead may trail
// the end of the newest saved segment.
const MaxLiveLagSegments = 3

// PartStartAge is the least age, in segment durations, of the first segment of a live viewer that plays parts.
// The viewer starts at its beginning, so one duration more must leave time to deliver it within the lag limit.
const PartStartAge = 0.85

// TargetDelay is the time from a segment's due time to its playback that viewers aim for, in target durations. Below the
// lag limit it leaves 100 ms of a 2 s segment for errors in the due time.
const TargetDelay = 1.95

// Definite answers about a timeline. A node that may be behind returns another error.
var (
	ErrUnknownChannel = errors.New("channel has no saved segment")
	ErrExpired        = errors.New("sequence number is before the replay window")
	// ErrLost concerns a segment whose entry is inside the replay window.
	ErrLost = errors.New("no origin replica has an intact copy of the segment")
)

// Container is the format of a channel's segments.
type Container uint8

// The values are part of the disk and wire formats.
const (
	ContainerSynthetic Container = iota
	ContainerMPEGTS
	ContainerFMP4
	// ContainerWebVTT and ContainerPackedAudio, which is audio frames after an ID3 timestamp, occur only in a Track.
	ContainerWebVTT
	ContainerPackedAudio
)

var containerNames = []string{"synthetic", "mpegts", "fmp4", "webvtt", "packed_audio"}

// GetName returns the name of c in the client package, or "" for a container of a later version.
func (c Container) GetName() string {
	if int(c) >= len(containerNames) {
		return ""
	}
	return containerNames[c]
}

// ParseContainer is the inverse of GetName. It returns ContainerSynthetic for an unknown name.
func ParseContainer(name string) Container {
	return Container(max(0, slices.Index(containerNames, name)))
}

// Entry is one sequence number of a channel's timeline, in all renditions.
// Sequence numbers are contiguous and start at 1. An Entry is immutable once
// shared; a late rendition produces a new Entry with a higher Revision.
type Entry struct {
	Channel  string        `json:"channel"`
	Sequence uint64        `json:"sequence"`
	Revision uint32        `json:"revision,omitempty"`
	Duration time.Duration `json:"duration"`
	// Start is the sum of the durations of all earlier entries.
	Start time.Duration `json:"start"`
	// TargetDuration is the channel's nominal segment duration.
	TargetDuration time.Duration `json:"target_duration"`
	// SavedAt is the origin's wall clock when it first saved the entry.
	SavedAt time.Time `json:"saved_at"`
	// HoldDuration is how long that save was delayed on purpose: by the origin because it was early, or by ingest for further tracks.
	HoldDuration time.Duration `json:"hold_duration,omitempty"`
	// Discontinuity counts the timestamp or encoding changes up to and including this entry.
	Discontinuity uint32    `json:"discontinuity,omitempty"`
	Container     Container `json:"container,omitempty"`
	// ContainerChange is the latest up to and including this entry, or zero. It outlasts the entries that show it.
	ContainerChange ContainerChange `json:"container_change,omitzero"`
	// TimeOrigin is that of the entry's period. It is zero until a rendition of that period has had a timestamp in fMP4.
	TimeOrigin TimeOrigin `json:"time_origin,omitzero"`
	// Renditions is in ascending order of Bitrate, and is never empty.
	Renditions []Rendition `json:"renditions"`
	Program
}

// ContainerChange is the end of a stream without an entry with IsEnd: no player can follow from fMP4 to another container, or between synthetic and real media.
type ContainerChange struct {
	// End and Discontinuity are those of the last entry before the change.
	End           time.Duration `json:"end"`
	Discontinuity uint32        `json:"discontinuity"`
}

// TimeOrigin relates the media time of a period to its timestamps. It describes the period's first entry, and outlasts it.
type TimeOrigin struct {
	Sequence uint64 `json:"sequence"`
	// SavedUnixMicros distinguishes that entry from another with its number, which a restored origin can save.
	SavedUnixMicros int64 `json:"saved_unix_micros"`
	// The decode time of the video is Timestamp at the media time Start.
	Start     time.Duration `json:"start"`
	Timestamp time.Duration `json:"timestamp"`
}

// Program is what the encoder says about an Entry besides its renditions. It passes unchanged from the publisher to viewers.
type Program struct {
	// Tracks holds the audio and text that a viewer can select.
	Tracks []Track `json:"tracks,omitempty"`
	// ProgramTime is the wall-clock time of the first frame, or zero if the source gave none. Read it with GetProgramTime.
	ProgramTime time.Time `json:"program_time,omitzero"`
	// Tags holds the lines that precede the segment in the encoder's media playlist, such as
	// advertisement cues. Declarations holds those of its multivariant playlist. Each line ends in a newline.
	Tags         string `json:"tags,omitempty"`
	Declarations string `json:"declarations,omitempty"`
	// IsEncrypted means that the encoder has sent or announced encrypted media. The entry itself can be clear, as an advertisement is.
	IsEncrypted bool `json:"encrypted,omitempty"`
	// IsEnd marks the entry that follows the last segment of a stream. It has only gaps, and
	// is not played. An entry after it begins the channel's next stream.
	IsEnd bool `json:"end,omitempty"`
	// BeginsEncoder marks the first entry of an encoder that has restarted or taken over, and so has a cadence of its own.
	BeginsEncoder bool `json:"begins_encoder,omitempty"`
}

// NeedsBundle reports whether a viewer of rendition gets more than its segment. See package bundle.
func (p *Program) NeedsBundle(rendition *Rendition) bool {
	return len(p.Tracks) > 0 || p.Tags != "" || p.Declarations != "" || rendition.Keys != "" || p.IsEncrypted
}

// GetProgramTime returns the wall-clock time of the first frame, estimated from the save if the source gave none.
func (e *Entry) GetProgramTime() time.Time {
	if e.ProgramTime.IsZero() {
		return e.SavedAt.Add(-e.Duration)
	}
	return e.ProgramTime
}

// GetEnd returns the media time at which the next entry starts.
func (e *Entry) GetEnd() time.Duration { return e.Start + e.Duration }

// RoundTargetDuration returns the whole seconds that an HLS playlist states for a nominal segment duration. It
// rounds up, except that the 2.002 s of 60 frames at 29.97 frames/s is 2 s: players stay three times this behind.
func RoundTargetDuration(nominal time.Duration) time.Duration {
	const tolerance = 100 * time.Millisecond
	return max(time.Second, (nominal - tolerance + time.Second - 1).Truncate(time.Second))
}

// EndDuration is that of the entry that ends a stream, which is not played.
const EndDuration = time.Millisecond

// RemainderDuration is that of an entry for which IsRemainder holds.
const RemainderDuration = time.Millisecond

// IsRemainder reports whether the entry has no video, and carries the audio and cues that have missed the last entry before a splice or the end.
func (e *Entry) IsRemainder() bool {
	return e.Duration == RemainderDuration && !e.IsEnd && !slices.ContainsFunc(e.Renditions, func(rendition Rendition) bool { return !rendition.IsGap() })
}

// LacksVideo reports whether every rendition is a gap or filler.
func (e *Entry) LacksVideo() bool {
	return !slices.ContainsFunc(e.Renditions, func(rendition Rendition) bool { return rendition.HasMedia() })
}

// HasGap reports whether any rendition or track lacks its segment or has filler, which a late segment can replace.
func (e *Entry) HasGap() bool {
	return slices.ContainsFunc(e.Renditions, func(rendition Rendition) bool { return !rendition.HasMedia() }) ||
		slices.ContainsFunc(e.Tracks, func(track Track) bool { return !track.HasMedia() && !track.IsEmbedded && !track.IsDeferred })
}

// Rendition describes one quality level of an Entry and its segment. It contains
// the audio, unless the Entry has audio tracks that are not embedded.
type Rendition struct {
	// Bitrate is the nominal rate in bit/s.
	Bitrate int64  `json:"bitrate"`
	Codecs  string `json:"codecs,omitempty"`
	Width   int    `json:"width,omitempty"`
	Height  int    `json:"height,omitempty"`
	// FrameRate is in frames per second, or 0 if it is not known.
	FrameRate float64 `json:"frame_rate,omitempty"`
	// AudioGroup is the Group of the audio tracks that play with the rendition.
	AudioGroup string `json:"audio_group,omitempty"`
	// Attributes is the rest of the encoder's attribute list, such as VIDEO-RANGE=PQ.
	Attributes string `json:"attributes,omitempty"`

	// Length is the segment size in bytes; 0 marks a gap.
	Length int    `json:"length,omitempty"`
	Digest Digest `json:"digest,omitzero"`
	// InitLength is the size of the fMP4 initialization section that begins the segment.
	InitLength int `json:"init_length,omitempty"`
	// Layout is a checksum of the segment's streams, or 0 if they are not known. A player can decode
	// another rendition's segment in the same playlist only if their layouts are equal.
	Layout uint32 `json:"layout,omitempty"`
	// Keys holds the EXT-X-KEY lines in effect for the segment, one for each key format, and is empty if the segment
	// is clear. Each line ends in a newline, and states the IV if the encoder's sequence number implied one.
	Keys string `json:"keys,omitempty"`
	// InitKeys holds those of the initialization section, if it is encrypted with AES-128.
	InitKeys string `json:"init_keys,omitempty"`
	// FirstTimestamp is the decode time of the segment's first sample, in TimeScale units per second.
	// In MPEG-TS it has 33 bits. TimeScale is 0 if the timestamp is not known, as under AES-128.
	FirstTimestamp int64  `json:"first_timestamp,omitempty"`
	TimeScale      uint32 `json:"time_scale,omitempty"`
	// IsFiller means that the publisher has generated the whole segment in place of missing media.
	IsFiller bool `json:"filler,omitempty"`
	// Late marks a segment saved after its Entry. Live playlists keep it as a gap, or as ReplacedFiller.
	Late bool `json:"late,omitempty"`
	// ReplacedFiller is nil unless a late segment has replaced filler. The origin sets it, and retains both segments.
	ReplacedFiller *ReplacedFiller `json:"replaced_filler,omitempty"`
}

// IsGap reports whether the rendition has no segment.
func (r *Rendition) IsGap() bool { return r.Length == 0 }
