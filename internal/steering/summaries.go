package steering

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	summaryPath = "/v1/region-summary"
	// spillingNodeParameter names the caller while it places viewers in this region, or is about to.
	spillingNodeParameter = "spilling_node"
	// spillingNodeTimeout is three missed requests of a spilling node.
	spillingNodeTimeout = 3 * time.Second
	// summaryTimeout allows TCP and TLS handshakes and a request at 250 ms of RTT.
	summaryTimeout = time.Second
	// maxSummarySize allows 1 KiB per edge.
	maxSummarySize = placement.MaxEdgeCount << 10
)

var errNoPeer = errors.New("region has no other steering node")

// listRemoteRegions returns the regions other than localName that have steering nodes.
func listRemoteRegions(deployment *config.Config, localName string) (regions []placement.Region) {
	for _, region := range deployment.Regions {
		if region.Name != localName && len(region.Steering) > 0 {
			hasOrigin := slices.ContainsFunc(deployment.Origins, func(replica config.OriginNode) bool { return replica.Region == region.Name })
			regions = append(regions, placement.Region{Name: region.Name, HasOrigin: hasOrigin, IsRestricted: region.IsRestricted})
		}
	}
	return regions
}

func (s *server) handleSummaryRequest(writer http.ResponseWriter, request *http.Request) {
	spillingNode := request.URL.Query().Get(spillingNodeParameter)
	var summary placement.Summary
	s.updatePlacerWithHeartbeat(func(now time.Duration) {
		maps.DeleteFunc(s.spillingNodes, func(_ string, requestTime time.Time) bool {
			return time.Since(requestTime) > spillingNodeTimeout
		})
		if spillingNode != "" {
			s.spillingNodes[spillingNode] = time.Now()
		}
		summary = s.placer.Summarize(now)
		summary.SpillingNodeCount = len(s.spillingNodes)
	})
	httpcall.WriteJSON(writer, summary)
}

// loadSiblingSummary gives a restarted node the region's loads a report interval before the edges would.
func (s *server) loadSiblingSummary(ctx context.Context) {
	if summary, _, err := s.fetchSummary(ctx, s.env.Region, summaryPath); err == nil {
		s.updatePlacer(func(now time.Duration) { s.placer.HandleSiblingSummary(now, summary) })
	}
}

func (s *server) loadRegionSummary(ctx context.Context, request placement.SummaryRequest) {
	region, path := request.Region, summaryPath
	if request.IsSpilling {
		path += "?" + url.Values{spillingNodeParameter: {s.env.Name}}.Encode()
	}
	summary, rtt, err := s.fetchSummary(ctx, region, path)
	if err != nil {
		s.env.Logger.Debug("region summary is unavailable", "peer_region", region, "error", err)
		s.updatePlacer(func(now time.Duration) { s.placer.HandleSummaryFailure(now, region) })
		return
	}
	s.updatePlacer(func(now time.Duration) { s.placer.HandleSummary(now, region, summary, rtt) })
}

// fetchSummary asks the steering nodes of a region in turn. It starts with the one that answered last,
// at first the one at this node's own index, so that each pair of regions keeps few connections.
func (s *server) fetchSummary(ctx context.Context, regionName, path string) (summary *placement.Summary, rtt time.Duration, err error) {
	err = errNoPeer
	region := s.env.GetConfig().FindRegion(regionName)
	if region == nil {
		return nil, 0, err
	}
	stored, _ := s.peerIndexes.LoadOrStore(regionName, s.env.GetNode().Index)
	firstIndex, _ := stored.(int)
	for offset := range region.Steering {
		index := (firstIndex + offset) % len(region.Steering)
		peer := region.Steering[index]
		if peer.Name == s.env.Name {
			continue
		}
		if summary, rtt, err = s.fetchSummaryFromNode(ctx, peer.Address, path); err == nil {
			s.peerIndexes.Store(regionName, index)
			break
		}
	}
	return summary, rtt, err
}

// fetchSummaryFromNode also returns the round-trip time, which excludes connection set-up.
func (s *server) fetchSummaryFromNode(ctx context.Context, address, path string) (*placement.Summary, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	var requestTime, responseTime atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { requestTime.Store(int64(time.Since(s.startTime))) },
		GotFirstResponseByte: func() { responseTime.Store(int64(time.Since(s.startTime))) },
	})
	body, err := s.fetchBody(ctx, address, path)
	if err != nil {
		return nil, 0, err
	}
	summary := &placement.Summary{}
	if err := json.Unmarshal(body, summary); err != nil {
		return nil, 0, fmt.Errorf("summary from %s: %w", address, err)
	}
	return summary, time.Duration(responseTime.Load() - requestTime.Load()), nil
}

// fetchBody GETs path from the mutual TLS listener at address.
func (s *server) fetchBody(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, http.NoBody)
	if err != nil {
		return nil, err
	}
	return httpcall.FetchBody(s.env.HTTPClient, request, maxSummarySize)
}
