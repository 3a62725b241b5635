// Package congestion estimates a viewer's link from its reports, and sets the rate at which an edge
// sends to it. It has no I/O or clock: now is any monotonic reading.
package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MaxBurstCount is the most symbols that fit one GSO message beside an announcement.
	MaxBurstCount = 55
	minBurstCount = 2
	// shallowBurstLimit is a burst limit that one chance overflow does not reach.
	shallowBurstLimit = 30
	// burstDuration is the queue that one burst may build at the bottleneck. Longer bursts cost less CPU.
	burstDuration = 40 * time.Millisecond
	// burstGrowth is added to the burst limit at each report without overflow.
	burstGrowth = 0.1
	// pacingCredit is how much timer lateness a flow may make up, and shallowPacingCredit the same for a shallow queue.
	pacingCredit, shallowPacingCredit = 10 * time.Millisecond, 2 * time.Millisecond

	// linkFraction of the measured link rate leaves the queue empty between bursts.
	linkFraction = 0.97
	// queueThreshold is the standing delay that counts as congestion. It exceeds what jitter adds to a minimum.
	queueThreshold = 18 * time.Millisecond
	// queueTarget is the bits that a flow keeps in a congested queue. Flows with equal
	// targets share equally.
	queueTarget = 8 * 40e3
	// convergenceTime is the time in which a flow corrects its share of the queue. It must exceed the feedback delay.
	convergenceTime = 300 * time.Millisecond
	// One report corrects the delivery rate by at most these fractions.
	maxDecrease, maxIncrease = 0.4, 0.1
	// A standing queue also lowers the rate below the link's, down to congestedLinkFraction. On a slow
	// link, where queueTarget would fill the queue, that drains the queue or leaves room for other flows.
	congestedLinkFraction = 0.72
	// An overflow multiplies the burst size and the rate by at most these factors.
	overflowBurstFactor, overflowRateFactor = 0.6, 0.9
	// maxLimitFactor keeps the limit near the link rate, so that it soon binds if that estimate jumps.
	maxLimitFactor = 1.5
	// The limit grows by these factors per report: before the first congestion, and after it.
	startupGrowth, steadyGrowth = 2, 1.06
	// cautiousGrowth applies until the limit is overflowMargin times the rate of the last overflow,
	// because a policer's bucket hides the excess for many reports.
	cautiousGrowth, overflowMargin = 1.008, 1.15
	// meanLimitWeight averages the limit over about a second of reports.
	meanLimitWeight = 0.06
	// deliveryDecay is the weight that earlier delivery samples keep at each report.
	deliveryDecay = 0.6

	// initialWindow is the bytes that may be sent before the first report, and the smallest window after it.
	initialWindow = 256 << 10
)

// Controller paces one viewer. The rate is the lower of two estimates: the link
// rate, from the spacing of arrivals inside bursts, and a limit that follows the
// delivery rate while a queue stands or overflows. Random loss changes neither.
type Controller struct {
	link                   linkRateFilter
	loss                   lossFilter
	baseDelay, recentDelay baseDelayFilter
	floor                  rateFloor

	limit, meanLimit, burstLimit, overflowRate float64
	// deliveredBits and deliveryTime are decaying sums over reports with no idle period between them.
	deliveredBits, deliveryTime float64
	// rtt is the latest sample, with queueing. pathRTT excludes the queue that a burst builds for itself.
	rtt, pathRTT time.Duration
	sendTime     time.Duration
	// activeSince is when the flow last resumed after being idle.
	activeSince time.Duration
	// overflowTime is when the latest overflow was answered.
	overflowTime time.Duration
	// slowdownEndTime is until when a fall of the link rate explains delay and loss.
	slowdownEndTime time.Duration
	// reorderDistance is a decaying maximum, in packets.
	reorderDistance float32
	packetSize      int32
	lastPacket      uint16
	// settledPacket is the highest packet number that is no longer in flight.
	settledPacket uint16
	// suspectCount is the number of unreported packets that were sent before the latest overflow was answered.
	suspectCount  uint16
	lastTimestamp wire.Timestamp
	previous      linkmeter.Measurement

	hasReport, hasCongested bool
}

// Prior is what an edge assumes of a link before any report.
type Prior struct {
	// Rate is typical, and SlowRate a rate that few of the links are below.
	Rate, SlowRate float64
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
		link:         linkRateFilter{spacing: convertSpacing(prior.Rate / linkFraction), weight: priorSpacingWeight},
		loss:         newLossFilter(prior.Loss),
		floor:        newRateFloor(),
		limit:        prior.Rate,
		burstLimit:   prior.BurstLimit,
		rtt:          prior.RTT,
		pathRTT:      prior.RTT,
		sendTime:     now,
		activeSince:  now,
		overflowTime: now,
	}
}

// GetRate returns the pacing rate in bit/s.
func (c *Controller) GetRate() float64 { return min(linkFraction*c.link.getRate(), c.limit) }

// GetSustainedRate is like GetRate, but ignores a limit that is lowered only briefly to drain a queue.
func (c *Controller) GetSustainedRate() float64 {
	return min(linkFraction*c.link.getRate(), max(c.limit, c.meanLimit))
}

// GetLinkRate returns the rate in bit/s at which the bottleneck passes a burst.
func (c *Controller) GetLinkRate() float64 { return c.link.getRate() }

// GetLoss returns the probability of random loss.
func (c *Controller) GetLoss() float64 { return c.loss.getLoss() }

// GetRTT returns the round-trip time with the standing queue.
func (c *Controller) GetRTT() time.Duration { return c.pathRTT }

// GetSendTime returns the earliest time for the next burst.
func (c *Controller) GetSendTime() time.Duration { return c.sendTime }

// GetSendDuration returns the time that byteCount bytes take at the pacing rate.
func (c *Controller) GetSendDuration(byteCount float64) time.Duration {
	return time.Duration(8 * byteCount / c.GetRate() * float64(time.Second))
}

// GetBurstCount returns how many packets of packetSize bytes the next burst may have.
func (c *Controller) GetBurstCount(packetSize int) int {
	count := c.GetRate() / 8 * burstDuration.Seconds() / float64(packetSize)
	return max(int(min(count, c.burstLimit)), minBurstCount)
}

// IsQueueShallow reports whether the bottleneck overflows with less than pacingCredit of
// traffic. Bursts must then be sent on time, because late ones would arrive together.
func (c *Controller) IsQueueShallow() bool {
	return c.burstLimit < shallowBurstLimit && c.GetSendDuration(c.burstLimit*float64(c.packetSize)) < pacingCredit
}

// GetEstimates returns what the session has learned, as the Prior for similar links.
func (c *Controller) GetEstimates() Prior {
	return Prior{Rate: c.GetSustainedRate(), Loss: c.GetLoss(), BurstLimit: c.burstLimit, RTT: c.pathRTT}
}

// IsWindowFull reports whether so much is unreported that the viewer may have stopped receiving.
func (c *Controller) IsWindowFull() bool {
	window := float64(initialWindow)
	if c.hasReport {
		window = c.GetRate() / 8 * (c.pathRTT + 4*linkmeter.ReportInterval).Seconds()
	}
	return c.getBytesInFlight() > window
}

// GetReportTimeout returns how long after the latest burst the report on it is overdue.
func (c *Controller) GetReportTimeout() time.Duration {
	return c.pathRTT + c.GetSendDuration(min(c.getBytesInFlight(), MaxBurstCount*wire.MaxDatagramSize)) + linkmeter.ReportInterval
}

func (c *Controller) getBytesInFlight() float64 {
	return float64(c.lastPacket-c.settledPacket) * float64(c.packetSize)
}

// PacketRecord identifies a sent packet.
type PacketRecord struct {
	Number   uint16
	SendTime wire.Timestamp
}

// StartBurst accounts for count packets of packetSize bytes sent at now, and returns the record of the first.
func (c *Controller) StartBurst(now time.Duration, count, packetSize int) PacketRecord {
	if now > c.sendTime+linkmeter.ReorderWindow {
		c.activeSince = now
	}
	credit := pacingCredit
	if c.IsQueueShallow() {
		credit = shallowPacingCredit
	}
	c.sendTime = max(c.sendTime, now-credit) + c.GetSendDuration(float64(count*packetSize))
	timestamp := wire.NewTimestamp(now)
	if timestamp == c.lastTimestamp {
		timestamp++
	}
	first := PacketRecord{Number: c.lastPacket + 1, SendTime: timestamp}
	c.lastPacket, c.lastTimestamp, c.packetSize = c.lastPacket+uint16(count), timestamp, int32(packetSize)
	return first
}

// IsSuspect reports whether packet is unreported, and was sent into a queue that has overflowed.
func (c *Controller) IsSuspect(packet PacketRecord) bool {
	return packet.Number-c.previous.HighestPacket-1 < c.suspectCount
}

// IsSettled reports whether packet had arrived or was lost when the viewer
// made its latest report, which reached the edge at now.
func (c *Controller) IsSettled(now time.Duration, packet PacketRecord) bool {
	spacing := time.Duration(8 * float64(c.packetSize) / c.link.getRate() * float64(time.Second))
	margin := max(linkmeter.ReorderWindow, time.Duration(c.reorderDistance)*spacing)
	ahead := time.Duration(int16(packet.Number-c.previous.HighestPacket)) * spacing
	if c.hasReport && ahead <= 0 {
		return c.previous.HoldTime-ahead >= margin
	}
	// The age is unsigned because the packet is never from the future.
	age := time.Duration(wire.NewTimestamp(now)+1-packet.SendTime) * wire.TimestampUnit
	return age >= c.rtt+ahead+margin
}
