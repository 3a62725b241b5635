package resumption

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// BenchmarkCopyDelay measures how long a response waits for its copies to two replicas, over TLS on loopback.
func BenchmarkCopyDelay(b *testing.B) {
	logger := slog.New(slog.DiscardHandler)
	var addresses []string
	var dialer tls.Dialer
	for range 2 {
		server := httptest.NewTLSServer(StartResumer(b.Context(), Options{Logger: logger}))
		b.Cleanup(server.Close)
		addresses, dialer.Config = append(addresses, server.Listener.Addr().String()), server.Client().Transport.(*http.Transport).TLSClientConfig
	}
	owner := &machine{Resumer: StartResumer(b.Context(), Options{Logger: logger, DialEdge: func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}})}
	owner.SetReplicas(supervision.Replicas{serviceAddress.Addr(): addresses})
	for _, replica := range owner.links {
		testutil.WaitUntil(b, "the replica accepts frames", func() bool { return replica.addFrame(nil, false) })
	}
	var delays []time.Duration
	for b.Loop() {
		delays = append(delays, newViewer(owner, 1, 0).sendResponse(b, 2000))
		time.Sleep(time.Millisecond)
	}
	slices.Sort(delays)
	b.ReportMetric(float64(delays[len(delays)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(delays[len(delays)*99/100].Microseconds()), "p99-µs")
}
