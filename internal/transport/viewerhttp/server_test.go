package viewerhttp

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// startServer returns the server's address and a client that trusts it.
func startServer(t testing.TB, options Options, handler http.HandlerFunc) (string, *http.Client) {
	t.Helper()
	certificateSource := httptest.NewTLSServer(nil)
	t.Cleanup(certificateSource.Close)
	logger := slog.New(slog.DiscardHandler)
	listener, err := Listen(t.Context(), "127.0.0.1:0", logger)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	options.TLSConfig, options.Logger = certificateSource.TLS, logger
	go func() { result <- Serve(t.Context(), listener, handler, options) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String(), certificateSource.Client()
}

func sendRequest(t *testing.T, client *http.Client, address string) *http.Response {
	t.Helper()
	response, err := client.Get("https://" + address)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func TestBatchedResponsesArriveIntactOnOneConnection(t *testing.T) {
	expected := make([]byte, 3*httpsconn.MaxLength+1)
	rand.Read(expected)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }}, func(writer http.ResponseWriter, request *http.Request) {
		for chunk := range slices.Chunk(expected, httpsconn.MaxLength) {
			if err := httpsconn.Write(writer, request, chunk); err != nil {
				t.Error(err)
			}
		}
	})
	for range 3 {
		response := sendRequest(t, client, address)
		if actual, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes and error %v, expected the %d sent", len(actual), err, len(expected))
		}
		_ = response.Body.Close()
	}
}

func TestRefusalIsReadableAcrossOriginsAndNotCached(t *testing.T) {
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }}, func(writer http.ResponseWriter, _ *http.Request) {
		WriteRefusal(writer, http.StatusTooManyRequests, 1100*time.Millisecond, "full")
	})
	response := sendRequest(t, client, address)
	defer response.Body.Close()
	for name, expected := range map[string]string{
		"Retry-After": "2", "Cache-Control": "no-store", "Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*",
	} {
		if actual := response.Header.Get(name); actual != expected {
			t.Errorf("%s = %q, expected %q", name, actual, expected)
		}
	}
}

func TestViewerThatStopsReadingHoldsBoundedDataAndIsDisconnected(t *testing.T) {
	// The bound covers the viewer's receive buffer and the server's unsent data.
	const maxAcceptedLength = 32 << 20
	acceptedLengths := make(chan int)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 2 }}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/endless" {
			return
		}
		for length, chunk := 0, make([]byte, httpsconn.MaxLength); ; length += len(chunk) {
			if err := httpsconn.Write(writer, request, chunk); err != nil {
				if !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("error %v, expected a timeout", err)
				}
				acceptedLengths <- length
				return
			}
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		}
	})
	stalled := sendRequest(t, client, address+"/endless")
	defer stalled.Body.Close()
	_ = sendRequest(t, client, address).Body.Close()
	if length := <-acceptedLengths; length > maxAcceptedLength {
		t.Errorf("the server wrote %d bytes, expected at most %d", length, maxAcceptedLength)
	}
	if _, err := io.Copy(io.Discard, stalled.Body); err == nil {
		t.Error("the response ended normally, expected a closed connection")
	}
}

func TestIdleConnectionYieldsItsSlotAtTheLimit(t *testing.T) {
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }}, func(http.ResponseWriter, *http.Request) {})
	occupant, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer occupant.Close()
	client.Timeout = readTimeout / 2
	_ = sendRequest(t, client, address).Body.Close()
	testutil.RequireSuccess(t, occupant.SetReadDeadline(time.Now().Add(readTimeout/2)))
	if _, err := occupant.Read(make([]byte, 1)); err == nil || os.IsTimeout(err) {
		t.Errorf("the idle connection has error %v, expected it to be closed", err)
	}
}

func TestConnectionsUseBBR(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		testutil.SkipOutsideCI(t, "the kernel does not offer BBR")
	}
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }}, func(_ http.ResponseWriter, request *http.Request) {
		_ = getConnection(request).socket.Control(func(descriptor uintptr) {
			if name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "bbr" {
				t.Errorf("congestion control %q and error %v, expected bbr", name, err)
			}
		})
	})
	_ = sendRequest(t, client, address).Body.Close()
}

func TestOnlyAPreflightIsAnsweredBeforeTheHandler(t *testing.T) {
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 2 }}, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	for field, expected := range map[string]int{"Origin": http.StatusServiceUnavailable, "Access-Control-Request-Method": http.StatusNoContent} {
		request := testutil.RequireValue(http.NewRequest(http.MethodOptions, "https://"+address, nil))
		request.Header.Set(field, http.MethodGet)
		if status, _ := testutil.SendRequest(client, request); status != expected {
			t.Errorf("OPTIONS with %s got status %d, expected %d", field, status, expected)
		}
	}
}

func TestFailedHandshakesAreCountedByReason(t *testing.T) {
	for _, receivesJoins := range []bool{false, true} {
		registry := prometheus.NewRegistry()
		address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 100 }, Metrics: registry, ReceivesJoins: receivesJoins}, http.NotFound)
		_ = sendRequest(t, client, address).Body.Close()
		for _, config := range []*tls.Config{
			{}, {MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11}, {NextProtos: []string{"spdy/3.1"}}, {CurvePreferences: []tls.CurveID{tls.CurveP521}},
			{MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_RSA_WITH_AES_128_CBC_SHA}},
		} {
			if _, err := tls.Dial("tcp", address, config); err == nil {
				t.Fatalf("the handshake with %+v succeeded", config)
			}
		}
		_ = testutil.RequireValue(net.Dial("tcp", address)).Close()
		if status, body := testutil.SendRequest(client, testutil.RequireValue(http.NewRequest(http.MethodGet, "http://"+address, nil))); status != http.StatusBadRequest {
			t.Errorf("plain HTTP got status %d and %q, expected 400", status, body)
		}
		expected := map[string]float64{"certificate": 1, "protocol_version": 1, "application_protocol": 1, "algorithms": 2, "closed": 1, "not_tls": 1}
		testutil.WaitUntil(t, fmt.Sprint("the counts are ", expected), func() bool {
			counts := map[string]float64{}
			for _, family := range testutil.RequireValue(registry.Gather()) {
				for _, metric := range family.GetMetric() {
					if family.GetName() == "spillway_https_handshake_failures_total" {
						counts[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
					}
				}
			}
			return maps.Equal(counts, expected)
		})
	}
}
