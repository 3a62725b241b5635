package edge

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// restartWithoutSupervisor returns a supervisor that does not run, of an edge that serves only HTTPS.
func (e *testEdge) restartWithoutSupervisor(t *testing.T) *supervisor {
	e.Stop()
	var s *server
	e.Node = e.deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) (err error) {
		if s, err = newServer(env); err != nil {
			return err
		}
		var group sync.WaitGroup
		defer group.Wait()
		for _, w := range s.workers {
			group.Go(func() { _ = w.run(ctx) })
		}
		group.Go(func() { _ = s.browsers.serveViewers(ctx) })
		group.Go(func() { s.relay.Run(ctx) })
		env.SetReady(true)
		return s.https.serveViewers(ctx)
	}).WaitUntilReady()
	testutil.WaitUntil(t, "the edge has the channel", func() bool { return len(s.relay.ListRecent("final")) > 0 })
	return newSupervisor(s)
}

func TestEdgeAtItsCPULimitRefusesANewViewerAndServesItsOwn(t *testing.T) {
	e := startEdge(t, `{}`)
	s := e.restartWithoutSupervisor(t)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: testutil.RequireValue(e.deployment.Secrets.ReadViewerAuthorities())}}}
	defer client.CloseIdleConnections()
	issueTime := time.Now().Add(-time.Minute)
	expectStatus := func(session wire.SessionID, status int) {
		t.Helper()
		ticket := &auth.Ticket{Session: session, Channel: "final", IssuedAt: issueTime, ExpiresAt: time.Now().Add(time.Hour), Candidates: []wire.EdgeID{s.shared.EdgeID}}
		response := testutil.RequireValue(client.Get("https://" + e.GetNode().ViewerAddress + hlsformat.PathPrefix + hlsformat.SealTicket(s.shared.Tickets.Load(), ticket, ticket.ExpiresAt) + "/0/live.m3u8"))
		defer response.Body.Close()
		testutil.RequireValue(io.ReadAll(response.Body))
		if response.StatusCode != status || response.Close || (response.Header.Get("Retry-After") == "") != (status == http.StatusOK) {
			t.Errorf("session %d: status %d, header %v and Close=%t, expected status %d and an open connection", session, response.StatusCode, response.Header, response.Close, status)
		}
	}
	reportUtilization := func(utilization float64, duration time.Duration) {
		const requestCount = 1000
		for range duration / admission.ObservationInterval {
			s.updateLimits(admission.ProcessorSample{
				Interval: admission.ObservationInterval, CoreCount: 1, ProcessTime: time.Duration(utilization * float64(admission.ObservationInterval)),
				HTTP: admission.HTTPCounts{RequestCount: requestCount, SessionRequestCount: requestCount},
			}, float64(e.GetNode().Capacity))
		}
	}
	expectStatus(1, http.StatusOK)
	reportUtilization(0.99, time.Minute)
	expectStatus(2, http.StatusServiceUnavailable)
	expectStatus(1, http.StatusOK)
	reportUtilization(0.1, time.Minute)
	expectStatus(2, http.StatusOK)
}
