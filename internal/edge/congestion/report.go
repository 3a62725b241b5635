package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Sample is what one report showed of the path.
type Sample struct {
	SentCount, LostCount int
	// DeliveredBytes passed the bottleneck: the bytes received, plus those lost at random after it.
	DeliveredBytes float64
	SentBytes      float64
	// IsCongested is set by a recent rise in delay or an overflow.
	IsCongested bool
	// IsQueued is set by a standing queue, however old.
	IsQueued bool
	// HasSlowed is set if the link rate fell recently, which causes a queue and an overflow by itself.
	HasSlowed bool
}

// HandleReport updates the estimates from a measurement that arrived at now.
// The Sample is zero if the measurement covers no new symbol or is impossible.
func (c *Controller) HandleReport(now time.Duration, measurement *linkmeter.Measurement) Sample {
	sentCount := int(measurement.HighestPacket - c.previous.HighestPacket)
	if sentCount > int(c.lastPacket-c.previous.HighestPacket) {
		return Sample{}
	}
	var sample Sample
	if measurement.HasSymbols {
		sample = c.updateEstimates(now, measurement, sentCount)
		c.previous, c.hasReport = *measurement, true
		c.settledPacket = c.lastPacket - min(c.lastPacket-c.settledPacket, c.lastPacket-measurement.HighestPacket)
	} else {
		c.previous.HoldTime = measurement.HoldTime
	}
	if c.IsSettled(now, PacketRecord{Number: c.lastPacket, SendTime: c.lastTimestamp}) {
		c.settledPacket = c.lastPacket
	}
	return sample
}

func (c *Controller) updateEstimates(now time.Duration, measurement *linkmeter.Measurement, sentCount int) Sample {
	echoAge := wire.NewTimestamp(now).Sub(measurement.EchoTime)
	if rtt := echoAge - measurement.HoldTime; rtt >= 0 && measurement.HoldTime >= 0 {
		burstDelay := (measurement.ArrivalTime - measurement.EchoTime).Sub(measurement.MinDelay)
		c.rtt, c.pathRTT = rtt, rtt-min(max(burstDelay, 0), rtt)
	}
	c.reorderDistance = max(float32(measurement.ReorderDistance), 0.95*c.reorderDistance)
	if c.link.updateRate(measurement) {
		c.slowdownEndTime = now + recentDelayWindow
	}

	// Reordered symbols of the previous interval can raise the count above sentCount, but not without limit.
	receivedCount := min(int(measurement.ReceivedCount-c.previous.ReceivedCount), sentCount+MaxBurstCount)
	lostCount, tailDeficit := sentCount-receivedCount, int(int16(measurement.TailDeficit-c.previous.TailDeficit))
	queueDelay := c.baseDelay.updateDelay(now, baseDelayWindow, measurement.MinDelay)
	arrivedFraction, hasOverflowed := c.loss.detectOverflow(sentCount, lostCount, tailDeficit)
	if !hasOverflowed && c.suspectCount == 0 {
		c.loss.addReport(sentCount, lostCount, tailDeficit, queueDelay > queueThreshold)
	}
	c.suspectCount -= min(c.suspectCount, uint16(sentCount))
	if hasOverflowed && c.followsOverflow(now-echoAge) {
		c.suspectCount = c.lastPacket - measurement.HighestPacket
		c.burstLimit = max(min(overflowBurstFactor, arrivedFraction)*float64(c.GetBurstCount(int(c.packetSize))), minBurstCount)
	}
	isQueueFull := queueDelay > queueThreshold && c.floor.updateFloor(sentCount, lostCount, c.GetLoss())
	deliveredBytes := float64(receivedCount) * float64(c.packetSize) / (1 - c.GetLoss())

	previousEchoTime := now - wire.NewTimestamp(now).Sub(c.previous.EchoTime)
	if interval := measurement.ArrivalTime.Sub(c.previous.ArrivalTime); c.hasReport && interval > 0 &&
		previousEchoTime >= c.activeSince-wire.TimestampUnit && previousEchoTime <= now {
		c.deliveredBits = c.deliveredBits*deliveryDecay + 8*deliveredBytes
		c.deliveryTime = c.deliveryTime*deliveryDecay + interval.Seconds()
	} else {
		c.deliveredBits, c.deliveryTime = 0, 0
	}

	c.updateLimit(now, now-echoAge, queueDelay, hasOverflowed, isQueueFull)
	return Sample{
		SentCount: sentCount, LostCount: lostCount,
		DeliveredBytes: deliveredBytes, SentBytes: float64(sentCount) * float64(c.packetSize),
		IsCongested: c.recentDelay.updateDelay(now, recentDelayWindow, measurement.MinDelay) > queueThreshold || hasOverflowed,
		IsQueued:    queueDelay > queueThreshold, HasSlowed: now < c.slowdownEndTime,
	}
}

// followsOverflow reports whether a burst sent at sendTime reflects the answer to the latest overflow.
func (c *Controller) followsOverflow(sendTime time.Duration) bool {
	return sendTime >= c.overflowTime-wire.TimestampUnit
}

// updateLimit applies one report, whose newest symbol was sent at echoTime.
func (c *Controller) updateLimit(now, echoTime, queueDelay time.Duration, hasOverflowed, isQueueFull bool) {
	delivered, previousLimit := c.GetRate(), c.limit
	if c.deliveryTime >= linkmeter.ReportInterval.Seconds()/2 {
		delivered = min(delivered*steadyGrowth, c.deliveredBits/c.deliveryTime)
	}
	// A queue that is full while it is short shows only as loss. That lowers the rate to the floor's share, and no further.
	isQueueFull = isQueueFull && overflowRateFactor*c.GetRate() > maxFloorShare*c.link.getRate()
	switch {
	case !c.followsOverflow(echoTime):
	case (hasOverflowed || isQueueFull) && now < c.slowdownEndTime:
		// The lower link rate already answers this overflow.
		c.overflowTime = now
	case hasOverflowed || isQueueFull:
		c.limit, c.overflowTime, c.hasCongested = max(min(delivered, overflowRateFactor*c.GetRate()), c.GetRate()/2), now, true
		c.overflowRate = c.limit
	case queueDelay > queueThreshold:
		correction := (queueTarget - delivered*queueDelay.Seconds()) / convergenceTime.Seconds()
		correction = min(max(correction, -maxDecrease*delivered), maxIncrease*delivered)
		ceiling := max(linkFraction-queueDelay.Seconds()/convergenceTime.Seconds(), congestedLinkFraction) * c.link.getRate()
		c.limit, c.hasCongested = min(delivered+correction, ceiling), true
	case c.hasCongested:
		if c.limit < overflowMargin*c.overflowRate {
			c.limit *= cautiousGrowth
		} else {
			c.limit *= steadyGrowth
		}
		c.burstLimit = min(c.burstLimit+burstGrowth, MaxBurstCount)
	default:
		c.limit *= startupGrowth
	}
	if queueDelay > queueThreshold {
		c.limit = max(c.limit, min(float64(c.floor.share)*c.link.getRate(), steadyGrowth*previousLimit))
	}
	c.limit = max(min(c.limit, maxLimitFactor*c.link.getRate()), MinRate)
	c.meanLimit += (c.limit - c.meanLimit) * meanLimitWeight
}
