package viewer

import (
	"errors"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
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
	// Sequence, at Time. Segments that were already delivered play that much earlier.
	// An EventSkip precedes it if it passes segments that were not delivered.
	EventJump
	// EventRenditionChange precedes a segment whose Bitrate differs from PreviousBitrate.
	EventRenditionChange
	// EventRetryAfter reports a refusal. The viewer retries by itself within Duration.
	EventRetryAfter
	// EventStreamLate reports that segment Sequence is overdue. Err is ErrSourceLate,
	// ErrTransferSlow or ErrNoAnswer. Sequence is 0 until the first segment is known.
	EventStreamLate
	// EventAttached reports that Edge admitted the viewer, at the join or after a move.
	EventAttached
	// EventUnreachable reports that the path delivers no media. Err is ErrNoAnswer,
	// ErrSymbolsDropped or ErrCorrupt. The viewer keeps trying.
	EventUnreachable
	// EventFailed reports Err. It is the last event: the viewer has stopped.
	EventFailed
)

// SkipReason says why segments were skipped.
type SkipReason uint8

// The reasons of an EventSkip.
const (
	// SkipGap means that the timeline has no segment for the sequence number.
	SkipGap SkipReason = iota + 1
	// SkipLate means that the segments could not arrive within the live lag limit.
	SkipLate
	// SkipExpired means that the segments have left the replay window.
	SkipExpired
	// SkipRequested means that the application returned from replay to live.
	SkipRequested
)

// Causes in Event.Err. An EventFailed has ErrOutsideWindow or a token error of package auth.
var (
	ErrSourceLate     = errors.New("the segment has not reached the edge")
	ErrTransferSlow   = errors.New("the segment's transfer is too slow")
	ErrNoAnswer       = errors.New("no edge answers")
	ErrSymbolsDropped = errors.New("the network passes small UDP datagrams but drops large ones")
	ErrCorrupt        = errors.New("consecutive segments failed their digest")
	ErrOutsideWindow  = errors.New("the requested start is outside the replay window")
)

// Event is one observation of a viewer. Times are on the host's clock.
type Event struct {
	Kind EventKind
	Time time.Duration
	// Edge is the UDP address of the viewer's edge, or the zero value while it has none.
	Edge netip.AddrPort

	Sequence     uint64
	LastSequence uint64
	SkipReason   SkipReason
	// Duration is the media duration of a segment, skip or jump, or the delay of EventRetryAfter.
	Duration time.Duration

	// Bitrate is the nominal rate of the segment's rendition, in bit/s.
	Bitrate         int64
	PreviousBitrate int64

	// Data is the segment, as a prefix of a buffer from Host.AcquireBuffer. The
	// host owns the buffer from this event on; the viewer does not release it.
	Data []byte
	// Digest is the hash that the viewer computed over Data.
	Digest media.Digest
	// PlayAt is when the playhead is at StartOffset within the segment. It is never
	// before Time, and the segment ends at PlayAt + Duration - StartOffset. Both are also
	// set for a SkipGap, through which the playhead moves at normal speed.
	PlayAt      time.Duration
	StartOffset time.Duration
	// Stall is how long the playhead was frozen before PlayAt, waiting for this segment.
	Stall time.Duration

	Container     media.Container
	InitLength    int
	Discontinuity uint32

	Err error
}
