package netem

import (
	"testing"
	"time"
)

func TestSharedLinkLimitsBothDirectionsToAFactorOfTheEarlierRate(t *testing.T) {
	link := NewLink(&LinkClass{Bandwidth: Range[float64]{Min: 1e9, Max: 1e9}, QueueDepth: time.Second}, 1, 0)
	link.Shared = []*SharedLink{{Start: 10 * time.Second, End: 20 * time.Second, RateFactor: 0.25}}
	var deliveredCounts [3]int
	for now := time.Duration(0); now < 30*time.Second; now += time.Millisecond {
		for _, sendPacket := range []func(time.Duration, int) (time.Duration, bool){link.SendDownstream, link.SendUpstreamPacket} {
			if _, isDelivered := sendPacket(now, 100); isDelivered {
				deliveredCounts[now/(10*time.Second)]++
			}
		}
	}
	if deliveredCounts[0] != 20000 || deliveredCounts[1] < 5000 || deliveredCounts[1] > 5050 || deliveredCounts[2] != 20000 {
		t.Errorf("delivered %v packets before, during and after the limit, expected 20,000, 5,000 and 20,000", deliveredCounts)
	}
}
