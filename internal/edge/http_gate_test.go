package edge

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

func TestRefusedViewerGetsRetryAfterAndKeepsItsConnection(t *testing.T) {
	e := startEdge(t, `{}`)
	e.Stop()
	e.deployment.UpdateConfig(func(deployed *config.Config) { deployed.Regions[0].Edges[0].MaxViewers = 1 })
	e.Node = e.deployment.Start("edge-1", Run).WaitUntilReady()
	cipher := testutil.RequireValue(auth.NewTicketCipher(e.GetTicketKeys()))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: testutil.RequireValue(e.deployment.Secrets.ReadViewerAuthorities())}}}
	defer client.CloseIdleConnections()
	var session wire.SessionID
	var response *http.Response
	testutil.WaitUntil(t, "a viewer is refused", func() bool {
		session++
		ticket := &auth.Ticket{Session: session, Channel: "final", IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour), Candidates: []wire.EdgeID{wire.ComputeEdgeID("edge-1")}}
		e.ViewerGate.IsFull.Store(true)
		response = testutil.RequireValue(client.Get("https://" + e.GetNode().ViewerAddress + hlsformat.PathPrefix + hlsformat.SealTicket(cipher, ticket, ticket.ExpiresAt) + "/0/live.m3u8"))
		defer response.Body.Close()
		testutil.RequireValue(io.ReadAll(response.Body))
		return response.StatusCode != http.StatusOK
	})
	if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" || response.Close {
		t.Errorf("got status %d, header %v and Close=%t, expected 503 with Retry-After and an open connection", response.StatusCode, response.Header, response.Close)
	}
}

func TestEdgeKeepsAWaitingConnectionForAsLongAsPlayersDo(t *testing.T) {
	e := startEdge(t, `{}`)
	for _, gate := range []*overload.Gate{&e.ViewerGate, &e.ReconnectionGate, &e.AdmittedGate, &e.SurplusGate} {
		// Media3 has the shortest timeout.
		if gate.MaxWait < 8*time.Second || gate.Share == 0 {
			t.Errorf("MaxWait = %s and Share = %g, expected at least 8 s and a limit", gate.MaxWait, gate.Share)
		}
	}
}

func TestClientThatHalfClosesAfterItsRequestGetsTheResponse(t *testing.T) {
	e := startEdge(t, `{}`)
	cipher, address := testutil.RequireValue(auth.NewTicketCipher(e.GetTicketKeys())), e.GetNode().ViewerAddress
	tlsConfig := &tls.Config{RootCAs: testutil.RequireValue(e.deployment.Secrets.ReadViewerAuthorities())}
	for index := range 20 {
		ticket := &auth.Ticket{Session: wire.SessionID(1 + index), Channel: "final", IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour), Candidates: []wire.EdgeID{wire.ComputeEdgeID("edge-1")}}
		connection := testutil.RequireValue(tls.Dial("tcp", address, tlsConfig))
		defer connection.Close()
		// net/http answers HTTP/1.0.
		testutil.RequireValue(fmt.Fprintf(connection, "GET %s%s/0/live.m3u8 HTTP/1.%d\r\nHost: %s\r\n\r\n", hlsformat.PathPrefix, hlsformat.SealTicket(cipher, ticket, ticket.ExpiresAt), index%2, address))
		// Both calls can fail if the edge has already answered and closed.
		if index%4 < 2 {
			_ = connection.CloseWrite()
		}
		_ = connection.NetConn().(*net.TCPConn).CloseWrite()
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatalf("request %d: %v", index, err)
		}
		if body, err := io.ReadAll(response.Body); response.Body.Close() != nil || err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("request %d: got status %d, body %q and error %v", index, response.StatusCode, body, err)
		}
	}
}
