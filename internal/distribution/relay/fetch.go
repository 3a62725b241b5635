package relay

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
)

// An upstream that has refused a live segment is left alone for up to maxRefusalHold, because a refusal costs it an eighth of a transfer.
const maxRefusalHold = 7 * time.Second

// segmentFetch is one load of a segment, over any number of attempts.
type segmentFetch struct {
	relay   *Relay
	request feed.SegmentRequest
	// transfer is nil for replay, which is forwarded only when it is complete.
	transfer *transfer
}

func (r *Relay) fetchLive(request feed.SegmentRequest, upstreamKey uint64) ([]byte, error) {
	overdue := time.AfterFunc(livePolicy.slowTimeout, func() { r.overdueLiveCount.Add(1) })
	defer time.AfterFunc(stalledFetchTime, r.recordStalledFetch).Stop()
	startTime := time.Now()
	if r.isPeer() {
		request.Edge = r.options.Name
	}
	fetch := segmentFetch{relay: r, request: request, transfer: r.getTransfer(request.Digest)}
	defer fetch.transfer.releasePrefix()
	segment, err := fetch.askUpstreams(r.orderUpstreams(upstreamKey), r.getLivePolicy())
	if errors.Is(err, errDeselected) {
		segment, err = fetch.askUpstreams(r.orderUpstreams(upstreamKey), r.getLivePolicy())
	}
	if referral, isReferred := errors.AsType[*feed.ReferralError](err); isReferred {
		// A peer has passed no health check, so the hedge that leaves it needs no budget.
		peer := r.newUpstream(Upstream{Name: referral.Edge, URL: r.options.FindPeerURL(referral.Edge), Tier: TierFallback})
		peer.suspect, fetch.request.Edge, fetch.request.AbandonedEdge = true, "", referral.Edge
		segment, err = fetch.askUpstreams(slices.Insert(r.orderUpstreams(upstreamKey), 0, peer), livePolicy)
	}
	if !overdue.Stop() {
		r.overdueLiveCount.Add(-1)
	}
	if record, ok := r.window.FindRecord(request.Channel, request.Sequence); ok && err == nil {
		r.metrics.observeReady(record, time.Since(startTime))
	}
	return segment, err
}

// askUpstreams names edges only to the near tier, whose other clients are this node's peers.
func (f segmentFetch) askUpstreams(upstreams []*upstream, policy hedgePolicy) ([]byte, error) {
	return runHedged(f.relay.lifetime, upstreams, policy, f.relay.hedgeBudget, func(ctx context.Context, upstream *upstream, onProgress func()) ([]byte, error) {
		attempt := f
		attempt.request.IsHedge = f.request.IsHedge || upstream != upstreams[0]
		if upstream.Tier != TierNear {
			attempt.request.Edge, attempt.request.AbandonedEdge = "", ""
		}
		return attempt.runAttempt(ctx, upstream, onProgress)
	})
}

func (f segmentFetch) runAttempt(ctx context.Context, upstream *upstream, onProgress func()) ([]byte, error) {
	if f.relay.isDeselected(upstream, f.request) {
		return nil, errDeselected
	}
	if retryTime := upstream.retryTime.Load(); retryTime != nil && time.Now().Before(*retryTime) {
		return nil, feed.ErrOverloaded
	}
	// A progress response can arrive after a cancelled fetch has returned, and restart the timer.
	var hasReturned atomic.Bool
	defer hasReturned.Store(true)
	var slowTimer *time.Timer
	slowTimer = time.AfterFunc(math.MaxInt64, func() {
		if hasReturned.Load() || f.request.Priority != Live { // An upstream may queue a replay.
			return
		}
		if isConclusive := f.relay.recordSlowTransfer(upstream, f.request); !isConclusive && f.relay.waitWhileStale(ctx) == nil {
			slowTimer.Reset(slowTransferTime) // The new measurement excludes the outage, if there was one.
		}
	})
	slowTimer.Reset(slowTransferTime) // The callback reads slowTimer, so it must start after the assignment.
	defer slowTimer.Stop()
	upstream.cancelProbe(f.request)
	var transferID uint64
	if f.request.Priority == Live {
		transferID = upstream.transferTimes.startTransfer()
		defer upstream.transferTimes.endTransfer(transferID)
	}
	startTime, meter := time.Now(), f.relay.startTransferMeter(upstream, f.request)
	defer meter.stopMeter()
	segment, err := upstream.fetchSegment(ctx, f.request, func(progress feed.Progress) {
		if progress.IsWaiting {
			slowTimer.Reset(slowTransferTime)
			upstream.transferTimes.restartTransfer(transferID)
		}
		if f.transfer != nil {
			f.transfer.extendPrefix(progress.Prefix)
		}
		meter.recordProgress(progress)
		onProgress()
	})
	f.relay.metrics.countAttempt(len(segment), err)
	if f.request.Priority == Live {
		upstream.wasFast.Store(err == nil && time.Since(startTime) < slowTransferTime/2)
	}
	if err == nil {
		meter.recordProgress(feed.Progress{Prefix: segment})
		f.relay.startUpcoming(upstream, f.request)
	} else if errors.Is(err, feed.ErrOverloaded) && f.request.Priority == Live {
		upstream.retryTime.Store(new(time.Now().Add(maxRefusalHold - rand.N(maxRefusalHold/2))))
	}
	return segment, err
}

// fetchSegment returns the verified segment from an upcoming fetch, from ranges or from one request.
func (u *upstream) fetchSegment(ctx context.Context, request feed.SegmentRequest, onProgress func(feed.Progress)) ([]byte, error) {
	if segment := u.upcoming.claimSegment(ctx, request, onProgress); segment != nil {
		return segment, nil
	}
	if rangeCount := u.acquireRangeSlots(request); rangeCount > 0 {
		return u.fetchRanges(ctx, request, rangeCount, onProgress)
	}
	return u.client.FetchSegment(ctx, request, onProgress)
}
