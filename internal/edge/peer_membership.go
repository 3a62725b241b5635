package edge

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// membershipLifetime is how long steering's answer about an edge outside the configuration is cached.
const membershipLifetime = 5 * time.Second

type cachedMembership struct {
	isRemoved bool
	fetchTime time.Time
}

// membershipFetcher reads hlsformat.MembershipPath at target, which is an address and a path.
type membershipFetcher func(ctx context.Context, target string) (isMember bool, err error)

func (s *httpsService) fetchMembership(ctx context.Context, target string) (isMember bool, err error) {
	err = s.callPeer(ctx, http.MethodGet, target, nil, &isMember)
	return isMember, err
}

// isEdgeRemoved reports whether the edge with id, which n does not list, has been removed rather than added.
func (n *peerNodes) isEdgeRemoved(ctx context.Context, id wire.EdgeID, fetchMembership membershipFetcher) bool {
	if n.formerIDs[id] {
		return true
	}
	value, _ := n.memberships.Load(id)
	cached, _ := value.(cachedMembership)
	if time.Since(cached.fetchTime) >= membershipLifetime {
		if isMember, hasAnswer := n.queryMembership(ctx, id, fetchMembership); hasAnswer {
			cached.isRemoved = !isMember
		}
		cached.fetchTime = time.Now()
		n.memberships.Store(id, cached)
	}
	return cached.isRemoved
}

// queryMembership asks every steering node, because until their reload only those of its own region know an added edge.
func (n *peerNodes) queryMembership(ctx context.Context, id wire.EdgeID, fetchMembership membershipFetcher) (isMember, hasAnswer bool) {
	type membershipReply struct {
		isMember bool
		err      error
	}
	replies := make(chan membershipReply, len(n.steering))
	for index := range n.steering {
		go func() {
			isKnown, err := fetchMembership(ctx, n.steering[index].Address+hlsformat.MembershipPath+hlsformat.FormatPathwayID(id))
			replies <- membershipReply{isKnown, err}
		}()
	}
	for range n.steering {
		reply := <-replies
		// A node of version 0.5.0 lacks the path, and may know the edge.
		if _, hasStatusCode := errors.AsType[*httpcall.StatusError](reply.err); reply.isMember || hasStatusCode {
			return true, true
		}
		hasAnswer = hasAnswer || reply.err == nil
	}
	return false, hasAnswer
}
