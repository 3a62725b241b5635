package main

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// playFirstSegment returns the first segment of a built-in player, and the connections that it had opened to the host of joinURL.
func playFirstSegment(t *testing.T, tlsConfig *tls.Config, joinURL string) (first hlsplayer.Event, connectionCount int32) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var dialCount atomic.Int32
	tlsConfig.ServerName = "localhost"
	transport := hlsplayer.NewTransport(ctx, tlsConfig, func(ctx context.Context, address string) (net.Conn, error) {
		if strings.HasPrefix(joinURL, "https://"+address+"/") {
			dialCount.Add(1)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}, true)
	hlsplayer.Play(ctx, hlsplayer.Config{JoinURLs: []string{joinURL}, Transport: transport, IsPlatform: true, AudioLanguage: "es", HandleEvent: func(event hlsplayer.Event) {
		if event.Kind == hlsplayer.EventSegment && ctx.Err() == nil {
			first, connectionCount = event, dialCount.Load()
			cancel()
		}
	}})
	return first, connectionCount
}

func TestBuiltInPlayerJoinsAtSteeringOrThroughTheBackend(t *testing.T) {
	t.Parallel()
	d := initDeployment(t)
	d.startCommand("cluster")
	d.requireCommand("status", "--wait", "1m")
	testutil.RequireSuccess(t, os.WriteFile(d.getPath("plan.json"), []byte(`{"schedules": [{"channel": "final", "bitrates": [400000, 1000000], "segment_duration": 2000000000,
		"history": 6000000000, "min_size_factor": 1, "max_size_factor": 1, "audio_tracks": [{"language": "en", "bitrate": 64000}, {"language": "es", "bitrate": 64000}]}]}`), 0o600))
	d.startCommand("publish", "--plan", "plan.json")
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	defer httpClient.CloseIdleConnections()
	steeringAddress, token := d.config.Regions[0].Steering[0].ViewerAddress, d.requireCommand("token", testChannel, "--protocol", "hls")
	joinURL := hlsformat.FormatJoinURL(steeringAddress, token, testChannel)
	testutil.WaitUntil(t, "steering is ready and has the channel", func() bool {
		readiness, _ := sendRequest(t, httpClient, http.MethodGet, "https://"+steeringAddress+"/readyz")
		_, playlist := sendRequest(t, httpClient, http.MethodGet, joinURL)
		return readiness == http.StatusOK && strings.Contains(playlist, hlsformat.StartPathwayID+`"`)
	})
	if first, connectionCount := playFirstSegment(t, d.newViewerTLSConfig(), joinURL); first.Host != steeringAddress || len(first.Audio) == 0 || connectionCount != 1 {
		t.Errorf("%q sent the first segment, with %d bytes of audio, after %d connections to steering; expected steering and 1", first.Host, len(first.Audio), connectionCount)
	}

	placementURL, credential := formatPlacementURL(steeringAddress, token), d.requireCommand("token", "*", "--protocol", "backend")
	urls, err := hlsplayer.RequestPlacement(t.Context(), httpClient, placementURL+"?address=2001:DB8::1", credential)
	testutil.RequireSuccess(t, err)
	if len(urls) < 2 {
		t.Errorf("got %v, expected a fallback URL", urls)
	}
	for _, url := range urls {
		if first, _ := playFirstSegment(t, d.newViewerTLSConfig(), url); first.Host == steeringAddress || len(first.Audio) == 0 {
			t.Errorf("%s: %q sent the first segment, with %d bytes of audio; expected an edge", url, first.Host, len(first.Audio))
		}
	}
	for _, call := range []struct{ url, credential, expectedError string }{
		{placementURL + "?address=192.0.2.1", "", "401"},
		{placementURL + "?address=192.0.2.1", token, "401"},
		{placementURL + "?address=192.0.2.1", d.requireCommand("token", "other", "--protocol", "backend"), "does not cover"},
		{placementURL + "?address=192.0.2.1:443", credential, "address must be"},
		{formatPlacementURL(steeringAddress, credential) + "?address=192.0.2.1", credential, "403"},
	} {
		if _, err := hlsplayer.RequestPlacement(t.Context(), httpClient, call.url, call.credential); err == nil || !strings.Contains(err.Error(), call.expectedError) {
			t.Errorf("%+v: got error %v", call, err)
		}
	}
}

func formatPlacementURL(hostPort, token string) string {
	return "https://" + hostPort + "/hls/" + token + "/" + testChannel + "/placement"
}
