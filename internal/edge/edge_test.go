package edge

import (
	"net/http"
	"testing"

	"go.uber.org/goleak"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testEdge is a real edge below an in-memory origin, and above a steering node that gives a fixed reply.
type testEdge struct {
	*nodetest.Node
	deployment       *nodetest.Deployment
	shield, steering *nodetest.Node
	// reports receives a value for each load report.
	reports chan struct{}
}

func startEdge(t *testing.T, reply string) *testEdge {
	t.Parallel()
	source := feedtest.NewSource()
	source.AppendRandom("final", 400e3)
	e := &testEdge{reports: make(chan struct{}, 1000)}
	e.deployment = nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	e.shield = e.deployment.Start("shield-1", relaytest.ServeSource(source))
	e.steering = e.deployment.StartHandlers("steering-1", func(env *node.Environment) {
		env.Handle("POST "+loadreport.Path, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write([]byte(reply))
			e.reports <- struct{}{}
		}), pki.RoleEdge)
	})
	e.Node = e.deployment.Start("edge-1", Run).WaitUntilReady()
	return e
}

func (e *testEdge) waitUntilLeaving(t *testing.T) {
	t.Helper()
	testutil.WaitUntil(t, "the edge is not ready", func() bool { return !e.IsReady() })
}

func TestEdgeBehindItsPeersLeaves(t *testing.T) {
	e := startEdge(t, `{"peers_ahead": true}`)
	e.shield.Stop()
	e.waitUntilLeaving(t)
}

func TestEdgeStaysWhileTheStreamIsLateEverywhereAndLeavesWhenIsolated(t *testing.T) {
	e := startEdge(t, `{"peers_ahead": false}`)
	e.shield.Stop()
	// These reports span more than loadreport.IsolationAge.
	for range 2 + 2*loadreport.IsolationAge/admission.ObservationInterval {
		<-e.reports
	}
	e.WaitUntilReady()
	e.steering.Stop()
	e.waitUntilLeaving(t)
}

func TestDrainEndpoint(t *testing.T) {
	e := startEdge(t, `{}`)
	for _, step := range []struct {
		role           pki.Role
		method, query  string
		expectedStatus int
		isDraining     bool
	}{
		{pki.RoleEdge, http.MethodPost, "", http.StatusForbidden, false},
		{pki.RoleAdmin, http.MethodPost, "?deadline=soon", http.StatusBadRequest, false},
		{pki.RoleAdmin, http.MethodPost, "?deadline=-1s", http.StatusBadRequest, false},
		{pki.RoleAdmin, http.MethodPost, "?deadline=30s", http.StatusOK, true},
		{pki.RoleAdmin, http.MethodDelete, "", http.StatusOK, false},
	} {
		request, err := http.NewRequestWithContext(t.Context(), step.method, "https://"+e.GetNode().Address+DrainPath+step.query, http.NoBody)
		if err != nil {
			t.Fatal(err)
		}
		response, err := e.deployment.NewClient(step.role).Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if err := response.Body.Close(); err != nil || response.StatusCode != step.expectedStatus {
			t.Errorf("%+v: got status %d and error %v", step, response.StatusCode, err)
		}
		testutil.WaitUntil(t, "readiness follows the drain", func() bool { return e.IsReady() != step.isDraining })
	}
}
