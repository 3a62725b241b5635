package operations

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRestartTakesTheOnlyEdgesOfRegionsOneAtATime(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 3, EdgeCount: 1})
	stopRequests := make(chan string, 6)
	run := func(ctx context.Context, env *node.Environment) error {
		env.SetStatusSource(func() any { return loadreport.Report{ViewerCount: 10, MaxViewers: 30, Capacity: 1e9} })
		env.SetReady(true)
		<-ctx.Done()
		stopRequests <- env.Name
		return nil
	}
	client, targets, nodes := newAdminClient(t, deployment), selectNodes(t, deployment, "edge"), map[string]*nodetest.Node{}
	for _, target := range targets {
		nodes[target.Name] = deployment.Start(target.Name, run).WaitUntilReady()
	}
	result := make(chan error, 1)
	go func() {
		result <- client.RestartNodes(t.Context(), deployment.Config, targets, RestartOptions{Timeout: time.Minute, OnRestarted: func(config.Node, time.Duration) {}})
	}()
	for range nodes {
		name := <-stopRequests
		nodes[name].Stop()
		select {
		case second := <-stopRequests:
			t.Fatalf("%s was stopped while %s was down", second, name)
		case <-time.After(200 * time.Millisecond):
		}
		deployment.Start(name, run)
	}
	testutil.RequireSuccess(t, <-result)
}

func TestRestartRefusesANodeThatNoOtherCanReplace(t *testing.T) {
	for name, testCase := range map[string]struct {
		target, expectedError string
		peerReport            loadreport.Report
	}{
		"no slots":    {"edge-1", "it has 10 viewers, and the ready edges have room for 9", loadreport.Report{ViewerCount: 21, MaxViewers: 30, Capacity: 1e9}},
		"no capacity": {"edge-1", "have room for 4", loadreport.Report{MaxViewers: 30, Capacity: 9e6, FloorLoad: 5e6}},
		"last shield": {"shield-1", "it is the last ready node with the role shield", loadreport.Report{}},
	} {
		t.Run(name, func(t *testing.T) {
			deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 2, ShieldCount: 1, EdgeCount: 1})
			target := deployment.StartHandlers(testCase.target, func(env *node.Environment) {
				env.SetStatusSource(func() any { return loadreport.Report{ViewerCount: 10, FloorLoad: 10e6} })
			})
			deployment.StartHandlers("edge-2", func(env *node.Environment) { env.SetStatusSource(func() any { return testCase.peerReport }) })
			requireError(t, newAdminClient(t, deployment).RestartNodes(t.Context(), deployment.Config, selectNodes(t, deployment, testCase.target), RestartOptions{}), testCase.expectedError)
			if !target.IsReady() {
				t.Errorf("%s was stopped", testCase.target)
			}
		})
	}
}

func TestRestartCutsOffPinnedViewersOnlyIfForced(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	target := deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.SetStatusSource(func() any { return edge.Status{Report: loadreport.Report{Draining: true}, PinnedCount: 2} })
	})
	client, targets := newAdminClient(t, deployment), selectNodes(t, deployment, "edge-1")
	_, err := client.requireDrainEnded(t.Context(), targets[0])
	requireError(t, err, "still redirects 2 HLS players")
	requireError(t, client.RestartNodes(t.Context(), deployment.Config, targets, RestartOptions{}), "it has 2 HLS players")
	if !target.IsReady() {
		t.Fatal("edge-1 was stopped")
	}
	var reported string
	options := RestartOptions{Timeout: time.Millisecond, OnCutOff: func(_ config.Node, viewers string) { reported = viewers }}
	// No supervisor starts the edge again, so the restart fails after the stop.
	if err := client.RestartNodes(t.Context(), deployment.Config, targets, options); strings.Contains(err.Error(), "not stopping") || !strings.HasPrefix(reported, "2 HLS players") {
		t.Errorf("the forced restart reported %q and returned %v, expected 2 HLS players and a stop", reported, err)
	}
}

func TestRestartCountsOnlyEdgesOnWhichSteeringCanPlaceViewers(t *testing.T) {
	for name, testCase := range map[string]struct{ hasSummary, hasRemoteSteering, hasLocalSteering bool }{
		"no summary": {false, true, true}, "no remote steering": {true, false, true}, "no local steering": {false, true, false}, "all": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 2, SteeringCount: 1, EdgeCount: 1})
			startNode := func(name string, details any) {
				deployment.StartHandlers(name, func(env *node.Environment) { env.SetStatusSource(func() any { return details }) })
			}
			localStatus := placement.Status{Algorithm: config.AlgorithmBoundedRings}
			if testCase.hasSummary {
				localStatus.Regions = []placement.RegionStatus{{Name: deployment.Config.Regions[1].Name}}
			}
			if testCase.hasRemoteSteering {
				startNode("steering-2", placement.Status{})
			}
			if testCase.hasLocalSteering {
				startNode("steering-1", localStatus)
			}
			startNode("edge-1", loadreport.Report{ViewerCount: 10})
			startNode("edge-2", loadreport.Report{MaxViewers: 30, Capacity: 1e9})
			err := newAdminClient(t, deployment).RestartNodes(t.Context(), deployment.Config, selectNodes(t, deployment, "edge-1"), RestartOptions{})
			if isExpected := !testCase.hasSummary || !testCase.hasRemoteSteering; errors.Is(err, errNoTakeover) != isExpected {
				t.Errorf("got %v, expected a refusal: %v", err, isExpected)
			}
		})
	}
}

func TestRestartNeedsNeitherRoomNorForceForKeptViewers(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.SetStatusSource(func() any {
			return edge.Status{Report: loadreport.Report{ViewerCount: 2}, PinnedCount: 2, KeptCount: new(2)}
		})
	})
	// No supervisor starts the edge again, so the restart fails after the stop.
	err := newAdminClient(t, deployment).RestartNodes(t.Context(), deployment.Config, selectNodes(t, deployment, "edge-1"), RestartOptions{Timeout: time.Millisecond})
	if strings.Contains(err.Error(), "not stopping") {
		t.Error(err)
	}
}
