package edge

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/supervisiontest"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// startShieldedDeployment returns a deployment with a running shield and an edge for maxViewers that has not started.
func startShieldedDeployment(t *testing.T, maxViewers int) *nodetest.Deployment {
	source := feedtest.NewSource()
	source.AppendRandom("final", 400e3)
	go source.SendHeartbeats(t.Context())
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(deployed *config.Config) {
		deployed.Regions[0].Edges[0].MaxViewers, deployed.Edge.DrainTimeout = maxViewers, 0
	})
	deployment.Start("shield-1", relaytest.ServeSource(source))
	return deployment
}

// startServer returns the ready edge of deployment. prepare runs before it serves viewers.
func startServer(deployment *nodetest.Deployment, prepare func(*server)) (*server, *nodetest.Node) {
	servers := make(chan *server, 1)
	edge := deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		s := testutil.RequireValue(newServer(env))
		prepare(s)
		servers <- s
		return s.serveViewers(ctx)
	}).WaitUntilReady()
	return <-servers, edge
}

// admitHLSViewer returns once a new session has a playlist of s from the listener at address.
func admitHLSViewer(t *testing.T, deployment *nodetest.Deployment, s *server, address string) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: testutil.RequireValue(deployment.Secrets.ReadViewerAuthorities())}}}
	t.Cleanup(client.CloseIdleConnections)
	ticket := &auth.Ticket{Session: 1, Channel: "final", IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour), Candidates: []wire.EdgeID{wire.ComputeEdgeID("edge-1")}}
	path := hlsformat.PathPrefix + hlsformat.SealTicket(testutil.RequireValue(auth.NewTicketCipher(s.env.GetTicketKeys())), ticket, ticket.ExpiresAt) + "/0/live.m3u8"
	testutil.WaitUntil(t, "the viewer has a playlist", func() bool {
		status, _ := testutil.SendRequest(client, testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+path, nil)))
		return status == http.StatusOK
	})
}

func TestFirstConnectionsOfPlayingAndAdoptedViewersHaveTheirOwnGate(t *testing.T) {
	supervisor, files, err := supervision.AttachChannel(&exec.Cmd{}, nil)
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { supervisor.Close() })
	deployment := startShieldedDeployment(t, 10)
	supervisiontest.OfferChannel(t, files)
	// Only RunProcess connects to a supervisor.
	servers, result := make(chan *server, 1), make(chan error, 1)
	go func() {
		options := node.Options{ConfigPath: deployment.ConfigPath, Name: "edge-1", LogOutput: t.Output()}
		result <- node.RunProcess(t.Context(), options, func(ctx context.Context, env *node.Environment) error {
			s := testutil.RequireValue(newServer(env))
			servers <- s
			return s.serveViewers(ctx)
		})
	}()
	t.Cleanup(func() { testutil.RequireSuccess(t, <-result) })
	s := <-servers
	own, adopted, newcomer := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("192.0.2.102"), netip.MustParseAddr("198.51.100.1")
	admitHLSViewer(t, deployment, s, s.env.GetNode().ViewerAddress)
	status := &loadreport.AddressStatus{Holder: "edge-1", Adopted: []loadreport.AdoptedAddress{{Owner: "edge-2", Address: adopted}}}
	testutil.RequireSuccess(t, supervisor.SendMessage(supervision.Notice{Addresses: status}, nil))
	testutil.WaitUntil(t, "the edge has adopted the address", func() bool { return s.env.GetAddressStatus() != nil })
	for name, test := range map[string]struct {
		client, server netip.Addr
		isFirst        bool
		expected       *overload.Gate
	}{
		"a newcomer":                           {newcomer, own, true, &s.env.ViewerGate},
		"a viewer without a connection":        {own, own, true, &s.env.ReconnectionGate},
		"a viewer's replacement":               {own, own, false, &s.env.AdmittedGate},
		"an unknown one at an adopted address": {newcomer, adopted, true, &s.env.ReconnectionGate},
	} {
		if s.https.selectGate(test.client, test.server, test.isFirst) != test.expected {
			t.Errorf("%s waits at another gate", name)
		}
	}
	if s.env.ReconnectionGate.HasSpareTime == nil {
		t.Error("ReconnectionGate.HasSpareTime is nil")
	}
}

func TestEdgeHasNoSpareTimeWhileDatagramsAreLate(t *testing.T) {
	s := &httpsService{env: &node.Environment{}}
	for _, isLate := range []bool{false, true} {
		if s.hasLateDatagrams.Store(isLate); s.hasSpareTime() == isLate {
			t.Errorf("hasSpareTime is %t with hasLateDatagrams %[1]t", isLate)
		}
	}
}

func TestEdgeHasSocketsForSixConnectionsOfEachViewer(t *testing.T) {
	t.Parallel()
	const maxViewers = 1000
	s, _ := startServer(startShieldedDeployment(t, maxViewers), func(*server) {})
	if actual, expected := s.https.getMaxSocketCount(), min(6*maxViewers, s.env.FileBudget.ViewerConnections); actual < expected {
		t.Errorf("getMaxSocketCount is %d, expected at least %d", actual, expected)
	}
}
