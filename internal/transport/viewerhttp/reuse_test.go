package viewerhttp

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

func TestOnlyAReusedConnectionReportsItsEnd(t *testing.T) {
	results := make(chan func() bool, 2)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 10 }}, func(_ http.ResponseWriter, request *http.Request) {
		results <- WatchReusedConnection(request, 1, 0)
		if WatchReusedConnection(request, 1, time.Hour) != nil {
			t.Error("got a result for a connection younger than minAge")
		}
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

func TestSharedConnectionReportsNoEnd(t *testing.T) {
	var userID atomic.Uint64
	results, uses := make(chan func() bool, 2), make(chan *connectionUse, 2)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 10 }}, func(_ http.ResponseWriter, request *http.Request) {
		results <- WatchReusedConnection(request, userID.Add(1), 0)
		uses <- httpsconn.GetConnection(request).(*viewerConnection).use
	})
	for range cap(results) {
		sendRequest(t, client, address).Body.Close()
	}
	client.CloseIdleConnections()
	testutil.WaitUntil(t, "the connection is closed", (<-uses).isClosed.Load)
	<-results
	if isClosed := <-results; isClosed() {
		t.Error("the end of a connection that two users shared counts for one of them")
	}
}
