package edge

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// fallbackRegionCount other regions supply steering nodes, and peers until steering has listed some.
const fallbackRegionCount = 3

var errNoSteering = errors.New("the configuration has no steering node for this edge")

// peerNodes holds the nodes of the configuration that an edge calls in order to move HLS viewers. It is immutable.
type peerNodes struct {
	own config.Node
	// regions holds all of them by name, and fallbackRegions a few random ones that are unrestricted.
	regions         map[string]*config.Region
	fallbackRegions []*config.Region
	edgeRegions     map[wire.EdgeID]*config.Region
	// formerIDs holds the edges that only an earlier configuration of this process has listed.
	formerIDs map[wire.EdgeID]bool
	// offset rotates each list of nodes, so that every edge uses a few, and different edges different ones.
	offset int
}

func newPeerNodes(deployment *config.Config, ownName string) *peerNodes {
	nodes := &peerNodes{regions: map[string]*config.Region{}, edgeRegions: map[wire.EdgeID]*config.Region{}, offset: rand.IntN(1 << 20)}
	nodes.own, _ = deployment.FindNode(ownName) // a node that is not listed has no region
	for _, index := range rand.Perm(len(deployment.Regions)) {
		region := &deployment.Regions[index]
		nodes.regions[region.Name] = region
		for _, edge := range region.Edges {
			nodes.edgeRegions[wire.ComputeEdgeID(edge.Name)] = region
		}
		if len(nodes.fallbackRegions) < fallbackRegionCount && region.Name != nodes.own.Region && !region.IsRestricted && len(region.Steering)+len(region.Edges) > 0 {
			nodes.fallbackRegions = append(nodes.fallbackRegions, region)
		}
	}
	return nodes
}

// replacePeers applies the nodes of a reloaded configuration.
func (s *httpsService) replacePeers(nodes *peerNodes) {
	previous := s.peers.Load()
	nodes.formerIDs = map[wire.EdgeID]bool{}
	maps.Copy(nodes.formerIDs, previous.formerIDs)
	for id := range previous.edgeRegions {
		nodes.formerIDs[id] = true
	}
	maps.DeleteFunc(nodes.formerIDs, func(id wire.EdgeID, _ bool) bool { return nodes.edgeRegions[id] != nil })
	s.peers.Store(nodes)
}

func (n *peerNodes) findEdge(id wire.EdgeID) (peer loadreport.Peer, isListed bool) {
	region := n.edgeRegions[id]
	if region == nil {
		return peer, false
	}
	index := slices.IndexFunc(region.Edges, func(edge config.EdgeNode) bool { return wire.ComputeEdgeID(edge.Name) == id })
	return node.ConvertToPeer(region.Name, &region.Edges[index]), true
}

// listEdges returns up to count edges of the region with regionName.
func (n *peerNodes) listEdges(regionName string, count int) (peers []loadreport.Peer) {
	if region := n.regions[regionName]; region != nil {
		for index := range min(count, len(region.Edges)) {
			peers = append(peers, node.ConvertToPeer(region.Name, &region.Edges[(n.offset+index)%len(region.Edges)]))
		}
	}
	return peers
}

// listSteering returns the addresses of up to steeringNodeCount steering nodes of the region with regionName, and
// as many of other regions. extraOffset varies those of the first region between calls.
func (n *peerNodes) listSteering(regionName string, extraOffset int) (addresses []string) {
	appendNode := func(region *config.Region, index, offset int) {
		if region != nil && index < len(region.Steering) {
			addresses = append(addresses, region.Steering[(offset+index)%len(region.Steering)].Address)
		}
	}
	for index := range steeringNodeCount {
		appendNode(n.regions[regionName], index, n.offset+extraOffset)
	}
	maxCount := len(addresses) + steeringNodeCount
	for index := range steeringNodeCount {
		for _, region := range append([]*config.Region{n.regions[n.own.Region]}, n.fallbackRegions...) {
			if len(addresses) < maxCount && region != nil && region.Name != regionName && !region.IsRestricted {
				appendNode(region, index, n.offset)
			}
		}
	}
	return addresses
}
