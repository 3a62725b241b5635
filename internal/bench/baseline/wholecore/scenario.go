package wholecore

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

const (
	// edgeIndex is the only edge's index among the scenario's nodes.
	edgeIndex = 0
	// settleTime lets the viewers of the warm-up reach their renditions, and fill their buffers.
	settleTime     = 8 * time.Second
	measuredWindow = "measured"
)

// scenarioFormat has an edge whose capacity never limits a rendition. Its channel and link are replaced.
const scenarioFormat = `
duration: %[1]gs
regions: [{name: local, edges: [{count: 1, capacity: 100Gbps, max_viewers: 100000}]}]
channels: [{name: final, renditions: [1Mbps]}]
links: [{name: replaced, bandwidth: 1Gbps, rtt: 1ms}]
audience: [{viewers: {0s: %[2]d}}]
windows: {` + measuredWindow + `: %[3]s..%[1]gs}
`

// buildScenario gives all viewers of server the links that the source's viewers of their kind have.
func (b *benchmark) buildScenario(server contender, seed uint64) (*scenario.Scenario, error) {
	plan, err := scenario.Parse(fmt.Appendf(nil, scenarioFormat, (settleTime+b.Duration).Seconds(), b.ViewerCount, settleTime), scenario.Overrides{Seed: &seed})
	if err != nil {
		return nil, err
	}
	plan.ClientNetworkCount, plan.HLSPlatformShare, plan.HLSPlatformKinds = b.source.ClientNetworkCount, b.source.HLSPlatformShare, b.source.HLSPlatformKinds
	channel := b.source.Channels[0]
	channel.Share, channel.History = 1, 0
	channel.Renditions = slices.DeleteFunc(slices.Clone(channel.Renditions), func(bitrate units.Rate) bool { return bitrate > b.MaxBitrate })
	if len(channel.Renditions) == 0 {
		return nil, fmt.Errorf("the highest bitrate must be at least that of the lowest rendition, %s, got %s", b.source.Channels[0].Renditions[0], b.MaxBitrate)
	}
	plan.Channels, plan.Links = []scenario.Channel{channel}, nil
	var totalShare float64
	for _, link := range b.source.Links {
		if server.isNative {
			link.Share, link.HLSShare = link.Share*(1-link.HLSShare), 0
		} else {
			link.Share, link.HLSShare = link.Share*link.HLSShare, 1
		}
		link.WebTransportShare = 0
		plan.Links, totalShare = append(plan.Links, link), totalShare+link.Share
	}
	if totalShare == 0 {
		return nil, fmt.Errorf("%s has no viewers of this kind", b.ScenarioPath)
	}
	for index := range plan.Links {
		plan.Links[index].Share /= totalShare
	}
	return plan, nil
}
