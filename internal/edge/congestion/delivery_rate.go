package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

// deliveryDecay is the weight that earlier samples keep at each report.
const deliveryDecay = 0.6

// deliveryRateFilter estimates the rate at which the flow passes the bottleneck, from reports with no idle period between them.
type deliveryRateFilter struct {
	count    ByteCount
	duration time.Duration
}

func (f *deliveryRateFilter) addSample(count ByteCount, interval time.Duration) {
	f.count, f.duration = f.count*deliveryDecay+count, time.Duration(float64(f.duration)*deliveryDecay)+interval
}

// getRate returns pacingRate while the samples are too short, and never much more.
func (f *deliveryRateFilter) getRate(pacingRate Rate) Rate {
	if f.duration < linkmeter.ReportInterval/2 {
		return pacingRate
	}
	return min(pacingRate*steadyGrowth, NewRate(f.count, f.duration))
}
