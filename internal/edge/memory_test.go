package edge

import (
	"context"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSegmentsAndTheirEncodingsShareReplaySize(t *testing.T) {
	t.Parallel()
	const replaySize = 32 * units.MiB
	source, servers := feedtest.NewSource(), make(chan *server, 1)
	var segments []*delivery.Segment
	for range 12 {
		segments = append(segments, delivery.NewSegment(source.AppendRandom("final", 8e6), 0, 0, nil))
	}
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(c *config.Config) { c.Edge.Cache.ReplaySize, c.Edge.Cache.ReplayLifetime = replaySize, time.Hour })
	deployment.Start("shield-1", relaytest.ServeSource(source)).WaitUntilReady()
	deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		s := testutil.RequireValue(newServer(env))
		servers <- s
		return s.serveViewers(ctx)
	})
	s := <-servers
	for _, segment := range segments {
		testutil.WaitUntil(t, "the segment is encoded", func() bool {
			encoding, _ := s.catalog.loadEncoding(segment, 0, "", relay.Replay)
			return encoding != nil
		})
	}
	if size := s.relay.GetReport().ReplayCache.Size + s.catalog.replayEncodings.GetStatistics().Size; size > int64(replaySize) || size < int64(replaySize)/2 {
		t.Errorf("the caches hold %d bytes, expected from half to all of replay_size %d", size, replaySize)
	}
}
