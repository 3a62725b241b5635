package main

import (
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOneTokenCannotLockOutOtherViewers(t *testing.T) {
	testutil.SkipIfShort(t)
	const slotCount = 3 * 12
	t.Parallel()
	d := startDeployment(t)
	limited := regexp.MustCompile(`max_viewers: \d+`).ReplaceAllString(d.readFile("spillway.yaml"), "max_viewers: 12")
	d.writeConfig(limited)
	d.requireCommand("reload")

	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	var pollers sync.WaitGroup
	t.Cleanup(pollers.Wait)
	// openSession keeps an admitted session by polling its playlist, also after an eviction.
	openSession := func(token string) bool {
		_, playlist := sendRequest(t, httpClient, http.MethodGet, hlsformat.FormatJoinURL(d.config.Regions[0].Steering[0].ViewerAddress, token, testChannel))
		for _, playlistURL := range regexp.MustCompile(`(?m)^https://.+/0/live.m3u8$`).FindAllString(playlist, -1) {
			if status, _ := sendRequest(t, httpClient, http.MethodGet, playlistURL); status == http.StatusOK {
				pollers.Go(func() {
					for ; t.Context().Err() == nil; time.Sleep(time.Second) {
						sendRequest(t, httpClient, http.MethodGet, playlistURL)
					}
				})
				return true
			}
		}
		return false
	}

	// While there is room, identical tokens get every slot.
	sharedToken := d.requireCommand("token", testChannel, "--protocol", "hls")
	for range slotCount {
		testutil.WaitUntil(t, "the shared token gets a slot", func() bool { return openSession(sharedToken) })
	}
	testutil.WaitUntil(t, "steering refuses the shared token", func() bool {
		status, _ := sendRequest(t, httpClient, http.MethodGet, hlsformat.FormatJoinURL(d.config.Regions[0].Steering[0].ViewerAddress, sharedToken, testChannel))
		return status == http.StatusServiceUnavailable
	})
	for index := range slotCount / 3 {
		token := d.requireCommand("token", testChannel, "--protocol", "hls", "--subject", "fan-"+strconv.Itoa(index))
		testutil.WaitUntil(t, "another HLS viewer gets a slot", func() bool { return openSession(token) })
	}
	d.startViewer().waitForSegment()
}
