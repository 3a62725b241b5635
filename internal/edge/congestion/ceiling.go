package congestion

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

// See journal/bug-shared-link-stalls.md for these values.
const (
	// collapseLoss is well above MaxLoss, and above what a competitor causes while a claim lasts.
	collapseLoss = 0.45
	// The loss is averaged over ceilingLossMemory packets. A report counts as at most
	// maxReportWeight, so the one report that ends an outage does not reach collapseLoss.
	ceilingLossMemory, maxReportWeight = 40, 18
	// A report that follows its predecessor by more than maxSampleInterval begins a transfer.
	maxSampleInterval = 500 * time.Millisecond
	// The ceiling grows by ceilingGrowth per second, plus ceilingAcceleration for each second since the loss exceeded crowdedLoss.
	ceilingGrowth, ceilingAcceleration, crowdedLoss = 0.05, 0.04, 0.15
	// A queue is deep once it has exceeded deepQueueDelay for deepQueueDuration. The delay from a viewer's pause ends at once.
	deepQueueDelay, deepQueueDuration = 500 * time.Millisecond, 500 * time.Millisecond
	// catchUpFactor times the lowest rendition's rate is the lowest ceiling.
	catchUpFactor = 1.5
)

// rateCeiling keeps a flow from sending several times what arrives. A queue that many flows keep full
// passes for the path's delay and drops whole bursts, so every other stage takes the link for free and lossy.
type rateCeiling struct {
	// rate is 0 while there is no ceiling. None is set while minRate is 0.
	rate, minRate Rate
	loss          float64
	received      deliveryRateFilter
	// lossTime is when the loss last exceeded crowdedLoss.
	updateTime, lossTime time.Duration
	// delayStartTime is since when the reports have shown over deepQueueDelay, or 0.
	delayStartTime time.Duration
}

func (c *rateCeiling) addReport(observed *report, receivedBytes ByteCount, linkRate Rate) {
	if observed.sentCount == 0 {
		return
	}
	if observed.queueDelay <= deepQueueDelay {
		c.delayStartTime = 0
	} else if c.delayStartTime == 0 {
		c.delayStartTime = observed.now
	}
	weight, reportLoss := float64(min(observed.sentCount, maxReportWeight)), max(float64(observed.lostCount)/float64(observed.sentCount), -1)
	if c.loss += (reportLoss - c.loss) * weight / (weight + ceilingLossMemory); c.loss > crowdedLoss || c.delayStartTime != 0 {
		c.lossTime = observed.now
	}
	interval := observed.interval
	if interval <= 0 || interval > maxSampleInterval {
		interval = linkmeter.ReportInterval
	}
	c.received.addSample(receivedBytes, interval)
	received, isCollapsing := c.received.getRate(linkRate), min(c.loss, reportLoss) > collapseLoss
	switch {
	case c.rate == 0:
		// A link that has only slowed is left to the estimate of its rate.
		if isCollapsing && c.minRate > 0 && received < starvedShare*linkRate {
			c.rate = received
		}
	case isCollapsing:
		c.rate = min(c.rate, received)
	default:
		growth := ceilingGrowth + ceilingAcceleration*(observed.now-c.lossTime).Seconds()
		c.rate = max(c.rate, c.minRate) * Rate(math.Exp(growth*(observed.now-c.updateTime).Seconds()))
	}
	if c.updateTime = observed.now; c.rate > maxFloorShare*linkRate {
		c.rate = 0
	}
}

func (c *rateCeiling) limitRate(rate Rate) Rate {
	if c.rate == 0 {
		return rate
	}
	return min(rate, max(c.rate, c.minRate, MinRate))
}
