package feed

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// MaxListCount is the largest count of one ListEntries call: 2 hours of 2 s segments, rounded up.
const MaxListCount = 4096

// Indefinite answers: another node, or a later request, may succeed. The
// definite answers are media.ErrExpired and media.ErrUnknownChannel.
var (
	// ErrUnavailable means that the node does not hold the data or may be behind.
	ErrUnavailable = errors.New("data is not available on this node")
	// ErrOverloaded means that a replay request was shed to protect live traffic, or that the node lacks CPU time.
	ErrOverloaded = errors.New("the node is overloaded")
)

// Priority is the traffic class of a segment request.
type Priority uint8

// Replay requests have their own cache and concurrency limit, and are shed first.
const (
	Live Priority = iota
	Replay
)

// String returns the name that the protocol and the metrics use.
func (p Priority) String() string {
	if p == Replay {
		return "replay"
	}
	return "live"
}

// SegmentRequest identifies one segment. Digest is its address. Channel and
// Sequence let the origin distinguish an expired segment from one it lacks.
type SegmentRequest struct {
	SegmentID
	Digest media.Digest
	Length int
	// Bitrate is the nominal one of the rendition, in bit/s. It selects the connection pool.
	Bitrate  int64
	Priority Priority
	// IsHedge means that the client preferred another node, to which it will probably send its next request.
	IsHedge bool
	// The client asks for the bytes [Start, End).
	Start, End int
	// Edge names a client that accepts a ReferralError, and to which other edges may be referred.
	// AbandonedEdge names the edge of a referral that has failed or is slow.
	Edge, AbandonedEdge string
}

// ReferralError answers a request that has an Edge. It names another edge that has or is receiving the segment.
type ReferralError struct{ Edge string }

func (e *ReferralError) Error() string { return "request the segment from edge " + e.Edge }

// PartialSegment is a result of OpenSegment that is still arriving. It begins at SegmentRequest.Start, is not verified, and may end early.
type PartialSegment struct{ io.ReadCloser }

// NewSegmentRequest describes the segment of entry at index, which is that of Entry.GetSegment.
func NewSegmentRequest(entry *media.Entry, index int, priority Priority) SegmentRequest {
	rendition := entry.GetSegment(index)
	return SegmentRequest{
		SegmentID: SegmentID{entry.Channel, entry.Sequence, index},
		Digest:    rendition.Digest, Length: rendition.Length, End: rendition.Length, Bitrate: rendition.Bitrate, Priority: priority,
	}
}

// Source is the data behind a Handler. Its methods are safe for concurrent use.
//
// A Source returns media.ErrExpired or media.ErrUnknownChannel only if it
// cannot be behind. Every other error sends the caller to another node.
type Source interface {
	// GetWindow returns the newest entries of every channel. The result is always the same pointer.
	GetWindow() *Window

	// ListEntries returns the retained entries with sequence numbers in
	// [from, from+count), contiguous and ascending. The range is clipped to the
	// oldest and the newest entry, so the result can be empty. The error is
	// media.ErrExpired if the whole range precedes the oldest entry.
	ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error)

	// FindEntry returns the entry that contains the media time offset before
	// the end of the newest entry; offset 0 selects the newest entry. The error
	// is media.ErrExpired if that time precedes the oldest entry.
	FindEntry(ctx context.Context, channel string, offset time.Duration) (*media.Entry, error)

	// OpenSegment returns the request.Length bytes of a saved segment. It fails
	// at once if the node cannot get them. The caller closes the result.
	// Ranges are cheaper if the result is also an io.ReaderAt.
	OpenSegment(ctx context.Context, request SegmentRequest) (io.ReadCloser, error)
}

// QuorumSource is a Source whose ListEntries needs a quorum to return a gap, which a late segment may have filled.
type QuorumSource interface {
	Source
	// ListUnconfirmedEntries is ListEntries without that need. It is for a client that reaches no quorum and applies its own Revisions.
	ListUnconfirmedEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error)
}

// GatedSource is a Source that refuses transfers while its node lacks CPU time.
type GatedSource interface {
	Source
	Admit(arrivalTime time.Time) bool
}

// FetchingSource is a Source whose OpenSegment may wait for another node.
type FetchingSource interface {
	Source
	// ExpectsSegment reports whether the node has reason to expect that its
	// fetch succeeds. While it does, the Handler tells the client to keep waiting.
	ExpectsSegment(request SegmentRequest) bool
}
