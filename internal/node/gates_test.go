package node_test

import (
	"net/http"
	"testing"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestOperatorDoesNotQueueWithOtherNodes(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	server := deployment.StartHandlers("edge-1", registerNothing)
	for _, role := range []pki.Role{pki.RoleAdmin, pki.RoleMonitor, pki.RoleSteering} {
		if code, body := sendRequest(deployment.NewClient(role), http.MethodGet, server, node.HealthPath); code != http.StatusOK {
			t.Fatalf("role %s got status %d: %s", role, code, body)
		}
		if hasPassed := !server.NodeGate.Charge(0).IsZero(); hasPassed != (role == pki.RoleSteering) {
			t.Errorf("the handshake of role %s has passed NodeGate: %t", role, hasPassed)
		}
	}
}

func TestOperatorDoesNotQueueWithProbes(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	server := deployment.StartHandlers("edge-1", registerNothing)
	ctx := httpcall.WithPool(t.Context(), httpcall.ControlPoolIndex)
	response, err := httpcall.GetResponse(ctx, deployment.NewClient(pki.RolePublisher), "https://"+server.GetNode().Address+node.HealthPath)
	testutil.RequireSuccess(t, err)
	if response.Body.Close(); !server.OperatorGate.Charge(0).IsZero() || !server.NodeGate.Charge(0).IsZero() {
		t.Error("the handshake of a probe has passed OperatorGate or NodeGate")
	}
}
