package edge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// placementTimeout covers a TLS handshake with a steering node of another region.
	placementTimeout = 750 * time.Millisecond
	// A viewer is moved by one of up to steeringNodeCount steering nodes of one region, and as many of others.
	steeringNodeCount = 2
	// maxServerCount edges outside a viewer's region, and as many inside, are offered as the server of its manifest.
	maxServerCount = 8
	// maxPeerReplyLength holds the longest hls.Status.
	maxPeerReplyLength = 1 << 20
)

// peerNodes holds the nodes that an edge calls in order to move HLS viewers.
type peerNodes struct {
	// formerIDs holds the edges that an earlier configuration of this process has listed.
	formerIDs map[wire.EdgeID]bool
	// memberships maps the ID of an edge outside the configuration to its cachedMembership.
	memberships sync.Map
	own         config.Node
	// edges has one random order, which keeps the number of edges that this one polls small.
	edges, steering    []config.Node
	edgesByID          map[wire.EdgeID]config.Node
	isRegionRestricted map[string]bool
}

func newPeerNodes(deployment *config.Config, ownName string) *peerNodes {
	nodes := &peerNodes{edgesByID: map[wire.EdgeID]config.Node{}, isRegionRestricted: map[string]bool{}}
	for _, region := range deployment.Regions {
		nodes.isRegionRestricted[region.Name] = region.IsRestricted
	}
	nodes.own, _ = deployment.FindNode(ownName) // a node that is not listed has no region
	for _, peer := range shuffleElements(deployment.ListNodes()) {
		if peer.Role == pki.RoleSteering {
			nodes.steering = append(nodes.steering, peer)
		}
		if peer.Role == pki.RoleEdge {
			nodes.edgesByID[wire.ComputeEdgeID(peer.Name)], nodes.edges = peer, append(nodes.edges, peer)
		}
	}
	return nodes
}

// shuffleElements returns a copy of elements in random order.
func shuffleElements[T any](elements []T) []T {
	shuffled := slices.Clone(elements)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

// selectByRegion returns the first count of nodes inside the region of edge, and the first count in other, unrestricted regions. It omits edge and this node.
func (n *peerNodes) selectByRegion(nodes []config.Node, edge wire.EdgeID, count int) (inside, outside []*config.Node) {
	reference := n.edgesByID[edge]
	for index := range nodes {
		peer, selected := &nodes[index], &outside
		if peer.Region == reference.Region {
			selected = &inside
		} else if len(outside) == count || n.isRegionRestricted[peer.Region] {
			continue
		}
		if len(*selected) < count && peer.Name != reference.Name && peer.Name != n.own.Name {
			*selected = append(*selected, peer)
		}
	}
	return inside, outside
}

// replacePeers applies the nodes of a reloaded configuration.
func (s *httpsService) replacePeers(nodes *peerNodes) {
	previous := s.peers.Load()
	nodes.formerIDs = map[wire.EdgeID]bool{}
	for id := range previous.formerIDs {
		nodes.formerIDs[id] = true
	}
	for id := range previous.edgesByID {
		nodes.formerIDs[id] = true
	}
	s.peers.Store(nodes)
}

func (s *httpsService) GetViewerAddress(id wire.EdgeID) string {
	return s.peers.Load().edgesByID[id].ViewerAddress
}

func (s *httpsService) SharesRegion(id wire.EdgeID) bool {
	nodes := s.peers.Load()
	return nodes.edgesByID[id].Region == nodes.own.Region
}

func (s *httpsService) ListPeers(primary wire.EdgeID) (outside, inside []wire.Candidate) {
	nodes := s.peers.Load()
	insideNodes, outsideNodes := nodes.selectByRegion(nodes.edges, primary, maxServerCount)
	return shuffleCandidates(outsideNodes), shuffleCandidates(insideNodes)
}

func shuffleCandidates(edges []*config.Node) (candidates []wire.Candidate) {
	for _, edge := range shuffleElements(edges) {
		candidates = append(candidates, wire.Candidate{ID: wire.ComputeEdgeID(edge.Name), HTTPSHost: edge.ViewerAddress})
	}
	return candidates
}

func (s *httpsService) RequestPlacement(ctx context.Context, near wire.EdgeID, request hlsformat.MoveRequest) (candidates []wire.Candidate, isRevoked bool) {
	if s.shared.IsBehind.Load() {
		return nil, false // Hundreds of these calls would overlap, and each would need a TLS handshake.
	}
	body, _ := json.Marshal(request) // strings and integers cannot fail
	nodes := s.peers.Load()
	inside, outside := nodes.selectByRegion(shuffleElements(nodes.steering), near, steeringNodeCount)
	for _, peer := range append(inside, outside...) {
		address := peer.Address
		attemptContext, cancel := context.WithTimeout(ctx, placementTimeout)
		err := s.callPeer(attemptContext, http.MethodPost, address+hlsformat.MovePath, body, &candidates)
		cancel()
		if err == nil {
			return candidates, false
		}
		if refusal, isRefusal := errors.AsType[*httpcall.StatusError](err); isRefusal && refusal.StatusCode == http.StatusGone {
			return nil, true
		}
		s.env.Logger.Debug("steering did not place an HLS viewer", "address", address, "error", err)
	}
	return nil, false
}

func (s *httpsService) callPeer(ctx context.Context, method, target string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	document, err := httpcall.FetchBody(s.env.HTTPClient, request, maxPeerReplyLength)
	if err != nil {
		return err
	}
	return json.Unmarshal(document, reply)
}
