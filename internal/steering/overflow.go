package steering

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// cdnProbeInterval is also the timeout of a probe.
const cdnProbeInterval = 2 * time.Second

// probeCDN keeps s.workingCDN current until ctx is done. A probe takes a viewer's path: its signature, the CDN, the pull and an edge.
func (s *server) probeCDN(ctx context.Context) {
	client := &http.Client{Timeout: cdnProbeInterval, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	var previous *overflow.CDN
	for hasFailed := false; ; {
		cdn := s.env.GetCDN()
		if cdn != previous { // Each reload replaces the pointer, and may have changed the authorities.
			authorities, _ := secrets.Directory(s.env.GetConfig().SecretsDirectory).ReadViewerAuthorities() // A missing authority fails the probe.
			client.CloseIdleConnections()
			client.Transport, previous = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}, cdn
		}
		if cdn != nil {
			err := sendProbe(ctx, client, cdn)
			if err != nil && !hasFailed && ctx.Err() == nil {
				s.env.Logger.Warn("the CDN does not work, so viewers without room are refused", "address", cdn.Address, "error", err)
			}
			if hasFailed = err != nil; hasFailed {
				cdn = nil
				client.CloseIdleConnections() // This cancels the dial, which net/http continues after its request has ended.
			}
		}
		s.workingCDN.Store(cdn)
		s.hasCDNFailed.Store(hasFailed)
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

// chooseCDN returns the CDN if it works for this viewer, and whether the viewer should go there without a placement.
func (s *server) chooseCDN(join *wire.JoinRequest, query url.Values) (cdn *overflow.CDN, isPreferred bool) {
	cdn = s.workingCDN.Load()
	if cdn == nil || slices.ContainsFunc(join.Excluded, func(id wire.EdgeID) bool { return hlsformat.FormatPathwayID(id) == overflow.PathwayID }) {
		return nil, false
	}
	s.updatePlacer(func(now time.Duration) { isPreferred = s.placer.IsNearlyFull(now) })
	return cdn, isPreferred || query.Get("start") == "cdn" || rand.Float64() < float64(s.env.GetConfig().Overflow.Share)
}

// buildCDNPlacement returns a join URL that leads to the CDN. The multivariant playlist depends on the viewer's parameters, so no CDN could cache it.
func (s *server) buildCDNPlacement(request *http.Request) hlsformat.Placement {
	query := request.URL.Query()
	query.Del("address")
	query.Set("start", "cdn")
	joinURL := hlsformat.FormatJoinURL(s.env.GetNode().ViewerAddress, request.PathValue("token"), request.PathValue("channel"))
	return hlsformat.Placement{URL: joinURL + "?" + query.Encode(), FallbackURLs: []string{}}
}
