package operations

import (
	"errors"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkNarrowLimitsAreRefused lowers the capacity of all edges, which have viewerCount viewers each, from 1 Gbps to 1 Mbps.
func checkNarrowLimitsAreRefused(viewerCount int) error {
	plan := newReloadPlan([]NodeStatus{buildLoadedEdge("a", viewerCount), buildLoadedEdge("b", viewerCount)})
	previews := map[string]node.ReloadPreview{}
	for _, target := range plan.listPreviewTargets([]config.Node{{Name: "a", Role: pki.RoleEdge}, {Name: "b", Role: pki.RoleEdge}}) {
		previews[target.Name] = node.ReloadPreview{Capacity: 1e6, MaxViewers: 100}
	}
	if plan.checkLimits(previews) == nil {
		return errors.New("a thousandth of the capacity is accepted for every edge")
	}
	return nil
}

func TestReloadRefusesUnusableLimitsWithoutAnAudience(t *testing.T) {
	testutil.RequireSuccess(t, checkNarrowLimitsAreRefused(30))
	testutil.ExpectFailure(t, "empty-fleet-accepts-any-limits", "is accepted for every edge", func() error { return checkNarrowLimitsAreRefused(0) })
}
