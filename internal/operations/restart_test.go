package operations

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOriginRestartsOnlyBesideReadyOrSuspendedDeadPeers(t *testing.T) {
	for _, test := range []struct {
		suspended, thirdError string
		isThirdReady          bool
		isAllowed             bool
	}{
		{isThirdReady: true, isAllowed: true},
		{suspended: "origin-3", thirdError: "connection refused", isAllowed: true},
		{thirdError: "connection refused"},
		{suspended: "origin-3"},
		{},
	} {
		var details origin.Status
		details.Suspended = test.suspended
		err := checkPeersAllowRestart([]NodeStatus{
			{Status: node.Status{Name: "origin-2", IsReady: true}, Origin: &details},
			{Status: node.Status{Name: "origin-3", IsReady: test.isThirdReady}, Error: test.thirdError},
		})
		if (err == nil) != test.isAllowed {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestRestartTakesSteeringAfterTheEdgesOfAllRegions(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 2, SteeringCount: 1, EdgeCount: 1})
	for _, name := range []string{"steering-1", "steering-2", "edge-1", "edge-2"} {
		deployment.StartHandlers(name, func(*node.Environment) {})
	}
	// No node returns, so the error names the first that was stopped.
	for _, name := range []string{"edge-1", "edge-2"} {
		requireError(t, newAdminClient(t, deployment).RestartNodes(t.Context(), deployment.Config, selectNodes(t, deployment, "steering-1", name), RestartOptions{}), name)
	}
}

func TestOriginRestartsBesideTwoFullDisks(t *testing.T) {
	details := origin.Status{HasQuorum: true, UploadError: replica.ErrDiskFull.Error(), Status: replica.Status{Phase: replica.PhaseActive}}
	peers := []NodeStatus{{Status: node.Status{Name: "origin-2"}, Origin: &details}, {Status: node.Status{Name: "origin-3"}, Origin: &details}}
	testutil.ExpectFailure(t, "restart-refused-beside-full-disks", func() error { return checkPeersAllowRestart(peers) })
}
