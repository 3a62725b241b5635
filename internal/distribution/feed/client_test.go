package feed_test

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestConnectionsAreReusedOnlyForSimilarBitrates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, source := feedtest.NewNetwork(t), feedtest.NewSource()
		network.Serve("origin", feed.NewHandler(source, prometheus.NewRegistry()))
		transport := httpcall.NewPoolTransport(network.NewClient("shield").Transport.(*http.Transport))
		client := feed.NewClient(&http.Client{Transport: transport}, "http://origin")
		entry := source.AppendRandom("final", 100_000, 400_000, 1_000_000, 1_500_000, 8_000_000)
		checkDialCount := func(renditionIndex, expected int) {
			_, err := client.FetchSegment(t.Context(), feed.NewSegmentRequest(entry, renditionIndex, feed.Live), func(feed.Progress) {})
			testutil.RequireSuccess(t, err)
			if synctest.Wait(); network.GetDialCount() != expected {
				t.Fatalf("rendition %d: dial count is %d, expected %d", renditionIndex, network.GetDialCount(), expected)
			}
		}
		for index, expected := range []int{1, 1, 2, 2, 3, 3, 3, 3, 3, 3} {
			checkDialCount(index%len(entry.Renditions), expected)
		}
		transport.CloseIdleConnections()
		checkDialCount(4, 4)
	})
}
