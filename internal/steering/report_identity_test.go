package steering_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/nodetest"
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
