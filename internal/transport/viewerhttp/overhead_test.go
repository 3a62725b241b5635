package viewerhttp

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

func TestNewViewerDoesNotQueueBehindLongAnonymousResponses(t *testing.T) {
	// Each response takes 0.16 s of the overhead budget.
	const connectionCount, responseLength = 60, 96 << 10
	var started, finished sync.WaitGroup
	var sentCount atomic.Int64
	started.Add(connectionCount)
	finished.Add(connectionCount)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 100 }, Meter: newTestMeter()}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/long" {
			defer finished.Done()
			started.Done()
			if started.Wait(); httpsconn.Write(writer, request, make([]byte, responseLength)) == nil {
				sentCount.Add(1)
			}
		}
	})
	for range connectionCount {
		connection := testutil.RequireValue(tls.Dial("tcp", address, client.Transport.(*http.Transport).TLSClientConfig))
		defer connection.Close()
		testutil.RequireValue(io.WriteString(connection, "GET /long HTTP/1.1\r\nHost: edge\r\n\r\n"))
	}
	testutil.WaitUntil(t, "the long responses queue", func() bool { return sentCount.Load() >= 2 })
	_ = sendRequest(t, client, address).Body.Close()
	if count := sentCount.Load(); count > connectionCount/2 {
		t.Errorf("the viewer waited for %d of %d long responses", count, connectionCount)
	}
	if finished.Wait(); sentCount.Load() == connectionCount {
		t.Error("every long response was sent, expected a bound on the queue")
	}
}

func TestHeaderAboveTheLimitGetsStatus431(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 9 }, ReceivesJoins: usesHTTP2}, func(http.ResponseWriter, *http.Request) {})
		client.Transport.(*http.Transport).ForceAttemptHTTP2 = usesHTTP2
		for length, expected := range map[int]int{maxHeaderLength - 200: 200, maxHeaderLength: 431, maxHeaderLength + 3000: 431} {
			request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address, nil))
			request.Header.Set("Cookie", strings.Repeat("a", length))
			if status, body := testutil.SendRequest(client, request); status != expected {
				t.Errorf("HTTP/2 %v: a cookie of %d bytes got status %d and %q, expected %d", usesHTTP2, length, status, body, expected)
			}
		}
	}
}
