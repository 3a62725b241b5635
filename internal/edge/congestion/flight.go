package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// initialWindow may be sent before the first report.
	initialWindow ByteCount = 256 << 10
	// reorderDecay is the part of the reorder distance that remains after each report.
	reorderDecay = 0.95
	// maxFlightTime settles a packet before its age, which is a difference of wire.Timestamp values, wraps.
	maxFlightTime = 3 * time.Second
)

// PacketRecord identifies a sent packet.
type PacketRecord struct {
	Number   uint16
	SendTime wire.Timestamp
}

// flightTracker numbers the packets, and knows which are still in flight and how long a round trip takes.
type flightTracker struct {
	// rtt is the latest sample, with queueing. pathRTT excludes the queue that a burst builds for itself.
	rtt, pathRTT time.Duration
	// firstSendTime is that of the first burst.
	firstSendTime time.Duration
	previous      linkmeter.Measurement
	// reorderDistance is a decaying maximum, in packets.
	reorderDistance float32
	packetSize      int32
	last            PacketRecord
	// settledPacket is the highest packet number that is no longer in flight.
	settledPacket uint16
	// suspectCount is the number of unreported packets that were sent before the latest response to an overflow.
	suspectCount uint16
	// hasReport is set by a measurement with symbols, and hasEmptyReport by one without.
	hasReport, hasEmptyReport bool
}

func (t *flightTracker) getByteCount(packetCount int) ByteCount {
	return ByteCount(packetCount) * ByteCount(t.packetSize)
}

func (t *flightTracker) getBytesInFlight() ByteCount {
	return t.getByteCount(int(t.last.Number - t.settledPacket))
}

// addBurst returns the record of the first packet. Each burst gets a different SendTime.
func (t *flightTracker) addBurst(now time.Duration, count, packetSize int) PacketRecord {
	first := PacketRecord{Number: t.last.Number + 1, SendTime: wire.NewTimestamp(now)}
	if t.packetSize == 0 {
		t.firstSendTime = now
	}
	if first.SendTime == t.last.SendTime {
		first.SendTime++
	}
	t.last, t.packetSize = PacketRecord{t.last.Number + uint16(count), first.SendTime}, int32(packetSize)
	return first
}

// addMeasurement returns the counts since the previous measurement. lostCount is negative when reordered packets have arrived.
func (t *flightTracker) addMeasurement(now time.Duration, measurement *linkmeter.Measurement) (result report) {
	echoAge := wire.NewTimestamp(now).Sub(measurement.EchoTime)
	if rtt := echoAge - measurement.HoldTime; rtt >= 0 && measurement.HoldTime >= 0 {
		burstDelay := (measurement.ArrivalTime - measurement.EchoTime).Sub(measurement.MinDelay)
		t.rtt, t.pathRTT = rtt, rtt-min(max(burstDelay, 0), rtt)
	}
	t.reorderDistance = max(float32(measurement.ReorderDistance), reorderDecay*t.reorderDistance)

	result.now, result.newestSendTime = now, now-echoAge
	result.previousSendTime = now - wire.NewTimestamp(now).Sub(t.previous.EchoTime)
	result.sentCount = int(measurement.HighestPacket - t.previous.HighestPacket)
	// Reordered packets of the previous interval can raise the count above sentCount, but not without limit.
	result.lostCount = max(result.sentCount-int(measurement.ReceivedCount-t.previous.ReceivedCount), -MaxBurstCount)
	result.markedCount = int(measurement.MarkedCount - t.previous.MarkedCount)
	result.tailDeficit = int(int16(measurement.TailDeficit - t.previous.TailDeficit))
	result.hasSuspects = t.suspectCount > 0
	if t.hasReport {
		result.interval = measurement.ArrivalTime.Sub(t.previous.ArrivalTime)
	}

	t.suspectCount -= min(t.suspectCount, uint16(result.sentCount))
	t.previous, t.hasReport = *measurement, true
	t.settledPacket = t.last.Number - min(t.last.Number-t.settledPacket, t.last.Number-measurement.HighestPacket)
	return result
}

// addEmptyMeasurement takes a measurement without symbols. The first one answers the announcement that
// preceded the first burst. Both have waited in the same queue, so that burst is not overdue yet.
func (t *flightTracker) addEmptyMeasurement(now time.Duration, measurement *linkmeter.Measurement) {
	if !t.hasReport && !t.hasEmptyReport && t.packetSize > 0 {
		t.rtt = max(t.rtt, now-t.firstSendTime)
	}
	t.previous.HoldTime, t.hasEmptyReport = measurement.HoldTime, true
}

// isSettled reports whether packet had arrived or was lost when the viewer made its latest report, which reached the edge at now.
func (t *flightTracker) isSettled(now time.Duration, packet PacketRecord, linkRate Rate) bool {
	spacing := linkRate.GetDuration(t.getByteCount(1))
	margin := max(linkmeter.ReorderWindow, time.Duration(t.reorderDistance)*spacing)
	ahead := time.Duration(int16(packet.Number-t.previous.HighestPacket)) * spacing
	if t.hasReport && ahead <= 0 {
		return t.previous.HoldTime-ahead >= margin
	}
	// The age is unsigned because the packet is never from the future.
	age := time.Duration(wire.NewTimestamp(now)+1-packet.SendTime) * wire.TimestampUnit
	return age >= min(t.rtt+ahead+margin, maxFlightTime)
}
