package steering

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
)

func TestProbeFailsAtAnotherEdgeWithTheSameAddress(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{SteeringCount: 1, EdgeCount: 1})
	deployment.StartHandlers("edge-1", func(*node.Environment) {})
	s := &server{env: deployment.NewEnvironment("steering-1")}
	for name, isReady := range map[string]bool{"edge-1": true, "cloud-1": false} {
		if result := <-s.requestReadiness(t.Context(), name, deployment.Config.Regions[0].Edges[0].Address); (result.Err == nil) != isReady {
			t.Errorf("the probe of %s has the error %v, expected isReady %t", name, result.Err, isReady)
		}
	}
}
