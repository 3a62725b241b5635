package relay

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/feed"
)

const (
	// warmInterval is the period of health checks that keep a pooled connection
	// open, so that the first viewer of a channel does not wait for a TLS handshake.
	warmInterval = 30 * time.Second
	// healthTimeout allows a connection, a handshake and a request across the world.
	healthTimeout = 2 * time.Second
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
}

// upstream adds the observed health. A suspect upstream is tried last, until it passes a health check.
type upstream struct {
	Upstream
	client *feed.Client
	logger *slog.Logger

	mutex         sync.Mutex
	suspect       bool
	isChecking    bool
	lastCheckTime time.Time
	// roundTrip is the duration of the last health check that succeeded.
	roundTrip time.Duration
}

// SetUpstreams replaces the upstreams. Those that stay keep their health and timeline stream.
func (r *Relay) SetUpstreams(descriptions []Upstream) {
	previous := make(map[Upstream]*upstream)
	for _, upstream := range r.getUpstreams() {
		previous[upstream.Upstream] = upstream
	}
	upstreams := make([]*upstream, len(descriptions))
	for index, description := range descriptions {
		upstreams[index] = cmp.Or(previous[description], &upstream{
			Upstream: description,
			client:   feed.NewClient(r.options.HTTPClient, description.URL),
			logger:   r.options.Logger.With("upstream", description.Name),
		})
	}
	slices.SortStableFunc(upstreams, func(a, b *upstream) int { return cmp.Compare(a.Tier, b.Tier) })
	r.upstreams.Store(&upstreams)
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

// orderUpstreams returns upstreams, which is sorted by tier, in the order of
// preference for key: each tier rotated by key, and then the suspects moved to the end.
func orderUpstreams(upstreams []*upstream, key uint64) []*upstream {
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

func (u *upstream) getRoundTrip() time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.roundTrip
}

func (u *upstream) markSuspect(cause error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.suspect {
		u.logger.Warn("upstream is suspect", "error", cause)
	}
	u.suspect = true
}

// claimHealthCheck reports whether the caller must now call checkHealth.
func (u *upstream) claimHealthCheck(now time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	needsWarming := u.Tier != TierFallback && now.Sub(u.lastCheckTime) >= warmInterval
	if u.isChecking || !u.suspect && !needsWarming {
		return false
	}
	u.isChecking, u.lastCheckTime = true, now
	return true
}

func (u *upstream) checkHealth(ctx context.Context) {
	checkContext, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	startTime := time.Now()
	err := u.client.CheckHealth(checkContext)
	if ctx.Err() == nil && isNodeFailure(err) {
		u.markSuspect(err)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isChecking = false
	if err == nil {
		u.roundTrip = time.Since(startTime)
		u.clearSuspicion()
	}
}

// markHealthy records a successful health check that was made elsewhere.
func (u *upstream) markHealthy() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.clearSuspicion()
}

func (u *upstream) clearSuspicion() {
	if u.suspect {
		u.logger.Info("upstream is healthy")
	}
	u.suspect = false
}
