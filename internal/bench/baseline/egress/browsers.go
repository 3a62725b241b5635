package egress

import (
	"context"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

// browserRampTime spreads the handshakes, and browserSettleTime lets the last browser reach the highest rendition.
const browserRampTime, browserSettleTime = 4 * time.Second, 10 * time.Second

// browserScenarioFormat has lossy links that carry the highest rendition, and an edge whose capacity never limits it.
const browserScenarioFormat = `
duration: %[1]gs
regions: [{name: local, edges: [{count: 1, capacity: %[2]d00Mbps, max_viewers: %[2]d0}]}]
channels: [{name: final, renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps], segment_size_factor: 80%%..120%%}]
links: [{name: lossy, share: 100%%, webtransport_share: 100%%, bandwidth: 12Mbps..20Mbps, rtt: 60ms, loss: 5%%}]
audience: [{viewers: {0s: 1, %[3]s: %[2]d}}]
windows: {` + measuredWindow + `: %[4]s..%[1]gs}
`

// measureBrowsers plays over WebTransport from one core.
func (b *benchmark) measureBrowsers(ctx context.Context) (testbed.Figures, error) {
	text := fmt.Appendf(nil, browserScenarioFormat, (browserSettleTime + b.Duration).Seconds(), b.BrowserCount, browserRampTime, browserSettleTime)
	plan, err := scenario.Parse(text, scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	return b.measureAudience(ctx, &edgeRun{plan: plan, coreCount: 1})
}
