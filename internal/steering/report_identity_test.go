package steering_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEdgeCannotReportTheLoadOfAnother(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 2})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	report := fmt.Sprintf(`{"name":"edge-1","address":%q,"capacity":1,"max_viewers":1}`, target.GetRegion().Edges[0].ViewerAddress)
	for sender, expectedStatus := range map[string]int{"edge-1": http.StatusOK, "edge-2": http.StatusForbidden} {
		request := testutil.RequireValue(http.NewRequest(http.MethodPost, "https://"+target.GetNode().Address+loadreport.Path, strings.NewReader(report)))
		if status, body := testutil.SendRequest(deployment.NewEnvironment(sender).HTTPClient, request); status != expectedStatus {
			t.Errorf("the report of %s for edge-1 got status %d and %q, expected status %d", sender, status, body, expectedStatus)
		}
	}
}

// See journal/bug-compromised-nodes-are-trusted.md.
func TestEdgeCannotOverstateItsCapacity(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	entry, base := target.GetRegion().Edges[0], "https://"+target.GetNode().Address
	maxViewers := fmt.Sprintf(`"max_viewers":%d`, 10*entry.MaxViewers)
	report := fmt.Sprintf(`{"name":"edge-1","address":%q,"capacity":%d,%s}`, entry.ViewerAddress, 10*int64(entry.Capacity), maxViewers)
	testutil.SendRequest(deployment.NewEnvironment("edge-1").HTTPClient, testutil.RequireValue(http.NewRequest(http.MethodPost, base+loadreport.Path, strings.NewReader(report))))
	_, status := testutil.SendRequest(deployment.NewClient(pki.RoleMonitor), testutil.RequireValue(http.NewRequest(http.MethodGet, base+node.StatusPath, nil)))
	testutil.ExpectFailure(t, "compromised-edge-attracts-viewers", "ten times", func() error {
		if strings.Contains(strings.ReplaceAll(status, " ", ""), maxViewers) {
			return errors.New("steering places viewers by ten times the configured max_viewers")
		}
		return nil
	})
}
