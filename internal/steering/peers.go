package steering

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// maxLookupRegionCount bounds the regions that are asked for one unknown edge.
const maxLookupRegionCount = 16

// handlePeerPath serves the result of listPeers at path, which the ID of an edge follows.
func (s *server) handlePeerPath(path string, listPeers func(*http.Request, wire.EdgeID) ([]loadreport.Peer, error)) {
	s.env.Handle("GET "+path+"{edge}", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		id, err := hlsformat.ParsePathwayID(request.PathValue("edge"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		peers, err := listPeers(request, id)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		for index := range peers {
			peers[index].Region = cmp.Or(peers[index].Region, s.env.Region)
		}
		httpcall.WriteJSON(writer, peers)
	}), pki.RoleEdge, pki.RoleSteering)
}

func (s *server) listPeers(_ *http.Request, id wire.EdgeID) (peers []loadreport.Peer, _ error) {
	s.updatePlacer(func(now time.Duration) { peers = s.placer.ListPeers(now, id) })
	return peers, nil
}

// findHTTPSHost returns the host of a configured edge, or of one that only its own file lists, or "".
func (s *server) findHTTPSHost(id wire.EdgeID) (host string) {
	if configured, isConfigured := (*s.configuredPeers.Load())[id]; isConfigured {
		return configured.HTTPSHost
	}
	s.updatePlacer(func(time.Duration) {
		if peers := s.placer.FindPeer(id); len(peers) > 0 {
			host = peers[0].HTTPSHost
		}
	})
	return host
}

// lookUpPeer answers loadreport.LookupPath. It passes an edge's request on to the regions that can have put both edges in one ticket.
func (s *server) lookUpPeer(request *http.Request, id wire.EdgeID) (peers []loadreport.Peer, err error) {
	var regions []string
	s.updatePlacer(func(now time.Duration) {
		peers, regions = s.placer.FindPeer(id), s.placer.ListRequesters(now, maxLookupRegionCount)
	})
	if configured, isConfigured := (*s.configuredPeers.Load())[id]; isConfigured && (len(peers) == 0 || peers[0].NodeAddress == "") {
		peers = []loadreport.Peer{configured}
	}
	if len(peers) > 0 || node.GetPeerRole(request) != pki.RoleEdge {
		return peers, nil
	}
	if region := request.URL.Query().Get(loadreport.RegionParameter); region == s.env.Region {
		return nil, nil
	} else if region != "" {
		return s.lookUpInRegion(request.Context(), region, id)
	}
	type lookupResult struct {
		peers []loadreport.Peer
		err   error
	}
	results := make(chan lookupResult, len(regions))
	for _, region := range regions {
		go func() {
			// Cancelling the slower requests would close their connections.
			peers, err := s.lookUpInRegion(context.WithoutCancel(request.Context()), region, id)
			results <- lookupResult{peers, err}
		}()
	}
	for range regions {
		result := <-results
		if len(result.peers) > 0 {
			return result.peers, nil
		}
		err = errors.Join(err, result.err)
	}
	return nil, err
}

func (s *server) lookUpInRegion(ctx context.Context, region string, id wire.EdgeID) (peers []loadreport.Peer, err error) {
	if s.env.GetConfig().FindRegion(region) == nil {
		return nil, nil
	}
	err = s.askRegion(ctx, region, func(ctx context.Context, address string) error {
		body, err := s.fetchBody(ctx, address, loadreport.LookupPath+hlsformat.FormatPathwayID(id), false)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &peers)
	})
	return peers, err
}
