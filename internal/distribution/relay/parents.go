package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// originProbeDelay outlasts an election. A shield whose parents stay stale then asks one replica, and again after once to twice as long.
const originProbeDelay = 2 * time.Second

// parentPolicy is livePolicy for a shield that reads from other shields. It leaves a slow one
// early enough for a handshake with the next and a second transfer within 1 s.
var parentPolicy = hedgePolicy{livePolicy.silenceTimeout, 500 * time.Millisecond, 1400 * time.Millisecond, livePolicy.timeout, true}

// ListShieldUpstreams returns the upstreams of a shield in regionName: the shields of its parents, if it has any, and the origin replicas.
func ListShieldUpstreams(deployment *config.Config, regionName string) (upstreams []Upstream) {
	level, parents := tree.FindParents(deployment, regionName)
	for parentIndex, parent := range parents {
		for _, shield := range parent.Shields {
			upstream := newUpstream(shield.Name, shield.Address, TierFar)
			upstream.ClientLevel, upstream.ParentIndex = level, parentIndex
			upstreams = append(upstreams, upstream)
		}
	}
	for _, replica := range deployment.Origins {
		tier := TierFar
		if level > 0 {
			tier = TierFallback
		} else if replica.Region == regionName {
			tier = TierNear
		}
		upstreams = append(upstreams, newUpstream(replica.Name, replica.Address, tier))
	}
	return upstreams
}

// GuardHandler makes handler, which serves this Relay, safe for other shields to read from. See feed.RecommendRanges for prefersRanges.
func (r *Relay) GuardHandler(handler http.Handler, prefersRanges bool) http.Handler {
	if prefersRanges {
		return r.levelGuard.WrapHandlers(handler, feed.RecommendRanges(handler))
	}
	return r.levelGuard.WrapHandlers(handler, handler)
}

// getLevel returns the level in the tree of a shield with upstreams. It is 0 for other nodes.
func getLevel(upstreams []*upstream) int {
	if len(upstreams) == 0 {
		return 0
	}
	return upstreams[0].ClientLevel
}

// selectUpstreams returns the upstreams that may serve key. A shield with parents uses the shield of each that key selects, as that
// region's edges do. It uses the replicas only while every parent is abandoned or fails its health checks, and so never because the origin is down or slow.
func (r *Relay) selectUpstreams(key uint64) (selected []*upstream) {
	upstreams := r.getUpstreams()
	if getLevel(upstreams) == 0 {
		return upstreams
	}
	shields, replicas := upstreams[:len(upstreams)-config.OriginReplicaCount], upstreams[len(upstreams)-config.OriginReplicaCount:]
	for len(shields) > 0 {
		count := 1
		for count < len(shields) && shields[count].ParentIndex == shields[0].ParentIndex {
			count++
		}
		selected, shields = append(selected, shields[key%uint64(count)]), shields[count:]
	}
	if !slices.ContainsFunc(selected, func(parent *upstream) bool { return !parent.hasFailedCheck.Load() && !parent.isAbandoned.Load() }) {
		return replicas
	}
	return selected
}

// watchParents abandons the parents if all fall silent, or if they stay stale although a replica is not.
func (r *Relay) watchParents(ctx context.Context) {
	for delay := feed.StaleAge; wait.Sleep(ctx, delay) == nil; {
		upstreams := r.getUpstreams()
		age := time.Since(r.GetStatus().ConfirmedTime)
		streamed := r.selectUpstreams(r.computeNodeKey())
		delay = max(feed.StaleAge-age, feed.ProgressInterval)
		switch {
		case getLevel(streamed) == 0:
			delay = maintenanceInterval
		case age < feed.StaleAge:
		case !slices.ContainsFunc(streamed, func(parent *upstream) bool { return parent.hasRecentUpdate() || !parent.hasMissedHeartbeat() }):
			// After a pause of this process, the updates are waiting in its sockets.
			r.abandonParents(ctx, feed.ProgressInterval, func() bool { return !slices.ContainsFunc(streamed, (*upstream).hasRecentUpdate) })
		case age >= originProbeDelay && slices.ContainsFunc(streamed, (*upstream).hasRecentUpdate):
			replica := upstreams[len(upstreams)-1-rand.N(config.OriginReplicaCount)]
			select {
			case result := <-replica.startHealthCheck():
				// The parents learn of an origin that has just returned within feed.StaleAge.
				if confirmedTime := r.GetStatus().ConfirmedTime; result.Err == nil && time.Since(confirmedTime) > feed.StaleAge {
					r.abandonParents(ctx, feed.StaleAge, func() bool { return r.GetStatus().ConfirmedTime.Sub(confirmedTime) < feed.StaleAge })
				}
			case <-time.After(originProbeDelay):
			}
			delay = originProbeDelay + rand.N(originProbeDelay)
		}
	}
}

// abandonParents moves the streams to the replicas if isConfirmed is true after delay.
func (r *Relay) abandonParents(ctx context.Context, delay time.Duration, isConfirmed func() bool) {
	if wait.Sleep(ctx, delay) != nil || !isConfirmed() {
		return
	}
	for _, parent := range r.getUpstreams() {
		if parent.ClientLevel > 0 {
			parent.isAbandoned.Store(true)
			parent.markSuspect(errStaleTimeline)
		}
	}
	r.abandonment.Notify()
}

// errDeselected ends the retries of a parent's shield, like any refusal.
var errDeselected = fmt.Errorf("the shield is no longer an upstream: %w", feed.ErrOverloaded)

// isDeselected reports whether a reload or the failure of all parents has replaced parent since the fetch of request began.
func (r *Relay) isDeselected(parent *upstream, request feed.SegmentRequest) bool {
	return parent.ClientLevel > 0 && !slices.Contains(r.selectUpstreams(r.computeForwardKey(request)), parent)
}

// orderUpstreams returns the result of selectUpstreams in the order of preference.
func (r *Relay) orderUpstreams(key uint64) []*upstream {
	if getLevel(r.getUpstreams()) > 0 {
		return rotateTiers(r.selectUpstreams(key), 0)
	}
	return rotateTiers(r.selectUpstreams(key), key)
}

// computeForwardKey returns the key for a segment that another node has requested. Every replica has every segment, so a root keeps to one.
func (r *Relay) computeForwardKey(request feed.SegmentRequest) uint64 {
	if getLevel(r.getUpstreams()) > 0 {
		return ComputeSegmentKey(request.Channel, request.Index)
	}
	return r.computeNodeKey()
}

func (r *Relay) getLivePolicy() hedgePolicy {
	if getLevel(r.getUpstreams()) > 0 {
		return parentPolicy
	}
	return livePolicy
}
