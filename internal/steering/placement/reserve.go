package placement

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// ChooseReserve returns an edge of the nearest unrestricted region with spare slots that holds none of chosen, for a
// player that cannot learn new edges later. The edge is charged nothing, because few viewers ever reach it.
// It does serve the player's steering manifest, so a region is the reserve of at most as many viewers as it has slots.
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
	return wire.Candidate{}, false
}

// nativeSlotFraction of the slots is kept for native viewers, who cannot use a CDN.
const nativeSlotFraction = 0.1

// IsNearlyFull reports whether no region that is available to request has more free slots than those kept for native viewers.
func (p *Placer) IsNearlyFull(now time.Duration, request *Request) bool {
	c := p.newRegionChoice(now, request)
	hasRoom := func(pool *pool) bool { return pool.estimateFreeSlotFraction(&pool.usable) > nativeSlotFraction }
	return !hasRoom(c.local) && !slices.ContainsFunc(c.remotes, func(region *remoteRegion) bool { return region.wasAvailableAt(now) && hasRoom(region.pool) })
}
