package hls

import (
	"time"

	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// See journal/hls-slowed-links.md for these values.
const (
	// A queue overflows if over overflowLoss of at least overflowPacketCount packets, in overflowMeasurementCount measurements, are retransmissions.
	overflowLoss, overflowPacketCount, overflowMeasurementCount = 0.25, 30, 3
	// ceilingFactor times the delivery rate leaves room for the repair of random loss. The ceiling grows by it in each measurement that shows spare capacity.
	ceilingFactor = 1.1
	// A link that delivers passedFraction of the ceiling has spare capacity.
	passedFraction = 0.95
	// minCeilingRate, in bit/s, bounds the harm of a low delivery rate that only follows a timeout.
	minCeilingRate = 1e6
	// ceilingLifetime outlasts BBR's memory of the former rate, and the player's next connection.
	ceilingLifetime = 5 * time.Second
	// uplinkVoteDuration after a slowdown lets all viewers of a narrowed uplink show it. The lower rate is then the link's own.
	uplinkVoteDuration = 2500 * time.Millisecond
	// slowdownLifetime outlasts the player's estimate from before its link slowed.
	slowdownLifetime = 20 * time.Second
)

// rateCeiling limits the pacing rate of a viewer's connections after they have overflowed a queue. BBR ignores loss: when a link slows,
// it keeps the former rate for ten round trips, and a new connection starts far above the new one. Retransmissions are then dropped again and again.
type rateCeiling struct {
	// rate, in bit/s, applies until endTime.
	rate    float64
	endTime time.Duration
	// linkRate is the highest delivery rate since the last overflow. It limits the rendition until slowdownEndTime.
	linkRate        float64
	slowdownEndTime time.Duration
	// voteEndTime is 0 unless the uplinkVoteDuration of a slowdown has yet to be ended.
	voteEndTime time.Duration
	// The other fields cover the measurements since the last verdict.
	measurementCount, sentLength, lostLength int
	maxDeliveryRate                          float64
}

// addMeasurement takes the path's bestRate of recent seconds, in bit/s.
func (c *rateCeiling) addMeasurement(now time.Duration, measurement *viewerhttp.PathMeasurement, hasQueue bool, bestRate float64) {
	// At a low rate, delayed acknowledgements look like a queue.
	if measurement.AcknowledgedLength > 0 && measurement.RetransmittedLength == 0 && (!hasQueue || measurement.DeliveryRate > passedFraction*c.rate) {
		c.rate = ceilingFactor * c.getRate(now)
	}
	c.sentLength += measurement.AcknowledgedLength + measurement.RetransmittedLength
	c.lostLength += measurement.RetransmittedLength - measurement.SpuriousLength
	c.maxDeliveryRate, c.linkRate = max(c.maxDeliveryRate, measurement.DeliveryRate), max(c.linkRate, measurement.DeliveryRate)
	if c.measurementCount++; c.measurementCount < overflowMeasurementCount || c.sentLength < overflowPacketCount*measurement.PacketLength {
		return
	}
	if hasQueue && float64(c.lostLength) > overflowLoss*float64(c.sentLength) {
		c.rate, c.endTime = max(ceilingFactor*c.maxDeliveryRate, minCeilingRate), now+ceilingLifetime
		if c.linkRate = c.maxDeliveryRate; c.linkRate < sharedRateFraction*bestRate && now >= c.slowdownEndTime {
			c.slowdownEndTime, c.voteEndTime = now+slowdownLifetime, now+uplinkVoteDuration
		}
	}
	c.measurementCount, c.sentLength, c.lostLength, c.maxDeliveryRate = 0, 0, 0, 0
}

// getRate returns 0 if there is no limit.
func (c *rateCeiling) getRate(now time.Duration) float64 {
	if now >= c.endTime {
		return 0
	}
	return c.rate
}
