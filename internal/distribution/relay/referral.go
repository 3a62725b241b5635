package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// See journal/fan-out.md for these values.
const (
	// directBytes is how much of one segment a shield sends before it refers further edges to those that asked earlier.
	directBytes = 8 << 20
	// maxChainLength bounds the delay of the last edge in a large region.
	maxChainLength = 16
	// abandonedMemory is how long no edge is referred to one that another has abandoned.
	abandonedMemory = 30 * time.Second
)

// chain is a series of edges, each of which forwards a segment to the next.
type chain struct {
	lastEdge string
	length   int
}

// referrals arranges the edges that ask a shield for one segment in chains, in their order of arrival. No
// membership is kept: a dead edge asks for nothing, and an overloaded one asks late and so delays few others.
type referrals struct {
	mutex          sync.Mutex
	abandonedTimes map[string]time.Time
}

// addEdge returns the parent of edge for the segment of t, or "" if the shield must send the segment itself.
func (r *referrals) addEdge(now time.Time, t *transfer, edge string, segmentLength int) (parent string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(t.edges, edge) {
		return "" // Any parent could be one of its own descendants.
	}
	t.edges = append(t.edges, edge)
	var extended chain
	if len(t.openChains)*segmentLength >= directBytes {
		extended, t.openChains = t.openChains[0], t.openChains[1:]
	}
	if extended.length+1 < maxChainLength && now.Sub(r.abandonedTimes[edge]) >= abandonedMemory {
		t.openChains = append(t.openChains, chain{edge, extended.length + 1})
	}
	return extended.lastEdge
}

func (r *referrals) markAbandoned(now time.Time, edge string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.abandonedTimes, func(_ string, at time.Time) bool { return now.Sub(at) >= abandonedMemory })
	r.abandonedTimes[edge] = now
}

// isPeer reports whether this node is an edge that exchanges live segments with those of its region.
func (r *Relay) isPeer() bool { return r.options.FindPeerURL != nil }

// referEdge returns a feed.ReferralError if another edge should send the segment.
func (r *Relay) referEdge(ctx context.Context, request feed.SegmentRequest) error {
	switch {
	case request.Edge != "":
		if parent := r.referrals.addEdge(time.Now(), r.getTransfer(request.Digest), request.Edge, request.Length); parent != "" {
			return &feed.ReferralError{Edge: parent}
		}
	case request.AbandonedEdge == "":
	case r.peekSegment(request.Digest) != nil:
		r.referrals.markAbandoned(time.Now(), request.AbandonedEdge)
	default:
		// The shield is late itself, so all edges return at once. Their chains finish sooner without these copies.
		if _, err := r.getSegment(ctx, request, r.computeForwardKey(request)); err != nil {
			return err
		}
		return wait.Sleep(ctx, feed.ProgressInterval)
	}
	return nil
}
