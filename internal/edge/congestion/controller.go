package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// windowReportCount is the number of report intervals, beyond a round trip, for which a flow may send without a report.
	windowReportCount = 4
	// initialBurstDuration replaces burstDuration until the first report, because the link may have half the prior's rate.
	initialBurstDuration = burstDuration / 2
)

// Controller paces one viewer. The rate is the lower of two estimates: the link
// rate, from the spacing of arrivals inside bursts, and a limit that follows the
// delivery rate while a queue stands or drops packets. Random loss changes neither.
// A ceiling overrides both while about half of the packets or more are lost.
type Controller struct {
	flight                 flightTracker
	link                   linkRateFilter
	baseDelay, recentDelay baseDelayFilter
	loss                   lossFilter
	lossPosition           lossPositionFilter
	delivery               deliveryRateFilter
	floor                  rateFloor
	ceiling                rateCeiling
	contention             contentionDetector
	aqm                    aqmDetector
	ecn                    ecnValidator
	limit                  rateLimit
	pacer                  pacer
}

// Prior is what an edge assumes of a link before any report.
type Prior struct {
	// Rate is typical, and SlowRate a rate that few of the links are below.
	Rate, SlowRate Rate
	Loss           float64
	// BurstLimit is the most packets that the link's queue takes at once.
	BurstLimit float64
	RTT        time.Duration
	// IsDefault says that nothing is known of the network.
	IsDefault bool
}

// NewController returns the Controller of a session that starts at now.
func NewController(now time.Duration, prior Prior) Controller {
	return Controller{
		flight: flightTracker{rtt: prior.RTT, pathRTT: prior.RTT},
		link:   newLinkRateFilter(prior.Rate),
		loss:   newLossFilter(prior.Loss),
		floor:  newRateFloor(),
		limit:  rateLimit{current: prior.Rate, dropTime: now},
		pacer:  pacer{burstLimit: prior.BurstLimit, sendTime: now, activeSince: now},
	}
}

// GetRate returns the pacing rate.
func (c *Controller) GetRate() Rate {
	return c.ceiling.limitRate(min(linkFraction*c.link.getRate(), c.limit.current))
}

// GetSustainedRate is like GetRate, but ignores a rate that is lowered only briefly to drain a queue, and excludes what a full queue drops.
func (c *Controller) GetSustainedRate() Rate {
	return c.ceiling.limitRate(min(linkFraction*c.link.getRate(), max(c.limit.current, c.limit.mean)) * c.contention.getUsefulFraction(c.GetLoss()))
}

// SetLowestRate sets the wire rate of the viewer's lowest rendition. From then on, heavy loss limits the flow to the rate that arrives.
func (c *Controller) SetLowestRate(rate Rate) { c.ceiling.minRate = catchUpFactor * rate }

// RecordLateTransfer sets the lowest ceiling if a deep queue is the cause. Such a queue makes viewers stall before it drops much.
func (c *Controller) RecordLateTransfer() {
	if ceiling := &c.ceiling; ceiling.delayStartTime != 0 && ceiling.updateTime-ceiling.delayStartTime >= deepQueueDuration {
		ceiling.rate = ceiling.minRate
	}
}

// ForgetHeavyLoss removes the ceiling, and the estimated loss beyond that of a radio link. The caller has removed their cause.
func (c *Controller) ForgetHeavyLoss() {
	c.ceiling = rateCeiling{minRate: c.ceiling.minRate}
	c.loss.lost = min(c.loss.lost, maxToleratedRandomLoss*c.loss.sent)
}

// GetLinkRate returns the rate at which the bottleneck passes a burst.
func (c *Controller) GetLinkRate() Rate { return c.link.getRate() }

// GetLoss returns the probability of random loss.
func (c *Controller) GetLoss() float64 { return c.loss.getLoss() }

// GetRTT returns the round-trip time with the standing queue.
func (c *Controller) GetRTT() time.Duration { return c.flight.pathRTT }

// GetSendTime returns the earliest time for the next burst.
func (c *Controller) GetSendTime() time.Duration { return c.pacer.sendTime }

// PostponeBurst makes the next burst wait until sendTime at least.
func (c *Controller) PostponeBurst(sendTime time.Duration) {
	c.pacer.sendTime = max(c.pacer.sendTime, sendTime)
}

// GetSendDuration returns the time that count takes at the pacing rate.
func (c *Controller) GetSendDuration(count ByteCount) time.Duration {
	return c.GetRate().GetDuration(count)
}

// GetBurstCount returns how many packets of packetSize bytes the next burst may have.
func (c *Controller) GetBurstCount(packetSize int) int {
	duration := c.aqm.getBurstDuration()
	if !c.flight.hasReport {
		duration = min(duration, initialBurstDuration)
	}
	return c.pacer.getBurstCount(c.GetRate().GetByteCount(duration), packetSize)
}

// IsQueueShallow reports whether the bottleneck drops packets at less than pacingCredit of
// traffic. Bursts must then be sent on time, because late ones would arrive together.
func (c *Controller) IsQueueShallow() bool {
	burstLimit := c.pacer.burstLimit
	return c.aqm.isActive || burstLimit < shallowBurstLimit && c.GetSendDuration(ByteCount(burstLimit)*c.flight.getByteCount(1)) < pacingCredit
}

// UsesECN reports whether the next burst is ECN-capable.
func (c *Controller) UsesECN() bool { return c.ecn.isEnabled() }

// GetEstimates returns what the session has learned, as the Prior for similar links.
func (c *Controller) GetEstimates() Prior {
	return Prior{Rate: c.GetSustainedRate(), Loss: c.GetLoss(), BurstLimit: c.pacer.burstLimit, RTT: c.GetRTT()}
}

// IsWindowFull reports whether so much is unreported that the viewer may have stopped receiving.
func (c *Controller) IsWindowFull() bool {
	window := initialWindow
	if c.flight.hasReport {
		window = c.GetRate().GetByteCount(c.GetRTT() + windowReportCount*linkmeter.ReportInterval)
	}
	return c.flight.getBytesInFlight() > window
}

// GetReportTimeout returns how long after the latest burst the report on it is overdue.
func (c *Controller) GetReportTimeout() time.Duration {
	return c.GetRTT() + c.GetSendDuration(min(c.flight.getBytesInFlight(), MaxBurstCount*wire.MaxDatagramSize)) + linkmeter.ReportInterval
}

// StartBurst accounts for count packets of packetSize bytes sent at now, and returns the record of the first.
func (c *Controller) StartBurst(now time.Duration, count, packetSize int) PacketRecord {
	c.pacer.addBurst(now, c.GetSendDuration(ByteCount(count*packetSize)), c.IsQueueShallow())
	first := c.flight.addBurst(now, count, packetSize)
	c.ecn.addBurst(first)
	return first
}

// DiscardFlight settles every packet sent so far without counting it as lost, because the viewer has left its path. It returns the number of the last one.
func (c *Controller) DiscardFlight() (lastPacket uint16) {
	flight := &c.flight
	flight.settledPacket, flight.previous.HighestPacket, flight.suspectCount = flight.last.Number, flight.last.Number, 0
	if c.ecn.state == ecnUnconfirmed { // A discarded packet confirms nothing.
		c.ecn.state = ecnRequested
	}
	return flight.last.Number
}

// IsSettled reports whether packet had arrived or was lost when the viewer
// made its latest report, which reached the edge at now.
func (c *Controller) IsSettled(now time.Duration, packet PacketRecord) bool {
	return c.flight.isSettled(now, packet, c.link.getRate())
}
