package main

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestBrowserGetsItsFirstSegmentFromSteering(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	httpClient := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: d.newViewerTLSConfig()},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer httpClient.CloseIdleConnections()
	fetchAsScript := func(url string) (int, string) {
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		request.Header.Set("Origin", "https://page.test")
		return testutil.SendRequest(httpClient, request)
	}
	steeringAddress := d.config.Regions[0].Steering[0].ViewerAddress
	joinURL := hlsformat.FormatJoinURL(steeringAddress, d.requireCommand("token", testChannel, "--protocol", "hls"), testChannel)
	startPattern := regexp.MustCompile(`(?s)\n(https://[^/]+)/.*\n(/hls/[^/]+/)(0/live\.m3u8[^\n]*)\n`)
	var match []string
	testutil.WaitUntil(t, "a join has a start pathway", func() bool {
		_, playlist := fetchAsScript(joinURL)
		match = startPattern.FindStringSubmatch(playlist)
		return match != nil
	})
	steeringURL, edgeURL := "https://"+steeringAddress+match[2], match[1]+match[2]
	_, playlist := fetchAsScript(steeringURL + match[3])
	lines := strings.Fields(playlist)
	status, segment := fetchAsScript(steeringURL + "0/" + lines[len(lines)-1])
	var expected string
	testutil.WaitUntil(t, "the edge, which refuses while it lacks CPU time, sends the segment", func() bool {
		var edgeStatus int
		edgeStatus, expected = fetchAsScript(edgeURL + "0/" + lines[len(lines)-1])
		return edgeStatus != http.StatusTooManyRequests
	})
	if status != http.StatusOK || segment != expected {
		t.Errorf("steering sent status %d and %d bytes, expected the edge's %d bytes", status, len(segment), len(expected))
	}
	for url, expected := range map[string]int{
		steeringURL + "7/" + lines[len(lines)-1]: http.StatusFound, steeringURL + "0/99999.bin": http.StatusFound,
		"https://" + steeringAddress + "/hls/none/0/live.m3u8": http.StatusForbidden,
	} {
		if status, _ := fetchAsScript(url); status != expected {
			t.Errorf("%s: status %d, expected %d", url, status, expected)
		}
	}

	request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, joinURL, nil))
	request.Header.Set("User-Agent", "Lavf/59.27.100")
	_, native := testutil.SendRequest(httpClient, request)
	_, declined := fetchAsScript(joinURL + "?start=edge")
	if !strings.HasPrefix(native, hlsplaylist.Header) || startPattern.MatchString(native) || startPattern.MatchString(declined) {
		t.Errorf("expected no start pathway for ffmpeg, or with start=edge:\n%s\n%s", native, declined)
	}
}
