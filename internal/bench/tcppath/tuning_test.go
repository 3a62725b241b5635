package tcppath

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// fetchSegment returns the server's metrics by their label, and the SYN-ACKs and bytes that it sent, after tune has got its port.
// Each forwarderIndex has its own viewer address, which the closing packets of an earlier call do not reach.
func fetchSegment(t *testing.T, forwarderIndex, length int, tune func(port uint16)) (metrics map[string]float64, synCount, sentLength int) {
	certificateSource, registry, logger := httptest.NewTLSServer(nil), prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	defer certificateSource.Close()
	listener := testutil.RequireValue(viewerhttp.Listen(t.Context(), "127.1.2.3:0", logger))
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	upstreamCount := 0
	forwarder := testutil.RequireValue(NewForwarder(Config{Index: forwarderIndex, Start: time.Now(), RecordLag: func(time.Duration) {}, ScheduleTrain: func(train *Train) {
		for index, packetLength := range train.Lengths {
			if train.Arrivals[index] = train.SentAt + 20*time.Millisecond; !train.IsDownstream {
				upstreamCount++
			} else if sentLength += packetLength; upstreamCount == 1 {
				synCount++
			}
		}
	}}))
	tune(address.Port())
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { forwarder.Run(ctx) })
	group.Go(func() {
		_ = viewerhttp.Serve(ctx, listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, strings.Repeat("x", length))
		}), viewerhttp.Options{TLSConfig: certificateSource.TLS, GetMaxConnectionCount: func() int { return 1 }, ReceivesJoins: true, Metrics: registry, Logger: logger})
	})
	client := certificateSource.Client()
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return forwarder.Dial(ctx, 0, address) }
	if _, body := testutil.SendRequest(client, testutil.RequireValue(http.NewRequest(http.MethodGet, "https://example.com", nil))); len(body) != length {
		t.Errorf("received %.100q, expected %d bytes", body, length)
	}
	cancel()
	group.Wait()
	testutil.RequireSuccess(t, tcptuning.RemoveDuplication(forwarder.serverDevice.link))
	testutil.RequireValue(forwarder.Close())
	metrics = map[string]float64{}
	for _, family := range testutil.RequireValue(registry.Gather()) {
		if family.GetName() != "spillway_https_tuned_connections_total" {
			continue
		}
		for _, metric := range family.Metric {
			for _, label := range metric.Label {
				metrics[label.GetValue()] = metric.Counter.GetValue()
			}
		}
	}
	return metrics, synCount, sentLength
}

func TestTuningDuplicatesOnlyAJoinAndShowsInMetrics(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	const length = 1 << 20
	tuneTwice := func(port uint16) {
		for range 2 {
			if _, err := tcptuning.TuneHost([]uint16{port}); err != nil {
				testutil.SkipOutsideCI(t, "the kernel lacks a setting: "+err.Error())
			}
		}
	}
	for index, expected := range []struct {
		name                       string
		tune                       func(port uint16)
		initialWindow, duplication float64
		synCount                   int
	}{{"tuned", tuneTwice, 1, 1, 2}, {"tuned for another port", func(port uint16) { tuneTwice(port - 1) }, 1, 0, 1}, {"not tuned", func(uint16) {}, 0, 0, 1}} {
		metrics, synCount, sentLength := fetchSegment(t, index, length, expected.tune)
		if len(metrics) != 2 || metrics["initial_window"] != expected.initialWindow || metrics["duplication"] != expected.duplication || synCount != expected.synCount || sentLength > 3*length/2 {
			t.Errorf("metrics %v, %d SYN-ACKs and %d bytes for a body of %d; expected %+v", metrics, synCount, sentLength, length, expected)
		}
	}
}

func TestJoinOnALongPathHasBothEndsOfItsFirstSegmentSentTwice(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	const length, expectedCopyLength = 100_000, 24_000 + 18_000
	_, _, sentLength := fetchSegment(t, 0, length, func(port uint16) {
		if _, err := tcptuning.TuneHost([]uint16{port}); err != nil {
			testutil.SkipOutsideCI(t, "the kernel lacks a setting: "+err.Error())
		}
	})
	if sentLength < length+expectedCopyLength || sentLength > 2*length {
		t.Errorf("%d bytes were sent for a body of %d, expected copies of about %d", sentLength, length, expectedCopyLength)
	}
}
