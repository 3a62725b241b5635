package shield_test

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/shield"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestShieldIsReadyOnlyWhileItReachesTheOrigin(t *testing.T) {
	t.Parallel()
	deployment, source := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1}), feedtest.NewSource()
	replica := deployment.Start("origin-1", relaytest.ServeSource(source))
	target := deployment.Start("shield-1", shield.Run)
	testutil.WaitUntil(t, "the shield is ready", target.IsReady)
	replica.Stop()
	testutil.WaitUntil(t, "the shield is not ready", func() bool { return !target.IsReady() })
	deployment.Start("origin-2", relaytest.ServeSource(source))
	testutil.WaitUntil(t, "the shield is ready again", target.IsReady)
}
