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

	"golang.org/x/sync/singleflight"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	summaryPath = "/v1/region-summary"
	// regionParameter names the caller's region.
	regionParameter = "region"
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

// listRemoteRegions returns the regions other than localName that have steering nodes, and whether any is a parent of that region.
func listRemoteRegions(deployment *config.Config, localName string) (regions []placement.Region, hasParents bool) {
	level, parents := tree.FindParents(deployment, localName)
	for index := range deployment.Regions {
		if region := &deployment.Regions[index]; region.Name != localName && len(region.Steering) > 0 {
			hasOrigin := slices.ContainsFunc(deployment.Origins, func(replica config.OriginNode) bool { return replica.Region == region.Name })
			isParent := slices.Contains(parents, region)
			hasParents = hasParents || isParent
			regions = append(regions, placement.Region{Name: region.Name, IsUpstream: isParent || level == 0 && hasOrigin, IsRestricted: region.IsRestricted})
		}
	}
	return regions, hasParents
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
		s.placer.HandleSummaryRequest(now, request.URL.Query().Get(regionParameter))
		summary = s.placer.Summarize(now)
		summary.SpillingNodeCount = len(s.spillingNodes)
	})
	httpcall.WriteJSON(writer, summary)
}

// loadSiblingSummary gives a restarted node the region's loads a report interval before the edges would.
func (s *server) loadSiblingSummary(ctx context.Context) {
	if summary, _, err := s.fetchSummary(ctx, placement.SummaryRequest{Region: s.env.Region, ClosesConnection: true}); err == nil {
		s.updatePlacer(func(now time.Duration) { s.placer.HandleSiblingSummary(now, summary) })
	}
}

func (s *server) loadRegionSummary(ctx context.Context, request placement.SummaryRequest) {
	region := request.Region
	summary, rtt, err := s.fetchSummary(ctx, request)
	if err != nil {
		s.env.Logger.Debug("region summary is unavailable", "peer_region", region, "error", err)
		s.updatePlacer(func(now time.Duration) { s.placer.HandleSummaryFailure(now, region) })
		return
	}
	s.updatePlacer(func(now time.Duration) { s.placer.HandleSummary(now, region, summary, rtt) })
}

// probeRegion measures the RTT to region with a TCP handshake, which needs no TLS.
func (s *server) probeRegion(ctx context.Context, region string) {
	var rtt time.Duration
	_ = s.askRegion(ctx, region, func(ctx context.Context, address string) (err error) { // After an error, rtt is 0.
		rtt, err = node.MeasureRoundTrip(ctx, s.env.Network, address)
		return err
	})
	s.updatePlacer(func(now time.Duration) { s.placer.HandleDistance(now, region, rtt) })
}

// askRegion calls ask for the steering nodes of a region in turn, until it succeeds. It starts with the one that
// answered last, at first the one at this node's own index, so that each pair of regions keeps few connections.
func (s *server) askRegion(ctx context.Context, regionName string, ask func(ctx context.Context, address string) error) error {
	err := errNoPeer
	region := s.env.GetConfig().FindRegion(regionName)
	if region == nil {
		return err
	}
	stored, _ := s.peerIndexes.LoadOrStore(regionName, s.env.GetNode().Index)
	firstIndex, _ := stored.(int)
	for offset := range region.Steering {
		index := (firstIndex + offset) % len(region.Steering)
		peer := region.Steering[index]
		if peer.Name == s.env.Name {
			continue
		}
		attemptContext, cancel := context.WithTimeout(ctx, summaryTimeout)
		err = ask(attemptContext, peer.Address)
		cancel()
		if err == nil {
			s.peerIndexes.Store(regionName, index)
			break
		}
	}
	return err
}

// fetchSummary also returns the round-trip time, which excludes connection set-up.
func (s *server) fetchSummary(ctx context.Context, request placement.SummaryRequest) (summary *placement.Summary, rtt time.Duration, err error) {
	query := url.Values{regionParameter: {s.env.Region}}
	if request.IsSpilling {
		query.Set(spillingNodeParameter, s.env.Name)
	}
	err = s.askRegion(ctx, request.Region, func(attemptContext context.Context, address string) error {
		var requestTime, responseTime atomic.Int64
		tracedContext := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotConn:              func(httptrace.GotConnInfo) { requestTime.Store(int64(time.Since(s.startTime))) },
			GotFirstResponseByte: func() { responseTime.Store(int64(time.Since(s.startTime))) },
		})
		body, err := s.summaryRequests.waitForOwnRequest(attemptContext, address, func() ([]byte, error) {
			ctx, cancel := context.WithTimeout(tracedContext, probeRequestTimeout)
			defer cancel()
			return s.fetchBody(ctx, address, summaryPath+"?"+query.Encode(), request.ClosesConnection)
		})
		if err != nil {
			return err
		}
		summary, rtt = &placement.Summary{}, time.Duration(responseTime.Load()-requestTime.Load())
		if err := json.Unmarshal(body, summary); err != nil {
			return fmt.Errorf("summary from %s: %w", address, err)
		}
		return nil
	})
	return summary, rtt, err
}

// requestTable keeps one request in flight for each address, which outlives its caller. Cancelling it would
// close its connection, and the handshakes after all overdue summaries would keep slow steering nodes slow.
type requestTable struct{ requests singleflight.Group }

// waitForOwnRequest calls fetchBody after any earlier request to address has ended, because that one's summary is outdated.
func (t *requestTable) waitForOwnRequest(ctx context.Context, address string, fetchBody func() ([]byte, error)) ([]byte, error) {
	var isOwn atomic.Bool
	for {
		select {
		case result := <-t.requests.DoChan(address, func() (any, error) {
			isOwn.Store(true)
			return fetchBody()
		}):
			if isOwn.Load() {
				return result.Val.([]byte), result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// fetchBody GETs path from the mutual TLS listener at address.
func (s *server) fetchBody(ctx context.Context, address, path string, closesConnection bool) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Close = closesConnection
	return httpcall.FetchBody(s.env.HTTPClient, request, maxSummarySize)
}
