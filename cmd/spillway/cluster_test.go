package main

import (
	"os"
	"path/filepath"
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

func TestClusterKeepsConfiguredNodesThatAReloadNoLongerFinds(t *testing.T) {
	for _, otherSelectors := range [][]string{nil, {"shield-1"}} {
		deployment, w := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 2}), newWorkspace(t)
		deployment.UpdateConfig(func(c *config.Config) {
			shields := c.Regions[0].Shields
			c.Regions[0].Shields = shields[:1]
			c.Regions = append(c.Regions, config.Region{Name: "north", Shields: shields[1:]})
		})
		cluster := w.startCommand(append([]string{"cluster", "--config", deployment.ConfigPath, "north"}, otherSelectors...)...)
		hasLogged := func(text string) bool { return strings.Contains(w.readFile("cluster.log"), text) }
		testutil.WaitUntil(t, "a node runs", func() bool { return hasLogged(`"starting"`) })
		deployment.UpdateConfig(func(c *config.Config) { c.Regions[1].Name = "south" })
		testutil.RequireSuccess(t, cluster.Signal(syscall.SIGHUP))
		testutil.WaitUntil(t, "the reload has a result", func() bool { return hasLogged("running nodes are unchanged") || hasLogged(`"stopped node"`) })
		if hasLogged(`"stopped node"`) {
			t.Errorf("with the other selectors %q, the reload stopped a node that is still configured", otherSelectors)
		}
	}
}

func TestClusterStartsNodesThroughItsOwnSymbolicLink(t *testing.T) {
	executable, link := testutil.RequireValue(os.Executable()), filepath.Join(t.TempDir(), "spillway")
	testutil.RequireSuccess(t, os.Symlink(executable, link))
	for name, expected := range map[string]string{link: link, "sh": executable, "no-such-program": executable} {
		if actual := testutil.RequireValue(findExecutable(name)); actual != expected {
			t.Errorf("started as %s, the cluster runs %s, expected %s", name, actual, expected)
		}
	}
}
