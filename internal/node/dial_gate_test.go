package node

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func answerRequests(connection net.Conn, responseTime time.Duration) {
	for reader := bufio.NewReader(connection); ; {
		if _, err := http.ReadRequest(reader); err != nil {
			return
		}
		time.Sleep(responseTime)
		_, _ = io.WriteString(connection, "HTTP/1.1 204 No Content\r\n\r\n")
	}
}

func TestConcurrentRequestsDialOnlyAfterTheDelay(t *testing.T) {
	const requestCount = 3
	for _, test := range []struct {
		delay, responseTime, expectedDuration time.Duration
		expectedDialCount                     int32
	}{
		{0, 100 * time.Millisecond, 100 * time.Millisecond, requestCount},
		{500 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, 1},
		{500 * time.Millisecond, time.Second, 1500 * time.Millisecond, requestCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := &dialGate{delay: test.delay, unansweredCounts: map[string]int{}}
			var dialCount atomic.Int32
			transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				if err := gate.waitBeforeDial(ctx); err != nil {
					return nil, err
				}
				dialCount.Add(1)
				client, server := net.Pipe()
				go answerRequests(server, test.responseTime)
				return client, nil
			}}
			defer transport.CloseIdleConnections()
			startTime := time.Now()
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(func() {
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://peer/", http.NoBody)
					if response, err := gate.sendRequest(transport, request); err != nil {
						t.Error(err)
					} else {
						response.Body.Close()
					}
				})
			}
			requests.Wait()
			duration := time.Since(startTime)
			time.Sleep(test.delay)
			if duration != test.expectedDuration || dialCount.Load() != test.expectedDialCount {
				t.Errorf("%+v: %d dials in %v", test, dialCount.Load(), duration)
			}
		})
	}
}
