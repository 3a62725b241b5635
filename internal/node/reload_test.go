package node_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReloadDuringTheStartReachesLaterCallbacks(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	env := deployment.NewEnvironment("edge-1")
	applied := env.GetConfig()
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].MaxViewers = 7 })
	testutil.RequireSuccess(t, env.Reload())
	env.OnReload(func(reloaded *config.Config) { applied = reloaded })
	if maxViewers := applied.Regions[0].Edges[0].MaxViewers; maxViewers != 7 {
		t.Errorf("max_viewers is %d after a confirmed reload, expected 7", maxViewers)
	}
}
