package operations

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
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
		err := checkPeersAllowRestart(NodeStatus{}, []NodeStatus{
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
	newFullReplica := func(edit func(*origin.Status)) NodeStatus {
		details := origin.Status{HasQuorum: true, Status: replica.Status{Phase: replica.PhaseActive, IsDiskFull: true}}
		edit(&details)
		return NodeStatus{Status: node.Status{Name: "origin-2"}, Origin: &details}
	}
	ready, full := NodeStatus{Status: node.Status{IsReady: true}}, newFullReplica(func(*origin.Status) {})
	for name, test := range map[string]struct {
		target, peer NodeStatus
		isAllowed    bool
	}{
		"two full peers":           {ready, full, true},
		"three full replicas":      {full, full, true},
		"full target":              {full, ready, true},
		"publishing needs target":  {ready, ready, false},
		"unreachable peer":         {full, NodeStatus{Error: "connection refused"}, false},
		"peer without a quorum":    {full, newFullReplica(func(s *origin.Status) { s.HasQuorum = false }), false},
		"repairing peer":           {full, newFullReplica(func(s *origin.Status) { s.Phase = replica.PhaseRepairing }), false},
		"suspended peer":           {full, newFullReplica(func(s *origin.Status) { s.Suspended = "origin-2" }), false},
		"peer that awaits files":   {full, newFullReplica(func(s *origin.Status) { s.AwaitedFileCount = 1 }), false},
		"peer that has sole files": {full, newFullReplica(func(s *origin.Status) { s.AbandonedID = 1 }), false},
	} {
		for _, peers := range [][]NodeStatus{{full, test.peer}, {test.peer, full}} {
			if err := checkPeersAllowRestart(test.target, peers); (err == nil) != test.isAllowed {
				t.Errorf("%s: got %v, expected isAllowed %t", name, err, test.isAllowed)
			}
		}
	}
}

func TestRestartRefusesToAbandonTheAddressOfHLSViewers(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.SetStatusSource(func() any { return edge.Status{KeptCount: new(3)} })
	})
	client, targets := newAdminClient(t, deployment), selectNodes(t, deployment, "edge-1")
	if viewers, _ := client.findStrandedViewers(t.Context(), targets[0]); viewers != "" {
		t.Errorf("a restart with the same file would strand %s", viewers)
	}
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].ViewerAddress = "127.0.0.1:1" })
	requireError(t, client.restartAndPause(t.Context(), targets[0], RestartOptions{}), "3 HLS players, and its file changes the viewer_address")
}
