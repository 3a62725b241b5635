package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

var (
	errStaleTimeline     = errors.New("timeline is not confirmed by a quorum")
	errPreferredUpstream = errors.New("a preferred upstream is available")
	errOtherTimeline     = errors.New("upstream follows another timeline")
)

const (
	// maxSearchInterval ends the doubling of the time between searches for a better upstream.
	// maxMoveInterval does so after a search that moved the feed, which costs a handshake.
	maxSearchInterval = 4 * time.Second
	maxMoveInterval   = 8 * time.Second
	// maxOutageSearchInterval applies if every upstream has promptly refused, so none is overloaded and the origin is down.
	maxOutageSearchInterval = 1250 * time.Millisecond
	// replicaSearchInterval separates a shield's checks of a replica that has no quorum. A power loss leaves the feed
	// open but silent, and a publisher saves its backlog 100 ms after the quorum returns, so these checks do not back off.
	replicaSearchInterval = 100 * time.Millisecond
	// searchDelay lets upstreams that had the same last heartbeat become stale too, so that a search does not move to one of them and back off.
	searchDelay = 10 * time.Millisecond
	// searchResetTimeout is the time without a search after which the next fault is a new one.
	searchResetTimeout = 2 * maxSearchInterval
	// minFeedLifetime keeps a working feed from following every change of suspicion.
	minFeedLifetime = 4 * time.Second
	// standbyHoldTime keeps a second feed, stale or not, from adding handshakes to an overloaded region.
	standbyHoldTime = 30 * time.Second
)

// searchPolicy visits each upstream once. A hung one delays the next by one progress interval, unless its feed is silent too.
var searchPolicy = hedgePolicy{feed.ProgressInterval, 2 * time.Second, 0, 2 * time.Second, false}

// follower keeps one timeline feed open to the best of its candidates.
type follower struct {
	relay *Relay
	// listCandidates returns upstreams in the order of preference.
	listCandidates func() []*upstream
	// holdTime is how long after its start only an error ends a feed.
	holdTime time.Duration
	// The backoff of searches lasts across feeds, because each move costs a connection.
	searchInterval time.Duration
	nextSearchTime time.Time
	// failedSearchTime is the start of the last search if it found no upstream, or else zero.
	failedSearchTime time.Time
	// hasSearchedEarly limits a fault to one search before nextSearchTime, because an overloaded feed falls silent again and again.
	hasSearchedEarly bool
}

// feedWatch tells when a feed is stale. Each update postpones its timer, so a healthy feed causes no extra wake-up.
type feedWatch struct {
	staleTime atomic.Pointer[time.Time]
	// timer fills expiries. Receiving from an expired timer's own channel can crash the race detector inside testing/synctest.
	timer    *time.Timer
	expiries chan struct{}
	// updateTime is that of the last update, confirmed or not, or nil.
	updateTime atomic.Pointer[time.Time]
}

func (w *feedWatch) setStaleTime(staleTime time.Time) {
	w.staleTime.Store(&staleTime)
	// An already expired timer can crash the race detector inside testing/synctest.
	w.timer.Reset(max(time.Until(staleTime), time.Nanosecond))
}

func (w *feedWatch) isStale() bool { return !time.Now().Before(*w.staleTime.Load()) }

func (r *Relay) createFollowers() []*follower {
	if !r.options.FollowsAll {
		return []*follower{
			{relay: r, listCandidates: r.listFeedCandidates},
			{relay: r, listCandidates: r.listStandbyCandidates, holdTime: standbyHoldTime},
		}
	}
	followers := make([]*follower, len(r.selectUpstreams(0)))
	for index := range followers {
		followers[index] = &follower{relay: r, listCandidates: func() []*upstream {
			upstreams := r.selectUpstreams(r.computeNodeKey())
			return upstreams[min(index, len(upstreams)):min(index+1, len(upstreams))]
		}}
	}
	return followers
}

func (r *Relay) listFeedCandidates() []*upstream {
	return r.orderUpstreams(r.computeNodeKey())
}

// listStandbyCandidates returns the upstreams for a second feed, which hides the time that the first
// needs to leave a hung upstream. It uses no suspect, and another region only if this
// one has no second working shield, since the candidates are in order of tier. See journal/early-saves.md.
func (r *Relay) listStandbyCandidates() []*upstream {
	candidates := r.listFeedCandidates()
	return slices.DeleteFunc(candidates[min(1, len(candidates)):], (*upstream).isSuspect)
}

// followTimeline reconnects at once after a feed ends, and backs off while feeds keep failing.
func (f *follower) followTimeline(ctx context.Context) {
	var retryDelay time.Duration
	for wait.Sleep(ctx, retryDelay) == nil {
		startTime := time.Now()
		if candidates := f.listCandidates(); len(candidates) > 0 {
			f.runFeed(ctx, candidates[0])
		}
		retryDelay = min(max(2*retryDelay, firstRetryDelay), maxRetryDelay)
		if time.Since(startTime) > maxRetryDelay {
			retryDelay = 0
		}
	}
}

// runFeed returns when the feed fails or another upstream is better.
func (f *follower) runFeed(ctx context.Context, current *upstream) {
	f.relay.metrics.feedCount.Inc()
	watch := &feedWatch{expiries: make(chan struct{}, 1)}
	watch.timer = time.AfterFunc(feed.StaleAge, func() {
		select {
		case watch.expiries <- struct{}{}:
		default:
		}
	})
	defer watch.timer.Stop()
	// A feed whose first update is arriving is not stale. A new one would start that from nothing.
	postponeStaleTime := func() { watch.setStaleTime(time.Now().Add(feed.StaleAge + current.getRoundTrip())) }
	postponeStaleTime()
	feedContext, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	defer context.AfterFunc(current.lifetime, cancel)()
	if abandoned := f.relay.abandonment.Watch(); current.ClientLevel > 0 {
		watcher.Go(func() {
			select {
			case <-abandoned:
				cancel()
			case <-feedContext.Done():
			}
		})
	}
	watcher.Go(func() {
		if wait.Sleep(feedContext, f.holdTime) == nil {
			f.waitForBetterUpstream(feedContext, watch)
		}
		cancel()
	})
	known, isFirst, openTime := f.relay.window.GetStatus(), true, time.Now()
	err := current.client.FollowTimeline(feedContext, known, postponeStaleTime, func(update feed.Update, sendTime time.Time) error {
		now := time.Now()
		previousTime := current.updateTime.Swap(&now)
		current.wasPunctual.Store(previousTime != nil && now.Sub(*previousTime) < feed.HeartbeatInterval+feed.ProgressInterval)
		watch.updateTime.Store(&now)
		if err := f.relay.applyUpdate(update, isFirst && update.TimelineID != known.TimelineID); err != nil {
			return err
		}
		isFirst = false
		f.relay.resolvePendingTransfers(update.Status, sendTime)
		watch.setStaleTime(update.ConfirmedTime.Add(feed.StaleAge + searchDelay))
		isRemoved := !slices.Contains(f.relay.getUpstreams(), current)
		if isRemoved || time.Since(openTime) > max(minFeedLifetime, f.holdTime) && !watch.isStale() && f.hasPreferredUpstream(current) {
			return errPreferredUpstream
		}
		return nil
	})
	if feedContext.Err() == nil && !errors.Is(err, errPreferredUpstream) {
		current.markSuspect(err)
	}
}

// hasPreferredUpstream reports whether the feed should move, as when a failed shield has recovered.
func (f *follower) hasPreferredUpstream(current *upstream) bool {
	candidates := f.listCandidates()
	return len(candidates) > 0 && candidates[0] != current && (f.relay.options.FollowsAll || !candidates[0].isSuspect())
}

// waitForBetterUpstream returns when the feed is stale and some upstream is
// not, having made that upstream the first candidate. While the origin has no
// quorum every upstream is stale, and the feed stays where it is.
func (f *follower) waitForBetterUpstream(ctx context.Context, watch *feedWatch) {
	for {
		select {
		case <-watch.expiries:
		case <-ctx.Done():
			return
		}
		for f.waitForSearch(ctx, watch) == nil && watch.isStale() {
			if f.searchUpstreams(ctx, watch) {
				return
			}
		}
	}
}

// waitForSearch ends the backoff early if the feed has fallen silent since a search failed, which is a new fault.
func (f *follower) waitForSearch(ctx context.Context, watch *feedWatch) (err error) {
	for err == nil && time.Now().Before(f.nextSearchTime) {
		updateTime := watch.updateTime.Load()
		if updateTime != nil && !f.hasSearchedEarly && !f.failedSearchTime.IsZero() && f.failedSearchTime.Sub(*updateTime) < feed.StaleAge && time.Since(*updateTime) > feed.StaleAge {
			f.hasSearchedEarly = true
			break
		}
		err = wait.Sleep(ctx, min(time.Until(f.nextSearchTime), feed.ProgressInterval))
	}
	return ctx.Err()
}

// searchUpstreams reports whether it found a healthy upstream while the feed stayed stale.
func (f *follower) searchUpstreams(ctx context.Context, watch *feedWatch) bool {
	if time.Since(f.nextSearchTime) > searchResetTimeout {
		f.searchInterval, f.hasSearchedEarly = 0, false
	}
	candidates := f.listCandidates()
	f.failedSearchTime = time.Now()
	// Health checks are shared and keep their connections, so they need no budget.
	healthy, err := runHedged(ctx, candidates, searchPolicy, rate.NewLimiter(rate.Inf, 0), func(ctx context.Context, upstream *upstream, _ func()) (*upstream, error) {
		select {
		case result := <-upstream.startHealthCheck():
			return upstream, result.Err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	isFound := err == nil && watch.isStale()
	if !isFound && f.relay.options.FollowsAll && getLevel(f.relay.getUpstreams()) == 0 {
		f.nextSearchTime = time.Now().Add(replicaSearchInterval)
		return false
	}
	maxInterval := maxSearchInterval
	if isFound {
		maxInterval, f.failedSearchTime = maxMoveInterval, time.Time{}
	} else if err != nil && time.Since(f.failedSearchTime) < feed.StaleAge {
		maxInterval = maxOutageSearchInterval
	}
	f.searchInterval = min(max(2*f.searchInterval, feed.HeartbeatInterval), maxInterval)
	f.nextSearchTime = time.Now().Add(f.searchInterval/2 + rand.N(f.searchInterval/2))
	if !isFound {
		return false
	}
	for index := 0; candidates[index] != healthy; index++ {
		candidates[index].markSuspect(errStaleTimeline)
	}
	return true
}

// applyUpdate merges update and notifies the subscribers. Another timeline
// replaces a known one only as a complete snapshot that a quorum has confirmed.
func (r *Relay) applyUpdate(update feed.Update, isSnapshot bool) error {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	known := r.window.GetStatus()
	isOther := update.TimelineID != known.TimelineID
	isReset := isOther && known.Position > 0
	if isOther && !isSnapshot || isReset && update.IsStale(time.Now()) {
		return fmt.Errorf("%w: expected ID %d, got %d", errOtherTimeline, known.TimelineID, update.TimelineID)
	}
	if isReset {
		r.earlierTimelineIDs = append(r.earlierTimelineIDs[max(0, len(r.earlierTimelineIDs)+1-maxEarlierTimelineCount):], known.TimelineID)
	}
	added := r.window.RestartReplacedChannels(update)
	isReset = isReset || len(added) > 0
	added = append(added, r.window.Apply(update)...)
	if isReset && r.onReset != nil {
		r.onReset()
	}
	for _, entry := range added {
		for _, onEntry := range r.subscribers {
			onEntry(entry)
		}
	}
	return nil
}
