package relay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/singleflight"

	"github.com/bolero-sports/spillway/internal/distribution/background"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
)

const (
	// maxRoundTrip bounds the allowance for distance. A slower health check has measured a fault.
	maxRoundTrip = 300 * time.Millisecond
	// minDistantRoundTrip is the distance below which one ordinary request is fast enough.
	minDistantRoundTrip = 10 * time.Millisecond
	// warmInterval is the period of health checks that keep a pooled connection
	// open, so that the first viewer of a channel does not wait for a TLS handshake.
	warmInterval = 30 * time.Second
	// healthTimeout is long because a timeout closes the connection, and a new handshake would add to an overload.
	healthTimeout = 10 * time.Second
	// lostHedgeMemory is the time for which a hedge that lost postpones further ones (journal/distant-origin.md).
	lostHedgeMemory = 30 * time.Second
	// A slow replica passes health checks. So one that is overtaken again within overtakeMemory stays suspect for slowReplicaTimeout.
	overtakeMemory     = time.Minute
	slowReplicaTimeout = 30 * time.Second
)

// Tier ranks upstreams. A lower tier is used while it has a member that is not suspect.
type Tier uint8

// A Relay keeps connections open to all tiers but TierFallback.
const (
	TierNear Tier = iota
	TierFar
	TierFallback
)

// Upstream is a node that serves the feed protocol.
type Upstream struct {
	Name string
	// URL is the scheme and address, such as "https://10.0.0.1:7000".
	URL  string
	Tier Tier
	// ClientLevel is this shield's level in the tree if the upstream is a shield of its parent with ParentIndex, and otherwise 0.
	ClientLevel, ParentIndex int
}

// upstream adds the observed health. A suspect upstream is tried last, until it passes a health check.
type upstream struct {
	// retryTime is nil until the upstream refuses a live segment.
	retryTime atomic.Pointer[time.Time]
	// updateTime is when the upstream last sent a timeline update or heartbeat, or nil.
	updateTime atomic.Pointer[time.Time]
	// wasPunctual says that the last update followed its predecessor in time.
	wasPunctual atomic.Bool
	Upstream
	client *feed.Client
	logger *slog.Logger
	// lifetime is the Relay's. endLifetime is nil except for a parent's shield, whose requests must end with its removal: see feed.LevelGuard.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// healthChecks keeps one check in flight, however many callers wait for it.
	healthChecks singleflight.Group
	// hasFailedCheck says that the last health check got no answer of the feed protocol.
	hasFailedCheck atomic.Bool
	// isAbandoned is set for a parent from abandonParents until it passes a health check.
	isAbandoned atomic.Bool
	// wasFast says that the last live fetch succeeded within half of slowTransferTime.
	wasFast atomic.Bool
	// pendingTransfer is the oldest slow transfer that waits for resolvePendingTransfers, or nil.
	pendingTransfer atomic.Pointer[slowTransfer]
	// prefersRanges is from the last health check that succeeded.
	prefersRanges atomic.Bool
	rangeSlots    rangeSlots
	upcoming      upcomingFetches
	transferTimes transferTimes
	baseRoundTrip background.RoundTripEstimate
	latestRate    atomic.Pointer[transferRate]
	// isReplica means that the other upstreams hold the same segments, so avoiding this one costs no cache miss.
	isReplica bool

	mutex         sync.Mutex
	suspect       bool
	lastCheckTime time.Time
	// roundTrip is the duration of the last health check that succeeded.
	roundTrip time.Duration
	// slowTime is when a live transfer last reached slowTransferTime.
	slowTime time.Time
	// slowRequest is that transfer's request until probeSlowUpstreams repeats it.
	slowRequest *feed.SegmentRequest
	// unavailableTime is when the upstream last answered a health check with feed.ErrUnavailable, because it had lost the origin.
	unavailableTime time.Time
	// expectedDuration is that of a live fetch that finished before its hedge, at lostHedgeTime.
	expectedDuration time.Duration
	lostHedgeTime    time.Time
	// overtakeTime is when errOvertaken last made the upstream suspect. No health check clears that before minRecoveryTime.
	overtakeTime, minRecoveryTime time.Time
}

// SetUpstreams replaces the upstreams. Those that stay keep their health and timeline stream.
func (r *Relay) SetUpstreams(descriptions []Upstream) {
	previous := make(map[Upstream]*upstream)
	for _, upstream := range r.getUpstreams() {
		previous[upstream.Upstream] = upstream
	}
	upstreams := make([]*upstream, len(descriptions))
	for index, description := range descriptions {
		if upstreams[index] = previous[description]; upstreams[index] == nil {
			upstreams[index] = r.newUpstream(description)
		}
		delete(previous, description)
	}
	for _, removed := range previous {
		if removed.endLifetime != nil {
			removed.endLifetime()
		}
	}
	slices.SortStableFunc(upstreams, func(a, b *upstream) int { return cmp.Compare(a.Tier, b.Tier) })
	r.levelGuard.SetLevel(getLevel(upstreams))
	r.upstreams.Store(&upstreams)
}

func (r *Relay) newUpstream(description Upstream) *upstream {
	created := &upstream{
		Upstream:  description,
		client:    feed.NewClient(r.options.HTTPClient, description.URL),
		lifetime:  r.lifetime,
		isReplica: r.options.FollowsAll,
		upcoming:  upcomingFetches{fetches: make(map[feed.SegmentID]*upcomingFetch)},
		logger:    r.options.Logger.With("upstream", description.Name),
	}
	if description.ClientLevel > 0 {
		created.client = feed.NewClient(feed.NewLevelClient(r.options.HTTPClient, description.ClientLevel), description.URL)
		created.lifetime, created.endLifetime = context.WithCancel(r.lifetime)
	}
	return created
}

func (r *Relay) getUpstreams() []*upstream {
	if upstreams := r.upstreams.Load(); upstreams != nil {
		return *upstreams
	}
	return nil
}

// ComputeSegmentKey returns the key whose remainder by the number of shields in
// a region is the index of the shield that fetches a rendition. Consecutive
// renditions get consecutive keys, so the largest ones never share a shield.
func ComputeSegmentKey(channel string, renditionIndex int) uint64 {
	return xxhash.Sum64String(channel)>>1 + uint64(renditionIndex)
}

func (r *Relay) computeNodeKey() uint64 { return xxhash.Sum64String(r.options.Name) }

// rotateTiers returns upstreams, which is sorted by tier, in the order of
// preference for key: each tier rotated by key, and then the suspects moved to the end.
func rotateTiers(upstreams []*upstream, key uint64) []*upstream {
	ordered := make([]*upstream, 0, len(upstreams))
	var suspects []*upstream
	for len(upstreams) > 0 {
		tierSize := 1
		for tierSize < len(upstreams) && upstreams[tierSize].Tier == upstreams[0].Tier {
			tierSize++
		}
		for offset := range tierSize {
			if next := upstreams[(int(key%uint64(tierSize))+offset)%tierSize]; next.isSuspect() {
				suspects = append(suspects, next)
			} else {
				ordered = append(ordered, next)
			}
		}
		upstreams = upstreams[tierSize:]
	}
	return append(ordered, suspects...)
}

func (u *upstream) isSuspect() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.suspect
}

// isWorseThan reports whether only u is suspect, or only u has recently been slow and overtaken. A slow upstream passes its health checks.
func (u *upstream) isWorseThan(other *upstream) bool {
	u.mutex.Lock()
	isSuspect, wasOvertaken := u.suspect, time.Since(u.overtakeTime) < overtakeMemory
	u.mutex.Unlock()
	return !other.isSuspect() && (isSuspect || wasOvertaken && other.Tier == u.Tier && other.wasFast.Load() && time.Since(other.getSlowTime()) >= slowTransferMemory)
}

// hasRecentUpdate reports whether u has sent a timeline update, confirmed or not, within feed.StaleAge.
func (u *upstream) hasRecentUpdate() bool {
	updateTime := u.updateTime.Load()
	return updateTime != nil && time.Since(*updateTime) < feed.StaleAge
}

// hasMissedHeartbeat reports whether the timeline stream of u has just fallen silent. An overloaded one is late every time.
func (u *upstream) hasMissedHeartbeat() bool {
	updateTime := u.updateTime.Load()
	return updateTime != nil && u.wasPunctual.Load() && time.Since(*updateTime) > feed.HeartbeatInterval && time.Since(*updateTime) < 2*feed.StaleAge
}

func (u *upstream) getRoundTrip() time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return min(u.roundTrip, maxRoundTrip)
}

func (u *upstream) isDistant() bool {
	return u.Tier != TierNear && u.getRoundTrip() >= minDistantRoundTrip
}

// recordLostHedge notes that a fetch took duration, and that no other upstream was faster.
func (u *upstream) recordLostHedge(duration time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if duration > u.expectedDuration || time.Since(u.lostHedgeTime) >= lostHedgeMemory {
		u.expectedDuration, u.lostHedgeTime = duration, time.Now()
	}
}

// getExpectedDuration returns the longest recent argument of recordLostHedge, or 0.
func (u *upstream) getExpectedDuration() time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if time.Since(u.lostHedgeTime) >= lostHedgeMemory {
		return 0
	}
	return u.expectedDuration
}

func (u *upstream) markSuspect(cause error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.suspect {
		u.logger.Warn("upstream is suspect", "error", cause)
		if u.ClientLevel > 0 && !errors.Is(cause, errOvertaken) {
			u.startHealthCheck() // It decides on the fallback to the replicas.
		}
		if errors.Is(cause, errOvertaken) {
			if u.isReplica && time.Since(u.overtakeTime) < overtakeMemory {
				u.minRecoveryTime = time.Now().Add(slowReplicaTimeout)
			}
			u.overtakeTime = time.Now()
		}
	}
	u.suspect, u.expectedDuration = true, 0
}

// needsHealthCheck reports whether the upstream is suspect, or its connection needs to be kept warm.
func (u *upstream) needsHealthCheck(now time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.suspect || u.Tier != TierFallback && now.Sub(u.lastCheckTime) >= warmInterval
}

// startHealthCheck joins the check in flight or starts one. No caller can cancel
// it, since that would close its connection. A success clears the suspicion.
func (u *upstream) startHealthCheck() <-chan singleflight.Result {
	return u.healthChecks.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(u.lifetime, healthTimeout)
		defer cancel()
		startTime := time.Now()
		prefersRanges, err := u.client.CheckHealth(ctx)
		u.hasFailedCheck.Store(isNodeFailure(err))
		if u.lifetime.Err() == nil && isNodeFailure(err) {
			u.markSuspect(err)
		}
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.lastCheckTime = startTime
		if errors.Is(err, feed.ErrUnavailable) {
			u.unavailableTime = time.Now()
		}
		if err == nil {
			if u.suspect && !startTime.Before(u.minRecoveryTime) {
				u.suspect = false
				u.logger.Info("upstream is healthy")
			}
			u.isAbandoned.Store(false)
			u.roundTrip = time.Since(startTime)
			u.baseRoundTrip.RecordSample(time.Now(), u.roundTrip)
			u.prefersRanges.Store(prefersRanges)
		}
		return nil, err
	})
}
