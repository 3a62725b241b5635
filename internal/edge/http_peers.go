package edge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// placementTimeout covers a TLS handshake with a steering node of another region.
	placementTimeout = 750 * time.Millisecond
	// A viewer is moved by one of up to localNodeCount steering nodes of this region and remoteNodeCount of others.
	localNodeCount, remoteNodeCount = 2, 2
	// maxBackupCount edges of this region, and as many of others, are offered as a viewer's new backup.
	maxBackupCount = 8
	// maxPeerReplyLength holds the longest hls.Status.
	maxPeerReplyLength = 1 << 20
)

// peerDirectory holds the nodes that an edge calls in order to move HLS viewers.
type peerDirectory struct{ atomic.Pointer[peerNodes] }

type peerNodes struct {
	addresses                     map[wire.EdgeID]string
	localEdges, remoteEdges       []wire.Candidate
	localSteering, remoteSteering []string
}

func (d *peerDirectory) update(deployment *config.Config, ownName string) {
	own, _ := deployment.FindNode(ownName) // a node that is not listed has no region
	nodes := &peerNodes{addresses: map[wire.EdgeID]string{}}
	for _, peer := range deployment.ListNodes() {
		edges, steering := &nodes.remoteEdges, &nodes.remoteSteering
		if peer.Region == own.Region {
			edges, steering = &nodes.localEdges, &nodes.localSteering
		}
		if peer.Role == pki.RoleSteering {
			*steering = append(*steering, peer.Address)
		} else if id := wire.ComputeEdgeID(peer.Name); peer.Role == pki.RoleEdge && peer.Name != ownName {
			nodes.addresses[id], *edges = peer.Address, append(*edges, wire.Candidate{ID: id, HTTPSHost: peer.ViewerAddress})
		}
	}
	// One order per edge keeps the number of other regions' edges that it polls small.
	nodes.remoteEdges = sampleElements(nodes.remoteEdges, maxBackupCount)
	d.Store(nodes)
}

// sampleElements returns up to count elements in random order.
func sampleElements[T any](elements []T, count int) []T {
	shuffled := slices.Clone(elements)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}

func (s *httpsService) ListPeers() []wire.Candidate {
	nodes := s.peers.Load()
	return append(sampleElements(nodes.localEdges, maxBackupCount), sampleElements(nodes.remoteEdges, maxBackupCount)...)
}

// FetchStatus assumes that an edge works if this edge's configuration does not list it yet, or if its version lacks the path.
func (s *httpsService) FetchStatus(ctx context.Context, id wire.EdgeID) (status hls.Status, err error) {
	address, isListed := s.peers.Load().addresses[id]
	if !isListed {
		return status, nil
	}
	err = s.callPeer(ctx, http.MethodGet, address+hls.StatusPath, nil, &status)
	if response, hasAnswered := errors.AsType[*httpcall.StatusError](err); hasAnswered && response.StatusCode == http.StatusNotFound {
		return status, nil
	}
	return status, err
}

func (s *httpsService) RequestPlacement(ctx context.Context, request hlsformat.MoveRequest) (candidates []wire.Candidate) {
	if s.shared.IsBehind.Load() {
		return nil // Hundreds of these calls would overlap, and each would need a TLS handshake.
	}
	body, _ := json.Marshal(request) // strings and integers cannot fail
	nodes := s.peers.Load()
	for _, address := range append(sampleElements(nodes.localSteering, localNodeCount), sampleElements(nodes.remoteSteering, remoteNodeCount)...) {
		attemptContext, cancel := context.WithTimeout(ctx, placementTimeout)
		err := s.callPeer(attemptContext, http.MethodPost, address+hlsformat.MovePath, body, &candidates)
		cancel()
		if err == nil {
			return candidates
		}
		s.env.Logger.Debug("steering did not place an HLS viewer", "address", address, "error", err)
	}
	return nil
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
