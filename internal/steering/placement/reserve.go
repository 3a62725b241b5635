package placement

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// ChooseReserve returns an edge of the nearest unrestricted region with spare slots that holds none of chosen, for a
// player that cannot learn new edges later. The edge is charged nothing, because few viewers ever reach it.
// It does serve the player's steering manifest, so a region is the reserve of at most as many viewers as it has slots.
// Without such a region, a player with a single edge gets another of that edge's region, which is full now but need not stay so.
func (p *Placer) ChooseReserve(now time.Duration, chosen []wire.Candidate) (wire.Candidate, bool) {
	usesTLS := p.requiresValidCertificates()
	for _, region := range p.unrestrictedRemotes {
		holdsChosen := slices.ContainsFunc(chosen, func(candidate wire.Candidate) bool { return region.pool.edgesByID[candidate.ID] != nil })
		if holdsChosen || !region.wasAvailableAt(now) || p.random.Float64()*p.local.viewerCount > region.pool.usable.slots {
			continue
		}
		reserve := drawWeighted(p.random, region.pool.edges, func(e *edge) float64 {
			if !e.isOpen || !e.supportsTransport(usesTLS) {
				return 0
			}
			return e.capacity
		})
		if reserve != nil {
			return reserve.candidate, true
		}
	}
	if len(chosen) == 1 {
		return p.chooseNeighbor(chosen[0].ID, usesTLS)
	}
	return wire.Candidate{}, false
}

// chooseNeighbor returns a usable edge, with or without room, in the region of the edge with id.
func (p *Placer) chooseNeighbor(id wire.EdgeID, usesTLS bool) (wire.Candidate, bool) {
	source := p.local
	for _, region := range p.remotes {
		if region.pool.edgesByID[id] != nil {
			source = region.pool
		}
	}
	neighbor := drawWeighted(p.random, source.edges, func(e *edge) float64 {
		if source.edgesByID[id] == nil || e.candidate.ID == id || !e.state.isUsable() || !e.supportsTransport(usesTLS) {
			return 0
		}
		return 1
	})
	if neighbor == nil {
		return wire.Candidate{}, false
	}
	return neighbor.candidate, true
}

// nativeSlotFraction of the slots is kept for native viewers, who cannot use a CDN.
const nativeSlotFraction = 0.1

// IsNearlyFull reports whether no region that is available to request has more free slots than those kept for native viewers.
func (p *Placer) IsNearlyFull(now time.Duration, request *Request) bool {
	c := p.newRegionChoice(now, request)
	hasRoom := func(pool *pool) bool { return pool.estimateFreeSlotFraction(&pool.usable) > nativeSlotFraction }
	return !hasRoom(c.local) && !slices.ContainsFunc(c.remotes, func(region *remoteRegion) bool { return region.wasAvailableAt(now) && hasRoom(region.pool) })
}
