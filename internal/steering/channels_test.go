package steering_test

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/steering"
)

func TestStatusListsEveryChannel(t *testing.T) {
	t.Parallel()
	const channelCount = 100
	source := feedtest.NewSource()
	for index := range channelCount {
		source.AppendRandom(fmt.Sprint("channel-", index), 4e3)
	}
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.Start("shield-1", relaytest.ServeSource(source))
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	waitForStatus(t, deployment, target, "every channel", func(status *steering.Status) bool { return len(status.Audience.Channels) == channelCount })
}
