package viewer

import (
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// EventKind selects which fields of an Event are set.
type EventKind uint8

// The kinds of Event.
const (
	// EventSegment delivers the next verified segment.
	EventSegment EventKind = iota + 1
	// EventSkip marks Sequence to LastSequence, inclusive, as never delivered, for SkipReason.
	EventSkip
	// EventJump moves the playhead forward by Duration, to StartOffset within segment
	// Sequence, at Time. Media that was already delivered plays that much earlier, at normal speed.
	// A negative StartOffset shortens the wait for that segment. An EventSkip precedes it if it passes segments that were not delivered.
	EventJump
	// EventRenditionChange precedes a segment whose Bitrate differs from PreviousBitrate.
	EventRenditionChange
	// EventRetryAfter reports a refusal. The viewer retries by itself within Duration. Err is auth.ErrExpiredToken if it waits for SetToken.
	EventRetryAfter
	// EventStreamLate reports that segment Sequence is overdue. Err is ErrSourceLate,
	// ErrTransferSlow or ErrNoAnswer. Sequence is 0 until the first segment is known.
	EventStreamLate
	// EventAttached reports that Edge admitted the viewer, at the join or after a move.
	EventAttached
	// EventUnreachable reports that the path delivers no media. Err is ErrNoAnswer,
	// ErrSymbolsDropped or ErrCorrupt. The viewer keeps trying.
	EventUnreachable
	// EventPart delivers the next verified bytes of a segment, if Config.PlaysParts is set. Every byte is delivered
	// so, before the segment's EventSegment. A skip can begin with a segment of which parts were delivered.
	EventPart
	// EventEnd says that the stream ends at PlayAt. It takes sequence number Sequence, which has no media.
	// Playback continues if the channel starts again.
	EventEnd
	// EventTokenNeeded asks for SetToken, if Config.RefreshesToken is set. It is repeated until the new token expires later than the old.
	EventTokenNeeded
	// EventPrepared ends Prepare.
	EventPrepared
	// EventFailed reports Err. It is the last event: the viewer has stopped.
	EventFailed
)

// SkipReason says why segments were skipped.
type SkipReason string

// The reasons of an EventSkip.
const (
	// SkipGap means that the timeline has no segment for the sequence number.
	SkipGap SkipReason = "gap"
	// SkipLate means that the segments could not arrive within the live lag limit.
	SkipLate SkipReason = "late"
	// SkipExpired means that the segments have left the replay window.
	SkipExpired SkipReason = "expired"
	// SkipRequested means that the application returned from replay to live.
	SkipRequested SkipReason = "requested"
	// SkipSuspended means that the live point passed the segments during Suspend.
	SkipSuspended SkipReason = "missed"
)

// Causes in Event.Err. An EventFailed has ErrOutsideWindow or a token error of package auth.
var (
	ErrSourceLate     = errors.New("the segment has not reached the edge")
	ErrTransferSlow   = errors.New("the segment's transfer is too slow")
	ErrNoAnswer       = errors.New("no edge answers")
	ErrSymbolsDropped = errors.New("the network passes small UDP datagrams but drops large ones")
	ErrCorrupt        = errors.New("consecutive parts failed their digest")
	ErrOutsideWindow  = errors.New("the requested start is outside the replay window")
)

// Event is one observation of a viewer. Times are on the host's clock.
type Event struct {
	Kind EventKind
	Time time.Duration
	// Edge is the viewer's edge, or 0 while it has none.
	Edge PeerID
	// Reason is why the viewer came to the edge of an EventAttached.
	Reason wire.JoinReason

	Sequence     uint64
	LastSequence uint64
	SkipReason   SkipReason
	// HasRestarted says that a later stream already follows an EventEnd.
	HasRestarted bool
	// IsChannelUnknown says that the refusal of an EventRetryAfter is not for lack of room: the channel has no segment yet.
	IsChannelUnknown bool
	// Duration is the media duration of a segment, skip or jump, or the delay of EventRetryAfter.
	Duration time.Duration
	// SeekDuration is the part of a jump that lies in delivered media, without skips, gaps and waits.
	SeekDuration time.Duration

	// Bitrate is the nominal rate of the segment's rendition, in bit/s.
	Bitrate         int64
	PreviousBitrate int64

	// Data is the segment, as a prefix of a buffer from Host.AcquireBuffer. The
	// host owns the buffer from this event on; the viewer does not release it.
	// In an EventPart it is the bytes from Offset on, and is valid only during the call.
	// In an EventSkip it is empty, or a bundle for which bundle.HasRemainder holds.
	Data []byte
	// Length is the size of the whole segment.
	Offset, Length int
	// Digest is the hash of the whole segment.
	Digest media.Digest
	// PlayAt is when the playhead is at StartOffset within the segment. From there it moves at
	// Speed to the end of Data, with bytes proportional to time. All three are also set for a SkipGap.
	// PlayAt is never before Time, except in an EventSegment that repeats the values of its first part.
	PlayAt      time.Duration
	StartOffset time.Duration
	Speed       float64
	// Stall is how long the playhead was frozen before PlayAt, waiting for these bytes.
	Stall time.Duration

	Container     media.Container
	InitLength    int
	Discontinuity uint32
	ProgramTime   time.Time
	// LiveDistance is the media time from the segment's start to the end of the newest known segment.
	LiveDistance time.Duration
	// SkippedTags holds the encoder's tags of earlier gaps and skipped segments, in an EventSegment and its first EventPart, or in an EventEnd.
	SkippedTags []string
	// DefersTags says that the host must ignore the tags in Data. They follow older ones, in the SkippedTags of a later segment.
	DefersTags bool
	// FirstTagSequence is the argument of RefetchTags that repeats the tags of this event and of all later ones.
	FirstTagSequence uint64

	Err error
}
