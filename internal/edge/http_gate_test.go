package edge

import (
	"crypto/tls"
	"io"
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
	for _, gate := range []*overload.Gate{&e.ViewerGate, &e.AdmittedGate, &e.SurplusGate} {
		// Media3 has the shortest timeout.
		if gate.MaxWait < 8*time.Second || gate.Share == 0 {
			t.Errorf("MaxWait = %s and Share = %g, expected at least 8 s and a limit", gate.MaxWait, gate.Share)
		}
	}
}
