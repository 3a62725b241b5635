package edge

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

func TestShedViewerGetsRetryAfter(t *testing.T) {
	s := &httpsService{env: &node.Environment{}, shared: &delivery.Shared{}}
	s.shared.Tickets.Store(testutil.RequireValue(auth.NewTicketCipher([][]byte{make([]byte, auth.MinKeyLength)})))
	s.handler = hls.NewHandler(hls.Options{Edge: s, Ledger: admission.NewLedger(1e9, 1), Metrics: prometheus.NewRegistry()})
	s.env.ViewerGate.IsFull.Store(true)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { s.waitAtGate(writer, request) }))
	server.Listener = overload.NewListener(server.Listener, s.env.GetViewerGate)
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Get(server.URL + hlsformat.PathPrefix + "ticket/0/live.m3u8")
	testutil.RequireSuccess(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" || !response.Close {
		t.Errorf("got status %d, header %v and Close=%t, expected 503 with Retry-After and a closed connection", response.StatusCode, response.Header, response.Close)
	}
}
