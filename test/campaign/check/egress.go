package check

import (
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	// egressWindow is one segment of the campaign.
	egressWindow = 2 * time.Second
	// busyUtilization is the share of the capacity from which a window counts as a case.
	busyUtilization = 0.7
)

// egressUsage is the share of its capacity that an edge used in a period of at least egressWindow.
type egressUsage struct {
	record.Interval
	utilization float64
}

func (c *checker) listEgressUsage(edge string) (windows []egressUsage) {
	samples, first := c.run.EgressSamples[edge], 0
	for _, last := range samples {
		for ; last.Start-samples[first].End >= egressWindow; first++ {
			// The counters were read within their intervals, so the bytes were sent within period.
			period := record.Interval{Start: samples[first].Start, End: last.End}
			rate := 8 * float64(last.ByteCount-samples[first].ByteCount) / (period.End - period.Start).Seconds()
			windows = append(windows, egressUsage{period, rate / c.run.MaxCapacity})
		}
	}
	return windows
}

// checkEgress requires that an edge's link carries at most MaxCapacity in every egressWindow.
func (c *checker) checkEgress() {
	for edge := range c.run.EgressSamples {
		for _, window := range c.listEgressUsage(edge) {
			if window.utilization >= busyUtilization {
				c.CaseCounts[Egress]++
			}
			if window.utilization > 1 {
				c.addViolation(Egress, window.End, "%s sent %.3f times its capacity since %.2fs", edge, window.utilization, window.Start.Seconds())
			}
		}
	}
}
