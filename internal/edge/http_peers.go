package edge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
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

// findPeer returns the zero value for an edge that neither the configuration nor steering has named, or that has been removed.
func (s *httpsService) findPeer(id wire.EdgeID) loadreport.Peer {
	nodes := s.peers.Load()
	if peer, isListed := nodes.findEdge(id); isListed || nodes.formerIDs[id] {
		return peer
	}
	return s.directory.findPeer(id)
}

func (s *httpsService) GetViewerAddress(id wire.EdgeID) string { return s.findPeer(id).HTTPSHost }

func (s *httpsService) SharesRegion(id wire.EdgeID) bool {
	return s.findPeer(id).Region == s.peers.Load().own.Region
}

// ListPeers takes edges from the configuration only while steering has listed none outside the region of primary.
func (s *httpsService) ListPeers(primary wire.EdgeID) (outside, inside []wire.Candidate) {
	nodes, region := s.peers.Load(), s.findPeer(primary).Region
	addPeers := func(peers []loadreport.Peer) {
		for _, peer := range peers {
			candidate, selected := wire.Candidate{ID: wire.ComputeEdgeID(peer.Name), HTTPSHost: peer.HTTPSHost}, &outside
			if peer.Region == region {
				selected = &inside
			} else if other := nodes.regions[peer.Region]; other == nil || other.IsRestricted {
				continue
			}
			if len(*selected) < maxServerCount && candidate.ID != primary && peer.Name != nodes.own.Name && !slices.Contains(*selected, candidate) {
				*selected = slices.Insert(*selected, rand.IntN(len(*selected)+1), candidate)
			}
		}
	}
	if addPeers(s.directory.getListed()); len(outside) == 0 {
		addPeers(nodes.listEdges(region, maxServerCount))
		addPeers(nodes.listEdges(nodes.own.Region, maxServerCount))
		for _, fallback := range nodes.fallbackRegions {
			addPeers(nodes.listEdges(fallback.Name, maxServerCount/len(nodes.fallbackRegions)))
		}
	}
	return outside, inside
}

func (s *httpsService) RequestPlacement(ctx context.Context, near wire.EdgeID, request hlsformat.MoveRequest) (candidates []wire.Candidate, isRevoked bool) {
	if s.shared.IsBehind.Load() {
		return nil, false // Hundreds of these calls would overlap, and each would need a TLS handshake.
	}
	body, _ := json.Marshal(request) // strings and integers cannot fail
	for _, address := range s.peers.Load().listSteering(s.findPeer(near).Region, rand.IntN(1<<20)) {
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
