package client

import (
	"bytes"
	"errors"
	"net/netip"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// Errors that end a stream. ReadEvent returns them.
var (
	ErrClosed        = errors.New("stream is closed")
	ErrInvalidToken  = auth.ErrInvalidToken
	ErrExpiredToken  = auth.ErrExpiredToken
	ErrChannelDenied = auth.ErrChannelDenied
	ErrOutsideWindow = viewer.ErrOutsideWindow
)

// DenialError is the type of the errors that end a stream although its token is valid. Its method GetCode returns a stable name, such as "revoked".
type DenialError = wire.Denial

// The values of DenialError. ReadEvent returns them.
var (
	ErrRevoked       = error(wire.DenialRevoked)
	ErrSessionLimit  = error(wire.DenialSessionLimit)
	ErrAddressDenied = error(wire.DenialAddress)
	ErrCountryDenied = error(wire.DenialCountry)
)

// Causes of StreamLate and Unreachable events.
var (
	ErrSourceLate     = viewer.ErrSourceLate
	ErrTransferSlow   = viewer.ErrTransferSlow
	ErrNoAnswer       = viewer.ErrNoAnswer
	ErrSymbolsDropped = viewer.ErrSymbolsDropped
	ErrCorrupt        = viewer.ErrCorrupt
)

// Event is one of Segment, Part, Skip, End, Jump, RenditionChange, RetryAfter, StreamLate,
// EdgeChange, TransportChange and Unreachable.
type Event interface{ isEvent() }

// Container is the format of a segment.
type Container string

// The formats that a channel can have.
const (
	ContainerSynthetic Container = "synthetic"
	ContainerMPEGTS    Container = "mpegts"
	ContainerFMP4      Container = "fmp4"
	// ContainerPackedAudio, which is audio frames after an ID3 timestamp, and ContainerWebVTT occur only in a Track.
	ContainerPackedAudio Container = "packed_audio"
	ContainerWebVTT      Container = "webvtt"
)

// Segment is the next segment, byte for byte as the origin saved it. It arrives before it is due to play.
// If the channel has separate audio, the selected track is multiplexed into it, unless Options.SeparateAudio is set or the media is encrypted.
type Segment struct {
	Sequence uint64
	// Data belongs to the caller.
	Data []byte
	// Digest is the SHA-256 hash of Data.
	Digest    [32]byte
	Container Container
	// InitLength is the size of the fMP4 initialization section that begins Data.
	InitLength int
	// SavedData and SavedInitLength are Data and InitLength as the origin saved them. They are set only if audio has been multiplexed into Data.
	SavedData       []byte
	SavedInitLength int
	// Discontinuity rises when timestamps or encoding parameters start anew.
	Discontinuity uint32
	// Bitrate is the nominal rate of the rendition, in bit/s.
	Bitrate  int64
	Duration time.Duration
	// PlayAt is when playback should be at StartOffset within the segment.
	PlayAt      time.Time
	StartOffset time.Duration
	// Speed is the rate of playback: 1, or with Options.AdjustSpeed at times 0.95.
	Speed float64
	// Stall is how long playback was frozen, waiting for this segment. With Options.Parts it is in the parts instead.
	Stall time.Duration
	// ProgramTime is the wall-clock time of the first frame, for Options.StartTime.
	ProgramTime time.Time
	// LiveDistance is the media time from the first frame to the live point at the segment's arrival, as in Options.ReplayOffset.
	LiveDistance time.Duration
	Program
}

// Part is the next verified bytes of a segment, if Options.Parts is set. One to four of them hold all its bytes, and
// precede its Segment, whose PlayAt is that of the first. A Skip can begin with a segment of which parts were delivered.
type Part struct {
	Sequence uint64
	// Data begins at Offset within a segment of SegmentLength bytes. It belongs to the caller.
	Data                  []byte
	Offset, SegmentLength int
	// Container, InitLength, Discontinuity, Bitrate and Duration describe the whole segment.
	Container     Container
	InitLength    int
	Discontinuity uint32
	Bitrate       int64
	Duration      time.Duration
	// PlayAt is when playback should be at StartOffset within the segment, and Speed its rate from there.
	PlayAt      time.Time
	StartOffset time.Duration
	Speed       float64
	// Stall is how long playback was frozen, waiting for this part.
	Stall time.Duration
	// Program has Tags and Declarations only in the first part.
	Program
}

// End reports that the encoder has ended the channel. It takes the number Sequence, which has no media.
// The stream stays open, and continues if the channel starts again.
type End struct {
	Sequence uint64
	// PlayAt is when the last segment has played.
	PlayAt time.Time
	// HasRestarted means that the channel has already started again, as in a replay across a break.
	HasRestarted bool
	// Tags holds the encoder's lines that no Segment has carried, as after a skip just before the end. Each ends in a newline.
	Tags string
}

// SkipReason says why segments were not delivered.
type SkipReason string

const (
	// SkipGap means that the channel has no media for the sequence numbers.
	SkipGap SkipReason = "gap"
	// SkipLate means that the segments could not arrive within three segment durations of the live point.
	SkipLate SkipReason = "late"
	// SkipExpired means that the segments have left the replay window.
	SkipExpired SkipReason = "expired"
	// SkipRequested follows Stream.ReturnToLive.
	SkipRequested SkipReason = "requested"
	// SkipMissed means that the live point passed the segments during Stream.Suspend.
	SkipMissed SkipReason = "missed"
	// SkipSlowReader means that the application did not call ReadEvent in time.
	SkipSlowReader SkipReason = "slow_reader"
)

// Skip marks the sequence numbers from First to Last, inclusive, as never delivered.
type Skip struct {
	First, Last uint64
	Duration    time.Duration
	Reason      SkipReason
	// Remainder is nil unless a SkipGap has audio or cues that belong to the previous Segment, as before a splice if they trail the video.
	// Its Data has no video. It continues the multiplexed audio of that Segment, and is otherwise empty.
	Remainder *Segment
}

// Jump moves playback forward by Distance, to Offset within segment Sequence.
// Segments that were already delivered play that much earlier than their PlayAt. Offset is negative if playback has yet to start.
type Jump struct {
	Sequence uint64
	Offset   time.Duration
	Distance time.Duration
	// SeekDistance is the part of Distance that lies in delivered media. A player that appends each segment to the last seeks by it.
	SeekDistance time.Duration
}

// RenditionChange precedes the first Segment with a new bitrate.
type RenditionChange struct {
	PreviousBitrate, Bitrate int64
}

// RetryAfter reports that no edge has room, or that the channel has not started. The stream tries again by itself after Delay.
type RetryAfter struct {
	Delay time.Duration
	// Cause is ErrExpiredToken if the stream waits for Options.RefreshToken instead, and otherwise nil.
	Cause error
	// IsChannelUnknown is set if an edge has refused because the channel has no segment yet.
	IsChannelUnknown bool
}

// StreamLate reports that segment Sequence is overdue. Cause is ErrSourceLate,
// ErrTransferSlow or ErrNoAnswer. Sequence is 0 until the first segment is known.
type StreamLate struct {
	Sequence uint64
	Cause    error
}

// EdgeChange reports the edge that now serves the stream, at the join and after each move.
type EdgeChange struct {
	Edge   netip.AddrPort
	Reason MoveReason
}

// MoveReason says why a stream came to an edge.
type MoveReason string

const (
	// MoveJoin is the start of playback, or a return from a replay to live.
	MoveJoin MoveReason = "join"
	// MoveFailover means that the previous edge fell silent or ended the session.
	MoveFailover MoveReason = "failover"
	// MoveLeave means that the previous edge drains, is cut off or is overloaded.
	MoveLeave MoveReason = "leave"
	// MoveRebalance means that this edge is nearer, or has room for a higher rendition.
	MoveRebalance MoveReason = "rebalance"
)

// TransportChange reports that TransportAuto has changed between UDP and HTTPS.
type TransportChange struct {
	Transport Transport
}

// Unreachable reports that no media arrives on the current transport. The stream
// keeps trying. Cause is ErrNoAnswer, ErrSymbolsDropped or ErrCorrupt.
type Unreachable struct {
	Cause error
}

func (Segment) isEvent()         {}
func (Part) isEvent()            {}
func (End) isEvent()             {}
func (Skip) isEvent()            {}
func (Jump) isEvent()            {}
func (RenditionChange) isEvent() {}
func (RetryAfter) isEvent()      {}
func (StreamLate) isEvent()      {}
func (EdgeChange) isEvent()      {}
func (TransportChange) isEvent() {}
func (Unreachable) isEvent()     {}

func convertContainer(container media.Container) Container { return Container(container.GetName()) }

// convertEvent returns the public form of an event that needs no state of the stream. Its times count from epoch.
func convertEvent(event *viewer.Event, epoch time.Time) Event {
	switch event.Kind {
	case viewer.EventSegment:
		return convertSegment(event, epoch)
	case viewer.EventPart:
		return Part{
			Sequence: event.Sequence, Data: bytes.Clone(event.Data), Offset: event.Offset, SegmentLength: event.Length,
			Container: convertContainer(event.Container), InitLength: event.InitLength, Discontinuity: event.Discontinuity, Bitrate: event.Bitrate,
			Duration: event.Duration, PlayAt: epoch.Add(event.PlayAt), StartOffset: event.StartOffset, Speed: event.Speed, Stall: event.Stall,
			Program: convertTags(event),
		}
	case viewer.EventEnd:
		return End{Sequence: event.Sequence, PlayAt: epoch.Add(event.PlayAt), HasRestarted: event.HasRestarted, Tags: strings.Join(append(event.SkippedTags, ""), "\n")}
	case viewer.EventSkip:
		skip := Skip{First: event.Sequence, Last: event.LastSequence, Duration: event.Duration, Reason: SkipReason(event.SkipReason)}
		if len(event.Data) > 0 {
			skip.Remainder = new(convertSegment(event, epoch))
		}
		return skip
	case viewer.EventJump:
		return Jump{Sequence: event.Sequence, Offset: event.StartOffset, Distance: event.Duration, SeekDistance: event.SeekDuration}
	case viewer.EventRenditionChange:
		return RenditionChange{PreviousBitrate: event.PreviousBitrate, Bitrate: event.Bitrate}
	case viewer.EventRetryAfter:
		return RetryAfter{Delay: event.Duration, Cause: event.Err, IsChannelUnknown: event.IsChannelUnknown}
	case viewer.EventStreamLate:
		return StreamLate{Sequence: event.Sequence, Cause: event.Err}
	default:
		return Unreachable{Cause: event.Err}
	}
}

func convertSegment(event *viewer.Event, epoch time.Time) Segment {
	return Segment{
		Sequence: event.Sequence, Data: event.Data, Digest: event.Digest, Container: convertContainer(event.Container),
		InitLength: event.InitLength, Discontinuity: event.Discontinuity, Bitrate: event.Bitrate,
		Duration: event.Duration, PlayAt: epoch.Add(event.PlayAt), StartOffset: event.StartOffset, Speed: event.Speed, Stall: event.Stall,
		ProgramTime: event.ProgramTime, LiveDistance: event.LiveDistance, Program: convertTags(event),
	}
}

func convertTags(event *viewer.Event) Program {
	return Program{Tags: event.SkippedTags, defersTags: event.DefersTags, firstTagSequence: event.FirstTagSequence}
}
