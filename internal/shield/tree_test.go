package shield_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/shield"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestShieldBeyondTheRootsReadsThroughItsParent(t *testing.T) {
	t.Parallel()
	deployment, source := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: tree.RootCount + 1, ShieldCount: 1}), feedtest.NewSource()
	entry := source.AppendRandom("final", 40_000, 80_000)
	deployment.Start("origin-1", relaytest.ServeSource(source))
	for _, name := range []string{"shield-1", "shield-41"} {
		address := deployment.Start(name, shield.Run).WaitUntilReady().GetNode().Address
		client := feed.NewClient(deployment.NewClient(pki.RoleEdge), "https://"+address)
		_, err := client.FetchSegment(t.Context(), feed.NewSegmentRequest(entry, 1, feed.Live), func(feed.Progress) {})
		testutil.RequireSuccess(t, err)
	}
	if count := source.GetFetchCount(entry.Renditions[1].Digest); count != 1 {
		t.Errorf("the origin sent %d copies, expected 1", count)
	}
}
