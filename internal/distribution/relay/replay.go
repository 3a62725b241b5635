package relay

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// On a full link no long replay transfer starts from yieldLead before a save of its channel until yieldLag after it, both in segment durations.
const yieldLead, yieldLag = 0.1, 0.3

// fetchReplay lowers the ceiling if the segment is refused, or late although an upstream works on it. A hedge replaces a silent upstream.
func (r *Relay) fetchReplay(request feed.SegmentRequest, upstreamKey uint64) (segment []byte, err error) {
	var hasProgress, hasLongQueue atomic.Bool
	r.replayCeiling.recordRequest(time.Now(), request.Bitrate)
	defer time.AfterFunc(stalledFetchTime, func() {
		if hasProgress.Load() {
			r.replayCeiling.recordLateFetch(time.Now(), request.Bitrate)
		}
	}).Stop()
	defer func() {
		if errors.Is(err, feed.ErrOverloaded) {
			r.replayCeiling.recordLateFetch(time.Now(), request.Bitrate)
		}
	}()
	if err := r.acquireReplaySlot(request, r.orderUpstreams(upstreamKey)); err != nil {
		r.metrics.shedCount.Inc()
		return nil, err
	}
	defer r.replayLimiter.ReleaseSlot(request.Length)
	if err := wait.Sleep(r.lifetime, r.computeYieldDuration(request)); err != nil {
		return nil, err
	}
	upstreams := r.orderUpstreams(upstreamKey)
	return runHedged(r.lifetime, upstreams, replayPolicy, r.replayHedgeBudget, func(ctx context.Context, upstream *upstream, onProgress func()) ([]byte, error) {
		// The region's link is full, and another region's shield would send through it too.
		if upstream.Tier == TierFallback && hasLongQueue.Load() {
			return nil, feed.ErrOverloaded
		}
		startTime, attempt := time.Now(), segmentFetch{relay: r, request: request}
		attempt.request.IsHedge = request.IsHedge || upstream != upstreams[0]
		segment, err := attempt.runAttempt(ctx, upstream, func() { hasProgress.Store(true); onProgress() })
		if errors.Is(err, feed.ErrOverloaded) && time.Since(startTime) >= slowTransferTime {
			hasLongQueue.Store(true)
		}
		return segment, err
	})
}

// acquireReplaySlot sheds the request while a live fetch is overdue, since they share the upstream path. A long wait of the lowest rendition
// counts as a slow transfer if others of it wait too, and the slots receive bytes through a full link. This node's link then cannot carry its replays at any bitrate.
// Without a full link, the queue shows only that round trips bound the slots, which is as true of every other edge.
func (r *Relay) acquireReplaySlot(request feed.SegmentRequest, upstreams []*upstream) error {
	// A refusal of the lowest rendition would stop its viewer, and gain the live fetch little on a path that is merely slow.
	if r.overdueLiveCount.Load() > 0 && (!r.isShortSegment(request) || !slices.ContainsFunc(r.getUpstreams(), (*upstream).hasRecentTransfer)) {
		return feed.ErrOverloaded
	}
	if request.Index == 0 && len(upstreams) > 0 {
		r.lowestWaiterCount.Add(1)
		defer r.lowestWaiterCount.Add(-1)
		defer time.AfterFunc(slowTransferTime, func() {
			if r.lowestWaiterCount.Load() > 1 && r.receivingReplaySurplus.Load() > 0 && r.replayLimit.IsNarrow(time.Now()) {
				upstreams[0].transferTimes.recordWait(slowTransferTime)
				r.stallTime.Store(new(time.Now()))
			}
		}).Stop()
	}
	return r.replayLimiter.AcquireSlot(r.lifetime, request.Length)
}

// computeYieldDuration returns how long request waits for the live segments of its channel. A limit of one
// transfer is not low enough for them, because each shield of a region has its own, and only one sees a live transfer.
func (r *Relay) computeYieldDuration(request feed.SegmentRequest) time.Duration {
	recent := r.ListRecent(request.Channel)
	if len(recent) == 0 || !r.replayLimit.IsNarrow(time.Now()) || r.isShortSegment(request) {
		return 0
	}
	newest := recent[len(recent)-1]
	phase := time.Since(r.GetSavedTime(newest)).Seconds() / newest.TargetDuration.Seconds()
	if phase > 1-yieldLead {
		phase--
	}
	return time.Duration(max(yieldLag-phase, 0) * float64(newest.TargetDuration))
}

// isShortSegment reports whether request is for the lowest rendition or a track, without which a viewer cannot play.
func (r *Relay) isShortSegment(request feed.SegmentRequest) bool {
	recent := r.ListRecent(request.Channel)
	return request.Index == 0 || len(recent) > 0 && request.Index >= len(recent[len(recent)-1].Renditions)
}
