package publisher

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// silentTransport never answers for silentHosts between 1 s and 20 s after startTime.
type silentTransport struct {
	silentHosts []string
	startTime   time.Time
	closeCount  atomic.Int32
}

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if elapsed := time.Since(s.startTime); elapsed > time.Second && elapsed < 20*time.Second && slices.Contains(s.silentHosts, request.URL.Host) {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return httptest.NewRecorder().Result(), nil
}

func (s *silentTransport) CloseIdleConnections() { s.closeCount.Add(1) }

func TestIdleConnectionsAreClosedOnlyWhenAllReplicasBecomeSilent(t *testing.T) {
	addresses := []string{"a", "b", "c"}
	for silentCount := range len(addresses) + 1 {
		synctest.Test(t, func(t *testing.T) {
			transport := &silentTransport{silentHosts: addresses[:silentCount], startTime: time.Now()}
			client := newOriginClient(Options{OriginAddresses: addresses, HTTPClient: &http.Client{Transport: transport}, Logger: slog.New(slog.DiscardHandler)})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go client.monitorHealth(ctx)
			time.Sleep(time.Second + probeTimeout + 2*probeInterval)
			firstCount := transport.closeCount.Load()
			if isClosed, expected := firstCount > 0, silentCount == len(addresses); isClosed != expected {
				t.Errorf("with %d silent replicas, closing the idle connections is %v, expected %v", silentCount, isClosed, expected)
			}
			// Each call also cancels a slow dial, which the next probe could have used.
			if time.Sleep(30 * time.Second); transport.closeCount.Load() != firstCount {
				t.Errorf("with %d silent replicas, got %d calls, expected only the first %d", silentCount, transport.closeCount.Load(), firstCount)
			}
		})
	}
}
