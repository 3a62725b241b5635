package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// See journal/lossy-edge.md for these values.
const (
	slowTransferTime, slowTransferMemory = loadreport.SlowTransferDuration, loadreport.SlowTransferMemory
	// stalledFetchTime lets a hedge reach slowTransferTime too, and leaves viewers the time to move.
	stalledFetchTime = 1300 * time.Millisecond
	// minSlowUpstreamCount keeps one faulty upstream from counting against this node.
	minSlowUpstreamCount = 2
	// unavailabilityMemory covers an outage's end after its last health check, a transfer that spans it, and the shields' unequal recovery.
	unavailabilityMemory = maxOutageSearchInterval + slowTransferTime + time.Second
)

// slowTransfer is a live transfer that reached slowTransferTime at slowTime.
type slowTransfer struct {
	request  feed.SegmentRequest
	slowTime time.Time
}

// HasSlowFetches reports whether live transfers from several upstreams have recently been slow.
// Then either this node's own link is faulty, or its whole upstream tier is overloaded.
func (r *Relay) HasSlowFetches(now time.Time) bool {
	slowCount := 0
	for _, upstream := range r.getUpstreams() {
		if now.Sub(upstream.getSlowTime()) < slowTransferMemory {
			slowCount++
		}
	}
	return slowCount >= r.countRequiredSlowUpstreams() || r.HasStalledFetches(now)
}

// countRequiredSlowUpstreams is 1 for a node with a single upstream. Only steering's comparison with other edges can then tell whose fault it is.
func (r *Relay) countRequiredSlowUpstreams() int {
	return max(min(len(r.getUpstreams()), minSlowUpstreamCount), 1)
}

// HasStalledFetches reports whether a live fetch has recently taken stalledFetchTime while every near upstream was slow or had failed.
// One of them must still have sent heartbeats, because otherwise the fault is that of the whole tier. A starved replay counts too.
func (r *Relay) HasStalledFetches(now time.Time) bool {
	stallTime := r.stallTime.Load()
	return stallTime != nil && now.Sub(*stallTime) < slowTransferMemory
}

func (r *Relay) recordStalledFetch() {
	now, nearCount, slowCount, hasHeartbeat := time.Now(), 0, 0, false
	for _, upstream := range r.getUpstreams() {
		switch {
		case upstream.Tier != TierNear:
			continue
		case now.Sub(upstream.getSlowTime()) < slowTransferMemory:
			slowCount++
		case !upstream.isSuspect():
			return
		}
		nearCount++
		hasHeartbeat = hasHeartbeat || upstream.hasRecentUpdate()
	}
	if nearCount >= r.countRequiredSlowUpstreams() && slowCount > 0 && hasHeartbeat {
		r.stallTime.Store(&now)
	}
}

// recordSlowTransfer ignores a transfer during an outage of the origin or across its end, because an upstream that has lost the origin waits without saying so.
// It returns false if the timeline is stale. The transfer may then never count, because the update that would resolve it can be lost with its feed.
func (r *Relay) recordSlowTransfer(source *upstream, request feed.SegmentRequest) (isConclusive bool) {
	transfer := &slowTransfer{request, time.Now()}
	if !r.GetStatus().IsStale(transfer.slowTime) {
		source.markSlow(transfer)
		return true
	}
	if slices.ContainsFunc(r.getUpstreams(), (*upstream).hasRecentUpdate) {
		// A slow link also delays the confirmation. Without any update, this node may have been paused instead.
		source.pendingTransfer.CompareAndSwap(nil, transfer)
	}
	return false
}

// waitWhileStale returns nil once the timeline is not stale, or the error of ctx.
func (r *Relay) waitWhileStale(ctx context.Context) (err error) {
	for err == nil && r.GetStatus().IsStale(time.Now()) {
		err = wait.Sleep(ctx, feed.ProgressInterval)
	}
	return err
}

// resolvePendingTransfers counts each pending transfer at whose slowTime the timeline was stale only because the update with status was queued.
// It discards those that precede sendTime.
func (r *Relay) resolvePendingTransfers(status feed.Status, sendTime time.Time) {
	for _, upstream := range r.getUpstreams() {
		switch transfer := upstream.pendingTransfer.Load(); {
		case transfer == nil:
		case sendTime.After(transfer.slowTime):
			upstream.pendingTransfer.CompareAndSwap(transfer, nil)
		case !status.IsStale(transfer.slowTime) && upstream.pendingTransfer.CompareAndSwap(transfer, nil):
			upstream.markSlow(transfer)
		}
	}
}

func (u *upstream) markSlow(transfer *slowTransfer) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if transfer.slowTime.Sub(u.unavailableTime) >= unavailabilityMemory && !transfer.slowTime.Before(u.slowTime) {
		u.slowTime, u.slowRequest = transfer.slowTime, &transfer.request
	}
}

// probeSlowUpstreams repeats each slow transfer before it is forgotten. An edge whose viewers have left fetches only small segments, which pass a slow link.
func (r *Relay) probeSlowUpstreams(ctx context.Context, group *sync.WaitGroup) {
	if r.options.FollowsAll || r.overdueLiveCount.Load() > 0 || !r.HasSlowFetches(time.Now()) {
		return
	}
	for _, upstream := range r.getUpstreams() {
		if request := upstream.takeSlowRequest(); request != nil {
			request.Edge, request.AbandonedEdge, request.IsHedge = "", "", true
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, livePolicy.timeout)
				defer cancel()
				_, _ = segmentFetch{relay: r, request: *request}.runAttempt(ctx, upstream, func() {}) // Only its duration matters.
			})
		}
	}
}

// cancelProbe lets an ordinary transfer replace the probe, if its length is comparable.
func (u *upstream) cancelProbe(request feed.SegmentRequest) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.slowRequest != nil && request.Priority == Live && request.Length >= u.slowRequest.Length*3/4 {
		u.slowRequest = nil
	}
}

func (u *upstream) takeSlowRequest() (request *feed.SegmentRequest) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if time.Since(u.slowTime) >= slowTransferMemory/2 {
		request, u.slowRequest = u.slowRequest, nil
	}
	return request
}

func (u *upstream) getSlowTime() time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.slowTime
}
