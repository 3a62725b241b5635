package main

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestJoinResponseEndsWithTheFirstSegment(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	defer httpClient.CloseIdleConnections()
	fetchURL := func(url string) (names, body string) {
		response := testutil.RequireValue(httpClient.Do(testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))))
		defer response.Body.Close()
		return response.Header.Get("Spillway-Files"), string(testutil.RequireValue(io.ReadAll(response.Body)))
	}
	joinURL := hlsformat.FormatJoinURL(d.config.Regions[0].Steering[0].ViewerAddress, d.requireCommand("token", testChannel, "--protocol", "hls"), testChannel)
	var names, body string
	testutil.WaitUntil(t, "a join has files", func() bool {
		names, body = fetchURL(joinURL + "?start=files&audio=%22unknown")
		return names != ""
	})
	var multivariantLength, playlistLength, sequence, segmentLength int
	testutil.RequireValue(fmt.Sscanf(names, "index.m3u8=%d&0/live.m3u8=%d&0/%d.bin=%d", &multivariantLength, &playlistLength, &sequence, &segmentLength))
	edgeURL := regexp.MustCompile(`\n(https://.*/0/)live.m3u8`).FindStringSubmatch(body[:multivariantLength])[1]
	if _, expected := fetchURL(fmt.Sprint(edgeURL, sequence, ".bin")); body[multivariantLength+playlistLength:] != expected || len(expected) != segmentLength {
		t.Errorf("the files %s do not end with the edge's %d bytes", names, len(expected))
	}
}
