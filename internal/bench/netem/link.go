package netem

import "time"

// minQueuePacketCount is the size of the shallowest queue.
const minQueuePacketCount = 2

// minOutageDuration is the shortest burst of loss during which a link counts as carrying nothing.
const minOutageDuration = time.Second

// LinkClass describes a population of access links.
type LinkClass struct {
	// Bandwidth is the downstream rate.
	Bandwidth Range[float64]
	// UpstreamBandwidth is the zero range if the upstream rate is unlimited.
	UpstreamBandwidth Range[float64]
	RTT               Range[time.Duration]
	// Jitter is the largest additional delay of a packet, in each direction.
	Jitter time.Duration
	// Loss is the independent drop probability of a packet, in each direction.
	Loss Range[float64]
	// BurstTimeFraction is the fraction of time in which the link drops every packet.
	BurstTimeFraction float64
	MeanBurstDuration time.Duration
	// QueueDepth is the size of the drop-tail queue in each direction, as time at the current bandwidth.
	QueueDepth time.Duration
	// MeanBandwidthChangeInterval is 0 if a link keeps its bandwidth.
	MeanBandwidthChangeInterval time.Duration
	// Changes is in ascending order of At.
	Changes []LinkChange
}

// LinkChange replaces a class's ranges at one time. A nil range is unchanged.
type LinkChange struct {
	At        time.Duration
	Bandwidth *Range[float64]
	Loss      *Range[float64]
}

// Link is one viewer's access link. It is not safe for concurrent use.
type Link struct {
	// Shared lists further queues that each packet passes first.
	Shared []*SharedLink

	class *LinkClass
	// Parameters, bursts and packets draw from separate generators, so the
	// traffic on a link does not change the conditions that it meets.
	parameterRandom, packetRandom Random
	bursts                        burstProcess

	rtt            time.Duration
	bandwidth      float64
	loss           float64
	bandwidthRange *Range[float64]

	appliedChangeCount  int
	nextBandwidthChange time.Duration
	nextUpdate          time.Duration
	busyUntil           time.Duration

	upstreamBandwidth float64
	upstreamBusyUntil time.Duration
	// lowestGoodput covers the time since the previous TakeLowestGoodput.
	lowestGoodput float64
}

// NewLink draws a link of class that exists from time now.
func NewLink(class *LinkClass, seed uint64, now time.Duration) Link {
	link := Link{
		class:               class,
		parameterRandom:     NewRandom(seed, 0),
		packetRandom:        NewRandom(seed, 1),
		bursts:              newBurstProcess(class, NewRandom(seed, 2), now),
		bandwidthRange:      &class.Bandwidth,
		nextBandwidthChange: never,
		nextUpdate:          now,
		busyUntil:           now,
		upstreamBusyUntil:   now,
	}
	link.rtt = class.RTT.Draw(&link.parameterRandom)
	link.bandwidth = class.Bandwidth.Draw(&link.parameterRandom)
	link.loss = class.Loss.Draw(&link.parameterRandom)
	link.scheduleBandwidthChange(now)
	link.upstreamBandwidth = class.UpstreamBandwidth.Draw(new(NewRandom(seed, 3)))
	link.Advance(now)
	link.lowestGoodput = link.GetGoodput()
	return link
}

// GetRTT returns the round-trip time without jitter and queueing.
func (l *Link) GetRTT() time.Duration { return l.rtt }

// GetJitter returns the largest additional delay in one direction.
func (l *Link) GetJitter() time.Duration { return l.class.Jitter }

// GetBandwidth returns the downstream rate as of the latest packet or Advance.
func (l *Link) GetBandwidth() float64 { return l.bandwidth }

// GetLoss returns the independent drop probability as of the latest packet or Advance.
func (l *Link) GetLoss() float64 { return l.loss }

// GetGoodput returns bandwidth x (1 - loss) as of the latest packet or Advance.
func (l *Link) GetGoodput() float64 { return l.bandwidth * (1 - l.loss) }

// TakeLowestGoodput returns the lowest goodput since its previous call, which is 0 after a burst of minOutageDuration.
func (l *Link) TakeLowestGoodput(now time.Duration) float64 {
	l.Advance(now)
	lowest := l.lowestGoodput
	if l.bursts.takeLongestDuration(l.class, now) >= minOutageDuration {
		lowest = 0
	}
	l.lowestGoodput = l.GetGoodput()
	return lowest
}

// SendDownstream passes a packet from a server through the queue, the loss and
// the delay. It returns the arrival time at the viewer, or false for a drop.
// Jitter can make a packet arrive before one that was sent earlier.
func (l *Link) SendDownstream(now time.Duration, length int) (arrival time.Duration, delivered bool) {
	if now, delivered = l.passSharedLinks(now); !delivered {
		return 0, false
	}
	l.Advance(now)
	return l.enqueuePacket(now, length, l.bandwidth, &l.busyUntil)
}

// SendUpstream is SendUpstreamPacket for a packet whose transmission time is negligible.
func (l *Link) SendUpstream(now time.Duration) (arrival time.Duration, delivered bool) {
	return l.SendUpstreamPacket(now, 0)
}

// SendUpstreamPacket is SendDownstream for a packet from the viewer to a server.
func (l *Link) SendUpstreamPacket(now time.Duration, length int) (arrival time.Duration, delivered bool) {
	if now, delivered = l.passSharedLinks(now); !delivered {
		return 0, false
	}
	l.Advance(now)
	if l.upstreamBandwidth == 0 {
		return l.propagatePacket(now, now)
	}
	return l.enqueuePacket(now, length, l.upstreamBandwidth, &l.upstreamBusyUntil)
}

func (l *Link) enqueuePacket(now time.Duration, length int, bandwidth float64, busyUntil *time.Duration) (time.Duration, bool) {
	departure := max(now, *busyUntil) + getTransmissionTime(length, bandwidth)
	if departure-now > l.class.QueueDepth &&
		departure-now > getTransmissionTime(minQueuePacketCount*MaxPacketLength, bandwidth) {
		return 0, false
	}
	*busyUntil = departure
	return l.propagatePacket(now, departure)
}

func (l *Link) propagatePacket(now, departure time.Duration) (time.Duration, bool) {
	if l.bursts.isActive(l.class, now, departure) {
		return 0, false
	}
	// One draw supplies 32 bits for the loss and 32 for the jitter.
	bits := l.packetRandom.Uint64()
	if float64(uint32(bits))*0x1p-32 < l.loss {
		return 0, false
	}
	jitter := time.Duration(float64(bits>>32) * 0x1p-32 * float64(l.class.Jitter))
	return departure + l.rtt/2 + jitter, true
}

// Advance applies every change of bandwidth and loss that is due at now.
func (l *Link) Advance(now time.Duration) {
	if now >= l.nextUpdate {
		l.applyDueChanges(now)
	}
}

func (l *Link) applyDueChanges(now time.Duration) {
	for {
		nextClassChange := never
		if l.appliedChangeCount < len(l.class.Changes) {
			nextClassChange = l.class.Changes[l.appliedChangeCount].At
		}
		l.nextUpdate = min(nextClassChange, l.nextBandwidthChange)
		switch {
		case l.nextUpdate > now:
			return
		case l.nextUpdate == nextClassChange:
			l.applyClassChange(&l.class.Changes[l.appliedChangeCount])
			l.appliedChangeCount++
		default:
			l.bandwidth = l.bandwidthRange.Draw(&l.parameterRandom)
			l.scheduleBandwidthChange(l.nextUpdate)
		}
		l.lowestGoodput = min(l.lowestGoodput, l.GetGoodput())
	}
}

func (l *Link) applyClassChange(change *LinkChange) {
	if change.Bandwidth != nil {
		l.bandwidthRange = change.Bandwidth
		l.bandwidth = change.Bandwidth.Draw(&l.parameterRandom)
	}
	if change.Loss != nil {
		l.loss = change.Loss.Draw(&l.parameterRandom)
	}
}

func (l *Link) scheduleBandwidthChange(now time.Duration) {
	if mean := l.class.MeanBandwidthChangeInterval; mean > 0 {
		l.nextBandwidthChange = now + l.parameterRandom.DrawInterval(mean)
	}
}

func getTransmissionTime(length int, rate float64) time.Duration {
	return time.Duration(float64(length)*8*float64(time.Second)/rate + 0.5)
}
