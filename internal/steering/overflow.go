package steering

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// cdnProbeInterval is also the timeout of a probe.
const cdnProbeInterval = 2 * time.Second

// The results of a CDN's latest probe. It is 0 before the first.
const (
	probeSucceeded = iota + 1
	probeFailed
)

var (
	cdnHealthDescription = prometheus.NewDesc("spillway_steering_cdn_healthy", "1 if the CDN has passed its latest probe, otherwise 0.", []string{"address"}, nil)
	cdnJoinsDescription  = prometheus.NewDesc("spillway_steering_cdn_joins_total", "Joins that went to the CDN.", []string{"address"}, nil)
)

type cdnState struct {
	probeResult atomic.Int32
	joinCount   atomic.Uint64
}

// getCDNKey omits the weight, so that a CDN keeps its state when a reload changes only that.
func getCDNKey(cdn overflow.CDN) overflow.CDN {
	cdn.Weight = 0
	return cdn
}

func (s *server) getCDNState(cdn overflow.CDN) *cdnState {
	state, isKnown := s.cdnStates.Load(getCDNKey(cdn))
	if !isKnown {
		state, _ = s.cdnStates.LoadOrStore(getCDNKey(cdn), new(cdnState))
	}
	return state.(*cdnState)
}

func (s *server) selectCDNs(probeResult int32) overflow.List {
	return s.env.ListCDNs().SelectCDNs(func(cdn overflow.CDN) bool { return s.getCDNState(cdn).probeResult.Load() == probeResult })
}

func (s *server) listWorkingCDNs() overflow.List { return s.selectCDNs(probeSucceeded) }

func (s *server) collectCDNMetrics(metrics chan<- prometheus.Metric) {
	for _, cdn := range s.env.ListCDNs() {
		state, health := s.getCDNState(cdn), 0.0
		if state.probeResult.Load() == probeSucceeded {
			health = 1
		}
		metrics <- prometheus.MustNewConstMetric(cdnHealthDescription, prometheus.GaugeValue, health, cdn.Address)
		metrics <- prometheus.MustNewConstMetric(cdnJoinsDescription, prometheus.CounterValue, float64(state.joinCount.Load()), cdn.Address)
	}
}

// probeCDNs keeps s.cdnStates current until ctx is done. A probe takes a viewer's path: its signature, the CDN, the pull and an edge.
func (s *server) probeCDNs(ctx context.Context) {
	reloads := make(chan struct{}, 1)
	s.env.OnReload(func(*config.Config) {
		select {
		case reloads <- struct{}{}:
		default:
		}
	})
	for ctx.Err() == nil {
		cdns := s.env.ListCDNs()
		for key := range s.cdnStates.Range {
			if !slices.ContainsFunc(cdns, func(cdn overflow.CDN) bool { return getCDNKey(cdn) == key }) {
				s.cdnStates.Delete(key)
			}
		}
		var probes sync.WaitGroup
		probeContext, stopProbes := context.WithCancel(ctx)
		for _, cdn := range cdns {
			probes.Go(func() { s.probeCDN(probeContext, cdn) })
		}
		select {
		case <-reloads: // It may have changed the authorities too.
		case <-ctx.Done():
		}
		stopProbes()
		probes.Wait()
	}
}

func (s *server) probeCDN(ctx context.Context, cdn overflow.CDN) {
	authorities, _ := secrets.Directory(s.env.GetConfig().SecretsDirectory).ReadViewerAuthorities() // A missing authority fails the probe.
	client := &http.Client{Timeout: cdnProbeInterval, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	defer client.CloseIdleConnections()
	for state := s.getCDNState(cdn); ; {
		if err := sendProbe(ctx, client, &cdn); err == nil {
			state.probeResult.Store(probeSucceeded)
		} else if ctx.Err() == nil {
			if state.probeResult.Swap(probeFailed) != probeFailed {
				s.env.Logger.Warn("the CDN does not work, so it gets no new viewers", "address", cdn.Address, "error", err)
			}
			client.CloseIdleConnections() // This cancels the dial, which net/http continues after its request has ended.
		}
		if wait.Sleep(ctx, cdnProbeInterval) != nil {
			return
		}
	}
}

func sendProbe(ctx context.Context, client *http.Client, cdn *overflow.CDN) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, cdn.SignBaseURL(overflow.ProbeChannel, time.Now().Add(time.Minute))+overflow.ProbeFile, nil)
	if err == nil {
		_, err = httpcall.FetchBody(client, request, 1)
	}
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		return urlErr.Err // The URL is a credential.
	}
	return err
}

// chooseCDNs returns the CDNs that work for this viewer in their order, and whether it should go to the first without a placement.
func (s *server) chooseCDNs(join *wire.JoinRequest, query url.Values, address netip.Addr) (cdns overflow.List, isPreferred bool) {
	cdns = s.listWorkingCDNs().RankCDNs(join.Session).SelectCDNs(func(cdn overflow.CDN) bool {
		return !slices.ContainsFunc(join.Excluded, func(id wire.EdgeID) bool { return hlsformat.FormatPathwayID(id) == cdn.GetPathwayID() })
	})
	if len(cdns) == 0 {
		return nil, false
	}
	var request placement.Request
	s.locateViewer(&request, join.RegionHint, address)
	s.updatePlacer(func(now time.Duration) { isPreferred = s.placer.IsNearlyFull(now, &request) })
	return cdns, isPreferred || query.Get("start") == "cdn" || rand.Float64() < float64(s.env.GetConfig().Overflow.Share)
}

// buildCDNPlacement returns a join URL that leads to the CDN. The multivariant playlist depends on the viewer's parameters, so no CDN could cache it.
func (s *server) buildCDNPlacement(request *http.Request) hlsformat.Placement {
	query := request.URL.Query()
	query.Del("address")
	query.Set("start", "cdn")
	joinURL := hlsformat.FormatJoinURL(s.env.GetNode().ViewerAddress, request.PathValue("token"), request.PathValue("channel"))
	return hlsformat.Placement{URL: joinURL + "?" + query.Encode(), FallbackURLs: []string{}}
}
