package operations

import (
	"net/http"
	"testing"

	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func TestUnreachableUnlistedEdgeIsAMemberUnlessItHasLeft(t *testing.T) {
	for _, test := range []struct{ isDraining, wasConfigured, isMember bool }{{false, false, true}, {true, false, false}, {false, true, false}} {
		status := placement.EdgeStatus{State: placement.EdgeUnreachable}
		status.NodeAddress, status.Draining, status.WasConfigured = "192.0.2.1:7401", test.isDraining, test.wasConfigured
		if isMember(&status) != test.isMember {
			t.Errorf("%+v: got %t", test, !test.isMember)
		}
	}
}

func TestCommandDoesNotReachAnotherNodeAtTheAddressOfItsTarget(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.Handle("POST "+edge.DrainPath, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("edge-1 was drained") }), pki.RoleAdmin)
	})
	targets := selectNodes(t, deployment, "edge-1")
	targets[0].Name = "cloud-1"
	requireError(t, newAdminClient(t, deployment).Drain(t.Context(), targets, 0), `is named "edge-1"`)
}
