package relay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/feed"
	"github.com/bolero-sports/spillway/internal/node"
)

var (
	errStaleTimeline     = errors.New("timeline is not confirmed by a quorum")
	errPreferredUpstream = errors.New("a preferred upstream is available")
	errOtherTimeline     = errors.New("upstream follows another timeline")
)

// healthPolicy visits each upstream once. A hung one delays the next by one progress interval.
var healthPolicy = hedgePolicy{feed.ProgressInterval, healthTimeout, healthTimeout, false}

// follower keeps one timeline stream open to the best of its candidates.
type follower struct {
	relay *Relay
	// listCandidates returns upstreams in the order of preference.
	listCandidates func() []*upstream
	// confirmedTime is the latest confirmation on the current stream.
	confirmedTime atomic.Pointer[time.Time]
}

func (r *Relay) createFollowers() []*follower {
	if !r.options.StreamFromAll {
		return []*follower{{relay: r, listCandidates: func() []*upstream {
			return orderUpstreams(r.getUpstreams(), r.computeNodeKey())
		}}}
	}
	followers := make([]*follower, len(r.getUpstreams()))
	for index := range followers {
		followers[index] = &follower{relay: r, listCandidates: func() []*upstream {
			upstreams := r.getUpstreams()
			return upstreams[min(index, len(upstreams)):min(index+1, len(upstreams))]
		}}
	}
	return followers
}

// followTimeline reconnects at once after a stream ends, and backs off while streams keep failing.
func (f *follower) followTimeline(ctx context.Context) {
	var retryDelay time.Duration
	for node.Sleep(ctx, retryDelay) == nil {
		startTime := time.Now()
		if candidates := f.listCandidates(); len(candidates) > 0 {
			f.runStream(ctx, candidates[0])
		}
		retryDelay = min(max(2*retryDelay, firstRetryDelay), maxRetryDelay)
		if time.Since(startTime) > maxRetryDelay {
			retryDelay = 0
		}
	}
}

// runStream returns when the stream fails or another upstream is better.
func (f *follower) runStream(ctx context.Context, current *upstream) {
	f.relay.metrics.streamCount.Inc()
	f.confirmedTime.Store(&time.Time{})
	streamContext, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	firstUpdate := make(chan struct{})
	watcher.Go(func() {
		select {
		case <-firstUpdate:
		case <-time.After(feed.StaleAge + current.getRoundTrip()):
		case <-streamContext.Done():
		}
		f.waitForBetterUpstream(streamContext)
		cancel()
	})
	known, isFirst := f.relay.window.GetStatus(), true
	err := current.client.StreamTimeline(streamContext, known, func(update feed.Update) error {
		if err := f.relay.applyUpdate(update, isFirst && update.TimelineID != known.TimelineID); err != nil {
			return err
		}
		f.confirmedTime.Store(&update.ConfirmedTime)
		if isFirst {
			close(firstUpdate)
			isFirst = false
		}
		if f.hasPreferredUpstream(current) && !update.IsStale(time.Now()) {
			return errPreferredUpstream
		}
		return nil
	})
	if streamContext.Err() == nil && !errors.Is(err, errPreferredUpstream) {
		current.markSuspect(err)
	}
}

// hasPreferredUpstream reports whether the stream should move, as when a failed shield has recovered.
func (f *follower) hasPreferredUpstream(current *upstream) bool {
	candidates := f.listCandidates()
	return len(candidates) > 0 && candidates[0] != current && !candidates[0].isSuspect()
}

// waitForBetterUpstream returns when the stream is stale and some upstream is
// not, having made that upstream the first candidate. While the origin has no
// quorum every upstream is stale, and the stream stays where it is.
func (f *follower) waitForBetterUpstream(ctx context.Context) {
	for delay := time.Duration(0); node.Sleep(ctx, delay) == nil; {
		if delay = f.getTimeUntilStale(); delay > 0 {
			continue
		}
		candidates := f.listCandidates()
		healthy, err := runHedged(ctx, candidates, healthPolicy, func(ctx context.Context, upstream *upstream, _ func()) (*upstream, error) {
			return upstream, upstream.client.CheckHealth(ctx)
		})
		if err == nil && f.getTimeUntilStale() <= 0 {
			for index := 0; candidates[index] != healthy; index++ {
				candidates[index].markSuspect(errStaleTimeline)
			}
			healthy.markHealthy()
			return
		}
		delay = feed.HeartbeatInterval
	}
}

func (f *follower) getTimeUntilStale() time.Duration {
	return time.Until(f.confirmedTime.Load().Add(feed.StaleAge))
}

// applyUpdate merges update and notifies the subscribers. Another timeline
// replaces a known one only as a complete snapshot that a quorum has confirmed.
func (r *Relay) applyUpdate(update feed.Update, isSnapshot bool) error {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	if known := r.window.GetStatus(); update.TimelineID != known.TimelineID {
		if !isSnapshot || known.Position > 0 && update.IsStale(time.Now()) {
			return fmt.Errorf("%w: expected ID %d, got %d", errOtherTimeline, known.TimelineID, update.TimelineID)
		}
	}
	for _, entry := range r.window.Apply(update) {
		for _, onEntry := range r.subscribers {
			onEntry(entry)
		}
	}
	return nil
}
