package placement

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// spillMargin is how far below SpillUtilization a region must be to take
	// viewers from another, so that they do not make it spill in turn.
	spillMargin = 0.05
	// homeRequestTimeout is how long a region stays busy after a join that names it as home.
	homeRequestTimeout = 30 * time.Second
)

func (p *Placer) canTakeSpill(r *remoteRegion) bool {
	return r.pool.hasHeadroom(float64(p.settings.SpillUtilization) - spillMargin)
}

// canServe excludes a region in which an edge has just failed the viewer: the
// viewer asks here because that region's steering is silent too, and its summary may predate the failure.
func (r *remoteRegion) canServe(request *Request) bool {
	return r.isAvailable && !slices.ContainsFunc(request.Excluded, func(id wire.EdgeID) bool { return r.pool.edgesByID[id] != nil })
}

// chooseRegion returns the region in which the viewer gets the best stream, or nil for the local one.
func (p *Placer) chooseRegion(now time.Duration, request *Request) *remoteRegion {
	limit := float64(p.settings.SpillUtilization)
	if request.HomeRegion != "" {
		if home := p.findRemote(request.HomeRegion); home != nil {
			home.homeEndTime = now + homeRequestTimeout
			if home.canServe(request) && home.pool.hasHeadroom(limit) {
				return home
			}
		}
	}
	// Without reports the local load is a guess, which does not justify a longer path.
	if p.local.hasHeadroom(limit) || p.local.usable.capacity > 0 && !p.local.hasActiveEdge {
		return nil
	}
	for _, r := range p.remotes {
		if r.canServe(request) && p.canTakeSpill(r) {
			return r
		}
	}
	return nil
}
