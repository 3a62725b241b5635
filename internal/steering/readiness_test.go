package steering_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSteeringIsReadyOnlyWhileItHasAnEdge(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	edge := startReportingEdge(deployment, "edge-1", 0)
	waitForStatus(t, deployment, target, "a report", func(status *steering.Status) bool { return status.Edges[0].MeanDemand > 0 })
	edge.Stop()
	testutil.WaitUntil(t, "steering is not ready", func() bool { return !target.IsReady() })
	startReportingEdge(deployment, "edge-1", 0)
	testutil.WaitUntil(t, "steering is ready again", target.IsReady)
}
