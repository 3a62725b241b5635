package steering_test

import (
	"errors"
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
	response, err := deployment.NewEnvironment("edge-2").HTTPClient.Post("https://"+target.GetNode().Address+loadreport.Path, "application/json", strings.NewReader(report))
	testutil.RequireSuccess(t, err)
	defer response.Body.Close()
	testutil.ExpectFailure(t, "edge-reports-for-another", `accepted a report`, func() error {
		if response.StatusCode == http.StatusOK {
			return errors.New("steering accepted a report for edge-1 with the certificate of edge-2")
		}
		return nil
	})
}
