package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

func TestClientRefusesAnEdgeAtTheAddressOfAnother(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 2})
	target := deployment.StartHandlers("edge-2", registerNothing)
	deployment.UpdateConfig(func(c *config.Config) {
		edges := c.Regions[0].Edges
		edges[0].Address, edges[1].Address = edges[1].Address, edges[0].Address
	})
	status, body := sendRequest(deployment.NewClient(pki.RoleMonitor), http.MethodGet, target, node.HealthPath)
	if status == http.StatusOK || !strings.Contains(body, `not for "edge-1"`) {
		t.Errorf("got status %d and %q, expected a handshake error that names edge-1", status, body)
	}
}
