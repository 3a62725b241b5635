// Package linkmeter turns the arrival times of symbols into the measurements that a viewer reports
// to its edge. It has no I/O or clock: now is any monotonic reading.
package linkmeter

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MaxRate bounds every viewer's rate, in bit/s. It is over twice the largest
	// rendition that the segment size limit allows at 2 s.
	MaxRate = 160e6
	// ReportInterval is the time between reports while symbols arrive. It keeps
	// feedback near one datagram per burst or fewer.
	ReportInterval = 60 * time.Millisecond
	// ReorderWindow is how long a symbol may trail a later one before it counts as lost.
	ReorderWindow = 12 * time.Millisecond
	// SpacingUnit is the number of bytes to which Measurement.Spacing refers.
	SpacingUnit = 1000
)

// Meter summarizes the symbols that a viewer receives from one edge session.
// The zero value is ready for use.
type Meter struct {
	measurement    wire.Measurement
	highestArrival time.Duration
	reportTime     time.Duration
	// bursts is a ring of the latest bursts, whose symbols jitter can interleave.
	bursts      [4]burstFit
	newestBurst int
	// covariance and variance pool the fits that are not yet reported.
	covariance, variance float64
}

// burstFit is a least-squares fit of arrival time to byte offset within one
// burst. Its slope is the bottleneck's time per byte, which jitter does not bias.
type burstFit struct {
	sendTime      wire.Timestamp
	originPacket  uint16
	tailDeficit   int16
	isOpen        bool
	originArrival time.Duration
	lastArrival   time.Duration
	count         float64
	sumX, sumY    float64
	sumXX, sumXY  float64
}

// Observe records a symbol that arrived at now, including one that the viewer no longer needs.
func (m *Meter) Observe(now time.Duration, symbol *wire.Symbol) {
	measurement := &m.measurement
	arrivalTime := wire.NewTimestamp(now)
	delay := arrivalTime - symbol.SendTime
	if !measurement.HasSymbols {
		measurement.HasSymbols, measurement.MinDelay = true, delay
		m.reportTime = now + ReportInterval
	} else if delay.Sub(measurement.MinDelay) < 0 {
		measurement.MinDelay = delay
	}
	measurement.ReceivedCount++
	if advance := int16(symbol.PacketNumber - measurement.HighestPacket); advance > 0 {
		measurement.HighestPacket, measurement.EchoTime, measurement.ArrivalTime = symbol.PacketNumber, symbol.SendTime, arrivalTime
		m.highestArrival = now
		if symbol.Flags&wire.SymbolFlush != 0 {
			m.reportTime = now + ReorderWindow + time.Millisecond
		}
	} else {
		measurement.ReorderDistance = max(measurement.ReorderDistance, uint8(min(-int(advance), math.MaxUint8)))
	}
	m.findBurst(now, symbol).addSymbol(now, symbol)
}

// GetReportTime returns when the next Feedback is due, and false if no symbol is unreported.
func (m *Meter) GetReportTime() (time.Duration, bool) { return m.reportTime, m.measurement.HasSymbols }

// TakeMeasurement returns the Measurement for a Feedback, and starts a new interval.
func (m *Meter) TakeMeasurement(now time.Duration) wire.Measurement {
	for index := range m.bursts {
		// A short burst that is still arriving would be fitted to its early symbols only, which overstates the rate.
		if burst := &m.bursts[index]; now-burst.lastArrival >= ReorderWindow {
			m.retireBurst(burst)
		} else if now-burst.originArrival >= 2*ReorderWindow {
			m.poolFit(burst)
		}
	}
	measurement := m.measurement
	measurement.HoldTime = now - m.highestArrival
	// One pair of symbols weighs less than the unit of SpacingWeight, and is kept for the next report.
	if m.variance >= 1 {
		measurement.Spacing = time.Duration(m.covariance / m.variance)
		measurement.SpacingWeight = uint32(min(m.variance, math.MaxUint32))
		m.covariance, m.variance = 0, 0
	}
	m.measurement.HasSymbols, m.measurement.ReorderDistance = false, 0
	return measurement
}

// findBurst returns the fit of symbol's burst, and retires the oldest fit if the burst is new.
func (m *Meter) findBurst(now time.Duration, symbol *wire.Symbol) *burstFit {
	for age := range len(m.bursts) {
		if burst := &m.bursts[(m.newestBurst+len(m.bursts)-age)%len(m.bursts)]; burst.isOpen && burst.sendTime == symbol.SendTime {
			return burst
		}
	}
	m.newestBurst = (m.newestBurst + 1) % len(m.bursts)
	burst := &m.bursts[m.newestBurst]
	m.retireBurst(burst)
	*burst = burstFit{isOpen: true, sendTime: symbol.SendTime, originPacket: symbol.PacketNumber, originArrival: now}
	return burst
}

// retireBurst reports a burst as finished. One in progress must not add to
// TailDeficit, because it always lacks its trailing half.
func (m *Meter) retireBurst(burst *burstFit) {
	m.poolFit(burst)
	m.measurement.TailDeficit += uint16(burst.tailDeficit)
	burst.tailDeficit = 0
}

// poolFit moves the points of burst into the pooled fit.
func (m *Meter) poolFit(burst *burstFit) {
	if burst.count > 1 {
		m.covariance += burst.sumXY - burst.sumX*burst.sumY/burst.count
		m.variance += burst.sumXX - burst.sumX*burst.sumX/burst.count
	}
	burst.count, burst.sumX, burst.sumY, burst.sumXX, burst.sumXY = 0, 0, 0, 0, 0
}

func (b *burstFit) addSymbol(now time.Duration, symbol *wire.Symbol) {
	offset := int(int16(symbol.PacketNumber-b.originPacket)) * wire.GetSymbolWireSize(len(symbol.Payload))
	x, y := float64(offset)*(1.0/SpacingUnit), float64(now-b.originArrival)
	b.lastArrival = now
	b.count++
	b.sumX += x
	b.sumY += y
	b.sumXX += x * x
	b.sumXY += x * y
	if symbol.Flags&wire.SymbolLeading != 0 {
		b.tailDeficit++
	} else if symbol.Flags&wire.SymbolTrailing != 0 {
		b.tailDeficit--
	}
}
