package main

import (
	"strings"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestClusterStopsItsLastNodeAfterItsRemoval(t *testing.T) {
	deployment, w := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 2}), newWorkspace(t)
	cluster := w.startCommand("cluster", "--config", deployment.ConfigPath, "shield-2")
	testutil.WaitUntil(t, "the node runs", func() bool { return strings.Contains(w.readFile("cluster.log"), `"starting"`) })
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Shields = c.Regions[0].Shields[:1] })
	testutil.RequireSuccess(t, cluster.Signal(syscall.SIGHUP))
	testutil.WaitUntil(t, "the node has stopped", func() bool { return strings.Contains(w.readFile("cluster.log"), `"stopped node"`) })
}
