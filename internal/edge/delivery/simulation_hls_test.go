package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	tcpPacketLength = 1500
	// tcpOverheadFactor and tcpMeasurementInterval are those of the edge's HLS handler.
	tcpOverheadFactor      = 1.04
	tcpMeasurementInterval = 50 * time.Millisecond
)

// hlsViewer downloads one segment of its granted rendition per segment interval, within the edge's budget.
type hlsViewer struct {
	tcpConnection
	session *admission.Session
	path    hls.PathEstimator
	// pacer is shared by all HLS viewers.
	pacer              *pacing.Pacer
	configuredCapacity float64
}

// addHLSViewers starts count viewers at random times of the next segment interval.
func (s *simulation) addHLSViewers(count int, class *netem.LinkClass) {
	pacer := pacing.NewPacer(s.estimator.GetCapacity())
	for range count {
		v := &hlsViewer{tcpConnection: tcpConnection{simulation: s, link: netem.NewLink(class, s.random.Uint64(), s.now)}, pacer: pacer}
		v.configuredCapacity = s.estimator.GetCapacity()
		v.session = s.shared.Ledger.Open(admission.Request{
			Viewer: admission.Viewer{Transport: admission.TransportHLS}, Floor: tcpOverheadFactor * float64(s.channel.bitrates[0]),
		})
		v.scheduleOnEdge(s.now+scaleDuration(testSegmentDuration, s.random.DrawFraction()), func() { v.requestSegment(s.now) })
		v.reportPath()
	}
}

func (v *hlsViewer) scheduleOnEdge(dueTime time.Duration, run func()) {
	v.scheduleAt(v.edgePauses.getResumeTime(max(dueTime, v.now)), run)
}

func (v *hlsViewer) requestSegment(dueTime time.Duration) {
	var wireRates []float64
	for _, bitrate := range v.channel.bitrates {
		wireRates = append(wireRates, tcpOverheadFactor*float64(bitrate))
	}
	wireRate, load := wireRates[v.shared.Ledger.Grant(v.session, wireRates)], v.shared.Ledger.GetLoad()
	v.pacer.SetCapacity(load.Capacity * load.TransportGranted[admission.TransportHLS] / load.Granted)
	v.writePackets(int(wireRate*testSegmentDuration.Seconds()/8/tcpPacketLength), dueTime+testSegmentDuration)
}

// writePackets passes each chunk through the HLS pacer, a wait for the socket, and the edge's pacer.
func (v *hlsViewer) writePackets(packetCount int, nextDueTime time.Duration) {
	chunkCount := min(packetCount, max(v.shared.Pacer.GetMaxBurstSize()/tcpPacketLength, 1))
	switch {
	case packetCount == 0:
		v.scheduleOnEdge(max(nextDueTime, v.now+v.measurement.RTT), func() { v.requestSegment(nextDueTime) })
	case v.unsentCount > chunkCount:
		v.scheduleOnEdge(v.now+time.Millisecond, func() { v.writePackets(packetCount, nextDueTime) })
	default:
		v.scheduleOnEdge(v.pacer.Charge(v.now, chunkCount*tcpPacketLength), func() {
			v.scheduleOnEdge(v.shared.Pacer.Charge(v.now, chunkCount*tcpPacketLength), func() {
				v.unsentCount += chunkCount
				v.sendPackets()
				v.writePackets(packetCount-chunkCount, nextDueTime)
			})
		})
	}
}

func (v *hlsViewer) reportPath() {
	if measurement := &v.measurement; measurement.AcknowledgedLength+measurement.RetransmittedLength > 0 {
		// As in viewerhttp.Meter, a retransmission takes its time at the configured capacity.
		chargedLength := int(float64(measurement.RetransmittedLength) * v.shared.Pacer.GetCapacity() / v.configuredCapacity)
		v.pacer.Charge(v.now, chargedLength)
		v.shared.Pacer.Charge(v.now, chargedLength)
		v.shared.Ledger.RecordPath(v.now, v.session, v.path.AddMeasurement(measurement))
		measurement.AcknowledgedLength, measurement.RetransmittedLength = 0, 0
	}
	v.scheduleOnEdge(v.now+tcpMeasurementInterval+time.Millisecond, v.reportPath)
}

// tcpConnection models a BBR sender: its window is twice the product of the best recent delivery rate and the least RTT.
type tcpConnection struct {
	*simulation
	link        netem.Link
	measurement viewerhttp.PathMeasurement
	// recentRates holds the delivery rate samples, by acknowledgedCount.
	recentRates                                              [100]float64
	unsentCount, lostCount, inFlightCount, acknowledgedCount int
}

func (c *tcpConnection) sendPackets() {
	const minWindow = 10
	window := max(minWindow, int(2*slices.Max(c.recentRates[:])*c.measurement.MinRTT.Seconds()/8/tcpPacketLength))
	for c.inFlightCount < window && c.unsentCount+c.lostCount > 0 {
		if c.lostCount > 0 {
			c.lostCount--
			c.measurement.RetransmittedLength += tcpPacketLength
		} else {
			c.unsentCount--
		}
		c.inFlightCount++
		c.sendPacket()
	}
}

func (c *tcpConnection) sendPacket() {
	sendTime, earlierCount := c.now, c.acknowledgedCount
	arrival, isDelivered := c.uplink.Enqueue(c.now, tcpPacketLength)
	if isDelivered {
		arrival, isDelivered = c.link.SendDownstream(arrival, tcpPacketLength)
	}
	if isDelivered {
		c.scheduleAt(c.viewerPauses.getResumeTime(arrival)+c.link.GetRTT()/2, func() { c.handleAcknowledgement(c.now-sendTime, earlierCount) })
		return
	}
	c.scheduleAt(c.viewerPauses.getResumeTime(c.now+max(c.measurement.RTT, c.link.GetRTT())*5/4), func() {
		c.inFlightCount--
		c.lostCount++
		c.sendPackets()
	})
}

// handleAcknowledgement takes the RTT of a packet that was sent when earlierCount packets had been acknowledged.
func (c *tcpConnection) handleAcknowledgement(rtt time.Duration, earlierCount int) {
	c.inFlightCount--
	c.acknowledgedCount++
	measurement := &c.measurement
	measurement.PacketLength = tcpPacketLength
	measurement.AcknowledgedLength += tcpPacketLength
	measurement.RTT, measurement.MinRTT = (7*cmp.Or(measurement.RTT, rtt)+rtt)/8, min(cmp.Or(measurement.MinRTT, rtt), rtt)
	measurement.DeliveryRate = 8 * tcpPacketLength * float64(c.acknowledgedCount-earlierCount) / rtt.Seconds()
	c.recentRates[c.acknowledgedCount%len(c.recentRates)] = measurement.DeliveryRate
	c.sendPackets()
}
