package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// An edge is told localPeerCount edges of its own region, and remotePeerCount of each neighbor.
const localPeerCount, remotePeerCount = 8, 3

// ListPeers returns the edges to which the local edge with id may pass steering manifests. Those of the local region have no Region.
func (p *Placer) ListPeers(now time.Duration, id wire.EdgeID) []loadreport.Peer {
	peers, regionCount := p.local.selectPeers(id, localPeerCount, ""), 0
	for _, r := range p.unrestrictedRemotes {
		if regionCount < minNeighborCount && r.wasAvailableAt(now) && len(r.pool.edges) > 0 {
			peers, regionCount = append(peers, r.pool.selectPeers(id, remotePeerCount, r.Name)...), regionCount+1
		}
	}
	return peers
}

// FindPeer returns the edge with id and then some others of its region, or nil. Those of the local region have no Region.
func (p *Placer) FindPeer(id wire.EdgeID) []loadreport.Peer {
	if p.HasLocalEdge(id) {
		return append([]loadreport.Peer{p.local.edgesByID[id].report.GetPeer("")}, p.local.selectPeers(id, remotePeerCount, "")...)
	}
	for _, r := range p.remotes {
		if e := r.pool.edgesByID[id]; e != nil {
			return append([]loadreport.Peer{e.report.GetPeer(r.Name)}, r.pool.selectPeers(id, remotePeerCount, r.Name)...)
		}
	}
	return nil
}

// ListRequesters returns up to maxCount of the nearest regions that poll the local summary, and so may name local edges in their tickets.
func (p *Placer) ListRequesters(now time.Duration, maxCount int) (names []string) {
	for _, r := range slices.SortedStableFunc(slices.Values(p.interests), compareDistances) {
		if now < r.requesterEndTime && len(names) < maxCount {
			names = append(names, r.Name)
		}
	}
	return names
}

// selectPeers returns up to count usable edges other than id. Rendezvous hashing gives an edge the same ones from every steering node.
func (p *pool) selectPeers(id wire.EdgeID, count int, region string) (peers []loadreport.Peer) {
	edges := slices.DeleteFunc(slices.Clone(p.edges), func(e *edge) bool { return e.candidate.ID == id || !e.hasReport || !e.state.isUsable() })
	slices.SortFunc(edges, func(a, b *edge) int {
		return cmp.Compare(mixBits(uint64(id^a.candidate.ID)), mixBits(uint64(id^b.candidate.ID)))
	})
	for _, e := range edges[:min(count, len(edges))] {
		peers = append(peers, e.report.GetPeer(region))
	}
	return peers
}
