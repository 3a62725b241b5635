// Package linkmeter measures a viewer's path. The viewer's Log records when each symbol arrived, and the
// edge's Meter compares that with what it sent. It has no I/O or clock: now is any monotonic reading.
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

	fitCount = 4
	// maxRepeatAge is how long a Log repeats its last entries. It is below half the period of a wire.Timestamp.
	maxRepeatAge = 2 * time.Second
)

// Measurement is the account of one session's symbols up to a report. Counts are cumulative and wrap.
type Measurement struct {
	HighestPacket uint16
	ReceivedCount uint16
	// MarkedCount counts the ECN congestion marks.
	MarkedCount uint8
	// ReadsMarks says that the viewer can see them.
	ReadsMarks bool
	// TailDeficit is the number of symbols received from the first halves of bursts, less those from
	// the second halves. Random loss hits both alike; a full queue drops the second.
	TailDeficit uint16
	// EchoTime and ArrivalTime are the send and arrival times of HighestPacket,
	// on the edge's and the viewer's clock. HoldTime is the time from that arrival to the report.
	EchoTime, ArrivalTime wire.Timestamp
	HoldTime              time.Duration

	// The remaining fields cover the symbols since the previous Measurement.

	// HasSymbols is false when there were none.
	HasSymbols bool
	// MinDelay is the smallest arrival minus send time, which includes the offset between the clocks.
	MinDelay wire.Timestamp
	// ReorderDistance is the most packet numbers by which a symbol arrived late.
	ReorderDistance uint8
	// Spacing is the bottleneck's transmission time for 1,000 bytes, fitted to the arrivals inside
	// bursts. Jitter can make it negative. SpacingWeight is the fit's sum of squared offsets, in kB².
	Spacing       time.Duration
	SpacingWeight uint32
	// Adjacent sums the successive arrivals of one burst with no packet missing between them, and Separated the others.
	// They are incomplete if ReorderDistance is not 0.
	Adjacent, Separated PairTotals
}

// PairTotals sums pairs of arrivals.
type PairTotals struct {
	// Distance is the sum of the differences of their packet numbers.
	Count, Distance int32
	Duration        time.Duration
}

func (t *PairTotals) addPair(distance int, duration time.Duration) {
	t.Count, t.Distance, t.Duration = t.Count+1, t.Distance+int32(distance), t.Duration+duration
}

// Meter is the edge's view of one session's path. The zero value is ready for use.
type Meter struct {
	history        history
	measurement    Measurement
	highestArrival time.Duration
	// viewerCount is the ReceivedCount of the latest Arrivals.
	viewerCount uint16
	newestFit   uint8
	// fits is a ring of the latest bursts, whose symbols jitter can interleave.
	fits [fitCount]burstFit
	// covariance and variance pool the fits that are not yet reported.
	covariance, variance float64
}

// AddRun records symbols that the edge has sent.
func (m *Meter) AddRun(run Run) { m.history.addRun(run) }

// Measure returns the Measurement up to arrivals. Entries that name no symbol in flight have no effect.
func (m *Meter) Measure(arrivals *wire.Arrivals) Measurement {
	if newCount := int(arrivals.ReceivedCount - m.viewerCount); newCount > 0 {
		m.viewerCount, m.measurement.MarkedCount = arrivals.ReceivedCount, arrivals.MarkedCount
		m.observeLog(arrivals, newCount)
	}
	now := arrivals.ReportTime
	for index := range m.fits {
		// A short burst that is still arriving would be fitted to its early symbols only, which overstates the rate.
		if fit := &m.fits[index]; now-fit.lastArrival >= ReorderWindow {
			m.retireFit(fit)
		} else if now-fit.firstArrival >= 2*ReorderWindow {
			m.poolFit(fit)
		}
	}
	m.history.removeSettled(now, m.measurement.HighestPacket)
	measurement := m.measurement
	measurement.ReadsMarks = arrivals.ReadsMarks
	measurement.ArrivalTime, measurement.HoldTime = wire.NewTimestamp(m.highestArrival), now-m.highestArrival
	// One pair of symbols weighs less than the unit of SpacingWeight, and is kept for the next report.
	if m.variance >= 1 {
		measurement.Spacing = time.Duration(m.covariance / m.variance)
		measurement.SpacingWeight = uint32(min(m.variance, math.MaxUint32))
		m.covariance, m.variance = 0, 0
	}
	m.measurement.HasSymbols, m.measurement.ReorderDistance = false, 0
	m.measurement.Adjacent, m.measurement.Separated = PairTotals{}, PairTotals{}
	return measurement
}

// observeLog applies a log that ends newCount symbols after the previous one.
func (m *Meter) observeLog(arrivals *wire.Arrivals, newCount int) {
	if len(arrivals.Log) == 0 {
		m.viewerCount -= uint16(newCount) // They are counted with the next log, which also raises HighestPacket.
		return
	}
	measurement, previousDeficit := &m.measurement, m.measurement.TailDeficit
	m.history.searchBudget = maxSearchCount
	var run, otherRun *sentRun
	arrival := wire.Arrival{Time: arrivals.StartTime}
	// The latest arrival that raised the highest packet number is tracked without a branch, which jitter would make unpredictable.
	highestAdvance, highestTime, highestSendTime, reorderDistance := 0, m.highestArrival, measurement.EchoTime, 0
	for log := arrivals.Log; len(log) > 0; newCount-- {
		log = arrival.ReadNext(log)
		if !run.isAwaiting(arrival) {
			// Jitter interleaves the symbols of two runs.
			if run, otherRun = otherRun, run; !run.isAwaiting(arrival) {
				if run = m.enterRun(arrival); run == nil {
					continue
				}
			}
		}
		offset := run.takeSymbol(arrival)
		if fit := &m.fits[run.fitIndex%fitCount]; fit.FirstPacket == run.FirstPacket {
			fit.addSymbol(arrival.Time, offset)
		}
		measurement.ReceivedCount++
		advance := int(int16(run.FirstPacket + uint16(offset) - measurement.HighestPacket))
		if step := advance - highestAdvance; reorderDistance == 0 && step > 0 && step <= offset {
			measurement.addPair(step, arrival.Time-highestTime)
		}
		if advance > highestAdvance {
			highestTime = arrival.Time
		}
		if advance > highestAdvance {
			highestSendTime = run.SendTime
		}
		reorderDistance, highestAdvance = max(reorderDistance, highestAdvance-advance), max(highestAdvance, advance)
	}
	measurement.HighestPacket, measurement.EchoTime, m.highestArrival = measurement.HighestPacket+uint16(highestAdvance), highestSendTime, highestTime
	measurement.ReorderDistance = uint8(min(reorderDistance, math.MaxUint8))
	if newCount > 0 {
		// The symbols of a lost report arrived, but their absence from a burst would pass for an overflow.
		measurement.ReceivedCount, measurement.TailDeficit = measurement.ReceivedCount+uint16(newCount), previousDeficit
		for index := range m.fits {
			m.fits[index].isPartial = true
		}
	}
}

// addPair records two symbols of a burst that arrived in order, interval and step packet numbers apart.
func (m *Measurement) addPair(step int, interval time.Duration) {
	totals := &m.Adjacent
	if step > 1 {
		totals = &m.Separated
	}
	totals.addPair(step, interval)
}

// enterRun returns the run that awaits arrival, with its fitIndex set, or nil.
func (m *Meter) enterRun(arrival wire.Arrival) *sentRun {
	run := m.history.findRun(arrival)
	if run == nil {
		return nil
	}
	// Arrival times ascend, so only the first symbol of a run can have the smallest delay.
	if delay := wire.NewTimestamp(arrival.Time) - run.SendTime; !m.measurement.HasSymbols || delay.Sub(m.measurement.MinDelay) < 0 {
		m.measurement.HasSymbols, m.measurement.MinDelay = true, delay
	}
	for run.fitIndex = 0; run.fitIndex < fitCount; run.fitIndex++ {
		if m.fits[run.fitIndex].Burst == run.Burst {
			return run
		}
	}
	m.newestFit = (m.newestFit + 1) % fitCount
	run.fitIndex = m.newestFit
	m.retireFit(&m.fits[run.fitIndex])
	m.fits[run.fitIndex] = burstFit{Burst: run.Burst, firstArrival: arrival.Time}
	return run
}

// retireFit reports a burst as finished. One in progress must not add to
// TailDeficit, because it always lacks its second half.
func (m *Meter) retireFit(fit *burstFit) {
	m.poolFit(fit)
	if !fit.isPartial {
		m.measurement.TailDeficit += uint16(fit.tailDeficit)
	}
	fit.tailDeficit = 0
}

// poolFit moves the points of fit into the pooled fit.
func (m *Meter) poolFit(fit *burstFit) {
	if fit.count > 1 {
		count, sumX, scale := float64(fit.count), float64(fit.sumX), float64(fit.PacketSize)/SpacingUnit
		m.covariance += scale * (float64(fit.sumXY) - sumX*float64(fit.sumY)/count)
		m.variance += scale * scale * (float64(fit.sumXX) - sumX*sumX/count)
	}
	fit.count, fit.sumX, fit.sumY, fit.sumXX, fit.sumXY = 0, 0, 0, 0, 0
}

// burstFit is a least-squares fit of arrival time (y) to packet offset (x) within one
// burst. Its slope is the bottleneck's time per packet, which jitter does not bias.
type burstFit struct {
	Burst
	firstArrival, lastArrival time.Duration
	sumY, sumXY               time.Duration
	count, sumX, sumXX        int32
	tailDeficit               int16
	// isPartial says that a lost report may have listed some of the burst's symbols.
	isPartial bool
}

func (f *burstFit) addSymbol(now time.Duration, offset int) {
	x, y := int32(offset), now-f.firstArrival
	f.lastArrival = now
	f.count++
	f.sumX += x
	f.sumXX += x * x
	f.sumY += y
	f.sumXY += y * time.Duration(offset)
	// This is the sign of the distance from the burst's middle.
	f.tailDeficit += int16(min(max(int32(f.PacketCount)-1-2*x, -1), 1))
}
