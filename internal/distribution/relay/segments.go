package relay

import (
	"context"
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

// ErrGap means that the entry has no segment for the requested rendition.
var ErrGap = errors.New("rendition has no segment at this sequence number")

func newSegmentCache(capacity int64, lifetime time.Duration, mergeMisses bool) *cache.Cache[media.Digest, []byte] {
	return cache.New[media.Digest](cache.Options[[]byte]{
		Capacity:       capacity,
		GetSize:        func(segment []byte) int64 { return int64(len(segment)) },
		Lifetime:       lifetime,
		DisableMerging: !mergeMisses,
	})
}

// GetSegment returns the verified bytes of entry at renditionIndex, an index of Entry.GetSegment.
// The caller must not modify them. Concurrent calls share one fetch. The error is ErrGap,
// media.ErrExpired, feed.ErrOverloaded for a shed request, or one worth a retry.
func (r *Relay) GetSegment(ctx context.Context, entry *media.Entry, renditionIndex int, priority feed.Priority) ([]byte, error) {
	if isGap(entry, renditionIndex) {
		return nil, ErrGap
	}
	return r.GetRequestedSegment(ctx, feed.NewSegmentRequest(entry, renditionIndex, priority))
}

// PeekSegment returns the result of GetSegment if it is cached, and otherwise nil. It does not block.
func (r *Relay) PeekSegment(entry *media.Entry, renditionIndex int) []byte {
	if isGap(entry, renditionIndex) {
		return nil
	}
	return r.peekSegment(entry.GetSegment(renditionIndex).Digest)
}

// GetRequestedSegment is GetSegment for the whole of the segment that request names.
func (r *Relay) GetRequestedSegment(ctx context.Context, request feed.SegmentRequest) ([]byte, error) {
	return r.getSegment(ctx, request, ComputeSegmentKey(request.Channel, request.Index))
}

// PrefetchSegment starts a live fetch of the segment unless it is cached or on its way. It does not block.
func (r *Relay) PrefetchSegment(entry *media.Entry, renditionIndex int) {
	// A load outlives its caller, so a caller that is already cancelled only starts it.
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_, _ = r.GetSegment(ctx, entry, renditionIndex, Live)
}

func isGap(entry *media.Entry, renditionIndex int) bool {
	return renditionIndex < 0 || renditionIndex >= entry.CountSegments() || entry.GetSegment(renditionIndex).IsGap()
}

func (r *Relay) peekSegment(digest media.Digest) []byte {
	if segment, ok := r.liveSegments.Peek(digest); ok {
		return segment
	}
	segment, _ := r.replaySegments.Peek(digest)
	return segment
}

// getSegment lets a replay join a live fetch, but not the reverse: a replay fetch may queue or be shed.
func (r *Relay) getSegment(ctx context.Context, request feed.SegmentRequest, upstreamKey uint64) ([]byte, error) {
	if segment := r.peekSegment(request.Digest); segment != nil {
		return segment, nil
	}
	// These fields concern one hop.
	request.Start, request.End, request.Edge, request.AbandonedEdge = 0, request.Length, "", ""
	if request.Priority == Live || r.liveSegments.Contains(request.Digest) {
		request.Priority = Live
		return r.liveSegments.Get(ctx, request.Digest, func() ([]byte, error) { return r.fetchLive(request, upstreamKey) })
	}
	return r.replaySegments.Get(ctx, request.Digest, func() ([]byte, error) { return r.fetchReplay(request, upstreamKey) })
}
