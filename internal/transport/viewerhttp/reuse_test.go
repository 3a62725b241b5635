package viewerhttp

import (
	"net/http"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOnlyAReusedConnectionReportsItsEnd(t *testing.T) {
	results := make(chan func() bool, 2)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 10 }}, func(_ http.ResponseWriter, request *http.Request) {
		results <- WatchReusedConnection(request)
	})
	for range cap(results) {
		sendRequest(t, client, address).Body.Close()
	}
	first, isClosed := <-results, <-results
	if first != nil || isClosed == nil || isClosed() {
		t.Fatal("expected no result for the first request, and an open connection for the second")
	}
	client.CloseIdleConnections()
	testutil.WaitUntil(t, "the connection is closed", isClosed)
}
