package edge

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestForwardedSegmentsCountAgainstTheCapacity(t *testing.T) {
	t.Parallel()
	const capacity = 40e6
	source := feedtest.NewSource()
	go source.SendHeartbeats(t.Context())
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].Capacity = capacity })
	deployment.StartHandlers("shield-1", func(env *node.Environment) {
		env.Handle(feed.PathPrefix, feed.NewHandler(source, env.Metrics), pki.RoleEdge)
	})
	var running atomic.Pointer[server]
	deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		running.Store(testutil.RequireValue(newServer(env)))
		return running.Load().serveViewers(ctx)
	}).WaitUntilReady()
	entry := source.AppendRandom("final", 8e6)
	testutil.RequireValue(running.Load().relay.GetSegment(t.Context(), entry, 0, feed.Live))

	peer, startTime := feed.NewClient(deployment.NewClient(pki.RoleEdge), "https://"+deployment.Config.Regions[0].Edges[0].Address), time.Now()
	data := testutil.RequireValue(peer.FetchSegment(t.Context(), feed.NewSegmentRequest(entry, 0, feed.Live), func(feed.Progress) {}))
	if rate := 8 * float64(len(data)) / (time.Since(startTime) + 2*maxForwardLead).Seconds(); rate > capacity || len(data) == 0 {
		t.Errorf("the edge forwarded %d bytes at %.0f bit/s, expected at most its capacity of %.0f", len(data), rate, capacity)
	}
}
