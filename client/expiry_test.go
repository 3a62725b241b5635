package client

import (
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestSessionsEndAtSessionExpOnEveryTransport(t *testing.T) {
	c := startSerialCluster(t)
	c.openViewer(passAll).readSegments(1)
	endTime := time.Now().Add(8 * time.Second).Truncate(time.Second)
	mintToken := func(audience auth.Audience) string {
		return testutil.RequireValue(auth.MintToken(c.tokenKey, auth.Claims{
			Audience: audience, Channels: []string{testChannel}, ExpiresAt: endTime.Add(time.Hour), SessionExpiresAt: endTime,
		}))
	}
	c.options.Token = mintToken(auth.AudienceUDP)
	var viewers []*testViewer
	for _, c.options.Transport = range []Transport{TransportUDP, TransportHTTPS} {
		viewers = append(viewers, c.openViewer(passAll))
		viewers[len(viewers)-1].readSegments(1)
	}

	player := &http.Client{Transport: &http.Transport{TLSClientConfig: c.options.TLSConfig.Clone()}}
	defer player.CloseIdleConnections()
	fetchPlaylist := func(url string) ([]byte, error) {
		return httpcall.FetchBody(player, testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)), 1<<20)
	}
	multivariant := testutil.RequireValue(fetchPlaylist(hlsformat.FormatJoinURL(c.options.Regions[0].Steering[0], mintToken(auth.AudienceHLS), testChannel)))
	var err error
	for variant := regexp.MustCompile(`(?m)^https://.*`).Find(multivariant); err == nil && time.Since(endTime) < testTimeout; time.Sleep(testSegmentDuration) {
		_, err = fetchPlaylist(string(variant))
	}
	if status, _ := errors.AsType[*httpcall.StatusError](err); status == nil || status.StatusCode != http.StatusForbidden || !strings.Contains(status.Message, "expired") || time.Now().Before(endTime) {
		t.Errorf("HLS: got error %v at %v from the session's end, expected status 403 after it", err, time.Since(endTime))
	}
	for index, viewer := range viewers {
		for err = nil; err == nil && time.Since(endTime) < testTimeout; {
			_, err = viewer.ReadEvent(t.Context())
		}
		if !errors.Is(err, auth.ErrExpiredToken) {
			t.Errorf("viewer %d has error %v, expected ErrExpiredToken", index, err)
		}
	}
}
