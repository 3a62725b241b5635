package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Sample is what one report showed of the path.
type Sample struct {
	SentCount, LostCount int
	// DeliveredBytes passed the bottleneck: the bytes received, plus those lost at random after it, up to maxToleratedRandomLoss.
	DeliveredBytes, SentBytes ByteCount
	// IsCongested is set by a recent rise in delay or an overflow.
	IsCongested bool
	// IsQueued is set by a standing queue, however old.
	IsQueued   bool
	QueueDelay time.Duration
	// HasSlowed is set if the link rate fell recently, which causes a queue and an overflow by itself.
	HasSlowed bool
}

// report is the difference between two measurements. It passes through the stages, which add the last fields.
type report struct {
	now time.Duration
	// newestSendTime is when the highest reported packet was sent, and previousSendTime the same for the previous report.
	newestSendTime, previousSendTime time.Duration
	// interval is the time between the arrivals of those two packets, or 0 for the first report.
	interval                                       time.Duration
	sentCount, lostCount, markedCount, tailDeficit int
	// hasSuspects is set if the report covers packets that were sent into a queue that had overflowed.
	hasSuspects bool

	// queueDelay is the least of the report's packets, and newestDelay that of the highest one.
	queueDelay, newestDelay time.Duration
	hasOverflowed           bool
}

func (r *report) isQueued() bool { return r.queueDelay > queueThreshold }

// HandleReport updates the estimates from a measurement that arrived at now.
// The Sample is zero if the measurement covers no new symbol or is impossible.
func (c *Controller) HandleReport(now time.Duration, measurement *linkmeter.Measurement) (sample Sample) {
	flight := &c.flight
	if measurement.HighestPacket-flight.previous.HighestPacket > flight.last.Number-flight.previous.HighestPacket {
		return Sample{}
	}
	if measurement.HasSymbols {
		sample = c.runStages(now, measurement)
	} else {
		flight.addEmptyMeasurement(now, measurement)
	}
	if c.IsSettled(now, flight.last) {
		flight.settledPacket = flight.last.Number
	}
	c.ecn.addMeasurement(measurement, func(packet PacketRecord) bool { return c.IsSettled(now, packet) })
	return sample
}

func (c *Controller) runStages(now time.Duration, measurement *linkmeter.Measurement) Sample {
	observed := c.flight.addMeasurement(now, measurement)
	c.lossPosition.addMeasurement(measurement, c.flight.reorderDistance)
	passedFraction := 1.0
	if c.aqm.isConfirmed() {
		passedFraction = c.lossPosition.getPassedFraction()
	}
	c.link.addMeasurement(now, measurement, passedFraction)
	observed.queueDelay = c.baseDelay.updateDelay(now, baseDelayWindow, measurement.MinDelay)
	observed.newestDelay = observed.queueDelay + (measurement.ArrivalTime - measurement.EchoTime).Sub(measurement.MinDelay)
	c.updateLoss(&observed)
	receivedBytes := c.flight.getByteCount(observed.sentCount - observed.lostCount)
	c.updateDeliveryRate(&observed, receivedBytes/ByteCount(1-c.GetLoss()))
	c.updateLimit(&observed, c.detectSignal(&observed))
	c.ceiling.addReport(&observed, receivedBytes, c.link.getRate())
	return Sample{
		SentCount: observed.sentCount, LostCount: observed.lostCount,
		DeliveredBytes: receivedBytes / ByteCount(1-min(c.GetLoss(), maxToleratedRandomLoss)), SentBytes: c.flight.getByteCount(observed.sentCount),
		IsCongested: c.recentDelay.updateDelay(now, recentDelayWindow, measurement.MinDelay) > queueThreshold || observed.hasOverflowed,
		IsQueued:    observed.isQueued(), QueueDelay: observed.queueDelay, HasSlowed: c.link.hasSlowed(now),
	}
}

// updateLoss takes the report's losses for random or for an overflow, which shortens the bursts.
func (c *Controller) updateLoss(observed *report) {
	if observed.hasSuspects {
		// A burst adds to the deficit once it has settled, which can be one report after the overflow that its losses revealed.
		observed.tailDeficit = min(observed.tailDeficit, max(observed.lostCount, 0))
	}
	var arrivedFraction float64
	arrivedFraction, observed.hasOverflowed = c.loss.detectOverflow(observed.sentCount, observed.lostCount, observed.tailDeficit)
	switch {
	case !observed.hasOverflowed && !observed.hasSuspects:
		c.loss.addReport(observed.sentCount, observed.lostCount, observed.tailDeficit, observed.isQueued())
	case observed.hasOverflowed && c.limit.followsDrop(observed.newestSendTime):
		c.flight.suspectCount = c.flight.last.Number - c.flight.previous.HighestPacket
		// Delay beyond what jitter adds shows how many packets the flow had in the queue.
		queueDelay := observed.newestDelay - linkmeter.ReorderWindow
		if c.link.hasSlowed(observed.now) {
			// A flow that sent faster than its link built the standing queue too. Otherwise that may be another flow's.
			queueDelay = max(queueDelay, observed.queueDelay)
		}
		queueLength := c.GetRate().GetByteCount(queueDelay) / c.flight.getByteCount(1)
		c.pacer.shrinkBursts(c.GetBurstCount(int(c.flight.packetSize)), arrivedFraction, float64(queueLength))
	}
}

func (c *Controller) updateDeliveryRate(observed *report, deliveredBytes ByteCount) {
	wasActive := observed.previousSendTime >= c.pacer.activeSince-wire.TimestampUnit && observed.previousSendTime <= observed.now
	if observed.interval > 0 && wasActive {
		c.delivery.addSample(deliveredBytes, observed.interval)
	} else {
		c.delivery = deliveryRateFilter{}
	}
}

func (c *Controller) detectSignal(observed *report) signal {
	isManaged := c.aqm.addReport(observed, c.lossPosition.isBeforeBottleneck())
	c.contention.addReport(observed, c.GetRate()/c.link.getRate())
	// A queue that is short while it drops shows only as loss. That lowers the rate to the floor, and no further.
	floorShare, isQueueFull := Rate(maxFloorShare), false
	if c.aqm.isConfirmed() {
		c.floor.updateFloor(observed.sentCount, observed.lostCount, 0)
		floorShare = Rate(c.floor.share)
	} else if observed.isQueued() {
		isQueueFull = c.floor.updateFloor(observed.sentCount, observed.lostCount, c.GetLoss())
	}
	isAboveFloor := dropRateFactor*c.GetRate() > floorShare*c.link.getRate()
	hasDropped := observed.hasOverflowed || isAboveFloor && (isQueueFull || isManaged)
	switch {
	case !c.limit.followsDrop(observed.newestSendTime):
		return signalStale
	case hasDropped && c.link.hasSlowed(observed.now):
		return signalExplainedDrop
	case hasDropped:
		return signalDrop
	case observed.isQueued():
		return signalQueue
	default:
		return signalClear
	}
}

func (c *Controller) updateLimit(observed *report, detected signal) {
	if detected == signalClear {
		c.pacer.growBursts()
	}
	input := limitInput{now: observed.now, queueDelay: observed.queueDelay, pacingRate: c.GetRate(), linkRate: c.link.getRate()}
	input.deliveryRate = c.delivery.getRate(input.pacingRate)
	if observed.isQueued() || c.aqm.isConfirmed() {
		input.floor = Rate(c.floor.share) * input.linkRate
	}
	if c.contention.isContended {
		input.claim = contendedShare * input.linkRate
	}
	c.limit.applySignal(detected, &input)
}
