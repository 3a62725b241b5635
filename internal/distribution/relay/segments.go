package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
// media.ErrExpired, feed.ErrOverloaded for a shed replay, or one worth a retry.
func (r *Relay) GetSegment(ctx context.Context, entry *media.Entry, renditionIndex int, priority feed.Priority) ([]byte, error) {
	if isGap(entry, renditionIndex) {
		return nil, ErrGap
	}
	request := feed.NewSegmentRequest(entry, renditionIndex, priority)
	return r.getSegment(ctx, request, ComputeSegmentKey(entry.Channel, renditionIndex))
}

// PrefetchSegment starts a live fetch of the segment unless it is cached or on its way. It does not block.
func (r *Relay) PrefetchSegment(entry *media.Entry, renditionIndex int) {
	// A load outlives its caller, so a caller that is already cancelled only starts it.
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_, _ = r.GetSegment(ctx, entry, renditionIndex, Live)
}

// OpenSegment implements feed.Source. A node that is cut off from the origin
// refuses a segment that it has not heard of, so that its client moves on at once.
func (r *Relay) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	if !r.hasSequence(request) && r.GetStatus().IsStale(time.Now()) {
		return nil, feed.ErrUnavailable
	}
	segment, err := r.getSegment(ctx, request, r.computeNodeKey())
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(segment)), nil
}

// ExpectsSegment implements feed.FetchingSource. A node whose timeline is
// behind its client's has probably lost the origin.
func (r *Relay) ExpectsSegment(request feed.SegmentRequest) bool {
	return r.hasSequence(request) && !r.GetStatus().IsStale(time.Now())
}

func (r *Relay) hasSequence(request feed.SegmentRequest) bool {
	return getLastSequence(r.ListRecent(request.Channel)) >= request.Sequence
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
	if request.Priority == Live || r.liveSegments.Contains(request.Digest) {
		request.Priority = Live
		return r.liveSegments.Get(ctx, request.Digest, func() ([]byte, error) { return r.fetchLive(request, upstreamKey) })
	}
	return r.replaySegments.Get(ctx, request.Digest, func() ([]byte, error) { return r.fetchReplay(request, upstreamKey) })
}

func (r *Relay) fetchLive(request feed.SegmentRequest, upstreamKey uint64) ([]byte, error) {
	overdue := time.AfterFunc(livePolicy.slowTimeout, func() { r.overdueLiveCount.Add(1) })
	startTime := time.Now()
	segment, err := r.fetchSegment(request, upstreamKey, livePolicy, r.hedgeBudget)
	if !overdue.Stop() {
		r.overdueLiveCount.Add(-1)
	}
	if record, ok := r.window.FindRecord(request.Channel, request.Sequence); ok && err == nil {
		r.metrics.observeReady(record, time.Since(startTime))
	}
	return segment, err
}

// fetchReplay sheds the request while a live fetch is overdue, since they share the upstream path.
func (r *Relay) fetchReplay(request feed.SegmentRequest, upstreamKey uint64) ([]byte, error) {
	err := feed.ErrOverloaded
	if r.overdueLiveCount.Load() <= 0 {
		err = r.replayLimiter.AcquireSlot(r.lifetime)
	}
	if err != nil {
		r.metrics.shedCount.Inc()
		return nil, err
	}
	defer r.replayLimiter.ReleaseSlot()
	return r.fetchSegment(request, upstreamKey, replayPolicy, r.replayHedgeBudget)
}

func (r *Relay) fetchSegment(request feed.SegmentRequest, upstreamKey uint64, policy hedgePolicy, budget *rate.Limiter) ([]byte, error) {
	upstreams := orderUpstreams(r.getUpstreams(), upstreamKey)
	return runHedged(r.lifetime, upstreams, policy, budget, func(ctx context.Context, upstream *upstream, onProgress func()) ([]byte, error) {
		request := request
		request.IsHedge = request.IsHedge || upstream != upstreams[0]
		// A progress response can arrive after a cancelled fetch has returned, and restart the timer.
		var hasReturned atomic.Bool
		defer hasReturned.Store(true)
		slowTimer := time.AfterFunc(slowTransferTime, func() {
			if !hasReturned.Load() {
				r.recordSlowTransfer(upstream, request.Priority)
			}
		})
		defer slowTimer.Stop()
		segment, err := upstream.fetchSegment(ctx, request, func(isWaiting bool) {
			if isWaiting {
				slowTimer.Reset(slowTransferTime)
			}
			onProgress()
		})
		r.metrics.countAttempt(len(segment), err)
		if err == nil {
			r.startUpcoming(upstream, request)
		}
		return segment, err
	})
}

// fetchSegment returns the verified segment from an upcoming fetch, from ranges or from one request.
func (u *upstream) fetchSegment(ctx context.Context, request feed.SegmentRequest, onProgress func(isWaiting bool)) ([]byte, error) {
	if segment := u.upcoming.claimSegment(ctx, request, onProgress); segment != nil {
		return segment, nil
	}
	if rangeCount := u.acquireRangeSlots(request); rangeCount > 0 {
		return u.fetchRanges(ctx, request, rangeCount, onProgress)
	}
	return u.client.FetchSegment(ctx, request, onProgress)
}
