package steering

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

var isDNSSilent, hasLookupTimedOut atomic.Bool

func TestMain(m *testing.M) {
	testutil.InstallTestResolver()
	dial := net.DefaultResolver.Dial
	net.DefaultResolver.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		for isDNSSilent.Load() {
			if err := wait.Sleep(ctx, time.Millisecond); err != nil {
				hasLookupTimedOut.Store(true)
				return nil, err
			}
		}
		return dial(ctx, network, address)
	}
	m.Run()
}

func TestConfigurationAppliesWithoutWaitingForDNS(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 2})
	deployment.UpdateConfig(func(c *config.Config) {
		c.Regions[0].Edges[1].ViewerAddress = testutil.FormatDualStackName(netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()) + ":443"
	})
	isDNSSilent.Store(true)
	defer isDNSSilent.Store(false)
	s := &server{env: deployment.NewEnvironment("steering-1"), startTime: time.Now(), mediaBudget: pacing.NewPacer(1), placer: placement.NewPlacer(placement.Settings{}, 1)}
	countEdges := func() (edgeCount int) {
		s.updatePlacer(func(now time.Duration) { edgeCount = len(s.placer.GetStatus(now).Edges) })
		return edgeCount
	}
	testutil.RequireSuccess(t, s.applyConfig(s.env.GetConfig()))
	if hasLookupTimedOut.Load() || countEdges() != 1 {
		t.Fatalf("applyConfig waited for a lookup: %t; the placer has %d edges, expected the one with an IP address", hasLookupTimedOut.Load(), countEdges())
	}
	isDNSSilent.Store(false)
	testutil.WaitUntil(t, "the placer has the named edge", func() bool { return countEdges() == 2 })
}
