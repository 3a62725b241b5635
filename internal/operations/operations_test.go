package operations

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func newAdminClient(t *testing.T, deployment *nodetest.Deployment) *Client {
	t.Helper()
	return &Client{httpClient: deployment.NewClient(pki.RoleAdmin)}
}

func selectNodes(t *testing.T, deployment *nodetest.Deployment, selectors ...string) []config.Node {
	t.Helper()
	nodes, err := deployment.Config.SelectNodes(selectors)
	if err != nil {
		t.Fatal(err)
	}
	return nodes
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("expected an error with %q, got %v", expected, err)
	}
}

func TestStatusTableShowsReadyAndUnreachableNodes(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 2})
	deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.SetStatusSource(func() any { return loadreport.Report{ViewerCount: 7, MaxViewers: 10, Egress: 56e6, Capacity: 1e9} })
	})
	statuses := newAdminClient(t, deployment).CollectStatuses(t.Context(), selectNodes(t, deployment, "edge"))
	requireError(t, RequireAllReady(statuses), "1 of 2 nodes are not ready, first edge-2")
	var table strings.Builder
	if err := WriteStatusTable(&table, statuses, statuses[0].StartTime.Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"edge-1 edge region-1 ready", "1m0s viewers 7/10, egress 56.0Mbps/1.0Gbps", "edge-2 edge region-1 unreachable"} {
		if !strings.Contains(strings.Join(strings.Fields(table.String()), " "), expected) {
			t.Errorf("expected %q in\n%s", expected, table.String())
		}
	}
}

func TestDrainReturnsOnlyWhenTheEdgeIsEmpty(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	var viewerCount atomic.Int64
	deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.Handle("POST "+edge.DrainPath, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.FormValue("deadline") == "1m30s" {
				viewerCount.Store(3)
			}
		}), pki.RoleAdmin)
		env.SetStatusSource(func() any { return loadreport.Report{Draining: true, ViewerCount: int(viewerCount.Add(-1))} })
	})
	err := newAdminClient(t, deployment).Drain(t.Context(), selectNodes(t, deployment, "edge"), 90*time.Second)
	if err != nil || viewerCount.Load() != 0 {
		t.Errorf("Drain returned %v with a viewer count of %d", err, viewerCount.Load())
	}
}

func TestRestartKeepsAnOriginRunningWhileAPeerIsDown(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{})
	first := deployment.StartHandlers("origin-1", func(*node.Environment) {})
	deployment.StartHandlers("origin-2", func(*node.Environment) {})
	err := newAdminClient(t, deployment).RestartNodes(t.Context(), deployment.Config, selectNodes(t, deployment), RestartOptions{})
	requireError(t, err, "not stopping origin-1, because it needs both other replicas to rejoin: 1 of 2 nodes are not ready, first origin-3")
	if !first.IsReady() {
		t.Error("origin-1 was stopped")
	}
}

func TestRestartEndsAtTheFirstNodeThatDoesNotReturn(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 2})
	deployment.StartHandlers("shield-1", func(*node.Environment) {})
	second := deployment.StartHandlers("shield-2", func(*node.Environment) {})
	err := newAdminClient(t, deployment).RestartNodes(t.Context(), deployment.Config, selectNodes(t, deployment, "shield"), RestartOptions{})
	requireError(t, err, "shield-1: timed out")
	if !second.IsReady() {
		t.Error("shield-2 was stopped while shield-1 was down")
	}
}

func TestRestartTakesTheNodesOfARegionInOrder(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 2})
	stopRequests := make(chan string, 4)
	run := func(ctx context.Context, env *node.Environment) error {
		env.SetReady(true)
		<-ctx.Done()
		stopRequests <- env.Name
		return nil
	}
	nodes := map[string]*nodetest.Node{"shield-1": deployment.Start("shield-1", run), "shield-2": deployment.Start("shield-2", run)}
	var restartedNames []string
	options := RestartOptions{Timeout: time.Minute, OnRestarted: func(target config.Node, _ time.Duration) {
		restartedNames = append(restartedNames, target.Name)
	}}
	client, targets, result := newAdminClient(t, deployment), selectNodes(t, deployment, "shield"), make(chan error, 1)
	go func() { result <- client.RestartNodes(t.Context(), deployment.Config, targets, options) }()
	for range nodes {
		name := <-stopRequests
		nodes[name].Stop()
		if len(stopRequests) > 0 {
			t.Errorf("a second node was stopped while %s was down", name)
		}
		deployment.Start(name, run)
	}
	if err := <-result; err != nil || !slices.Equal(restartedNames, []string{"shield-1", "shield-2"}) {
		t.Errorf("restarted %v with error %v", restartedNames, err)
	}
}

func TestReloadWaitsForANodeThatRefusesConnections(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	deployment.StartHandlers("edge-1", func(*node.Environment) {})
	network := &refusingNetwork{listener: testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))}
	defer network.listener.Close()
	client := &Client{httpClient: testutil.RequireValue(node.NewClient(deployment.Config, pki.RoleAdmin, network))}
	defer client.httpClient.CloseIdleConnections()
	testutil.RequireSuccess(t, client.ReloadAtOnce(t.Context(), selectNodes(t, deployment, "edge")))
	if count := network.dialCount.Load(); count < 3 {
		t.Errorf("the reload made %d connections, expected two refused ones and another", count)
	}
}

// refusingNetwork leads the first two connections to listener, which closes them before their handshake.
type refusingNetwork struct {
	node.SystemNetwork
	listener  net.Listener
	dialCount atomic.Int64
}

func (n *refusingNetwork) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if n.dialCount.Add(1) <= 2 {
		address = n.listener.Addr().String()
		go func() { testutil.RequireValue(n.listener.Accept()).Close() }()
	}
	return n.SystemNetwork.DialContext(ctx, network, address)
}

func TestShieldAvoidsAReplicaOnlyForAnother(t *testing.T) {
	replicas := []string{"origin-1", "origin-2", "origin-3"}
	for expected, report := range map[string]relay.Report{
		"fetches 0, avoids origin-1": {SuspectUpstreams: replicas[:1]},
		"fetches 0":                  {SuspectUpstreams: replicas},
		"fetches 0, timeline is stale, reaches no replica": {SuspectUpstreams: replicas, IsStale: true},
	} {
		if actual := summarizeShield(&report); actual != expected {
			t.Errorf("got %q, expected %q", actual, expected)
		}
	}
}
