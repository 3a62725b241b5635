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
	directBytes = 4 << 20
	// maxChildCount is the number of edges to which one edge forwards a segment.
	maxChildCount = 2
	// abandonedMemory is how long no edge is referred to one that another has abandoned.
	abandonedMemory = 30 * time.Second
)

// treeNode is an edge that has asked a shield for a segment.
type treeNode struct {
	edge       string
	childCount int
}

// referrals arranges the edges that ask a shield for one segment in trees, in their order of arrival. No
// membership is kept: a dead edge asks for nothing, and an overloaded one asks late and so becomes a leaf.
type referrals struct {
	mutex          sync.Mutex
	abandonedTimes map[string]time.Time
}

// addEdge returns the parent of edge for the segment of t, or "" if the shield must send the segment itself.
func (r *referrals) addEdge(now time.Time, t *transfer, edge string, segmentLength int) (parent string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(t.tree, func(node treeNode) bool { return node.edge == edge }) {
		return "" // Any parent could be one of its own descendants.
	}
	index := slices.IndexFunc(t.tree, func(node treeNode) bool {
		return node.childCount < maxChildCount && now.Sub(r.abandonedTimes[node.edge]) >= abandonedMemory
	})
	if index >= 0 && len(t.tree) >= maxChildCount && len(t.tree)*segmentLength >= directBytes {
		t.tree[index].childCount++
		parent = t.tree[index].edge
	}
	t.tree = append(t.tree, treeNode{edge: edge})
	return parent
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
		// The shield is late itself, so all edges return at once. Their trees finish sooner without these copies.
		if _, err := r.getSegment(ctx, request, r.computeNodeKey()); err != nil {
			return err
		}
		return wait.Sleep(ctx, feed.ProgressInterval)
	}
	return nil
}
