// Package linkmeter measures a viewer's path. The viewer's Log records when each symbol arrived, and the
// edge's Meter compares that with what it sent. It has no I/O or clock: now is any monotonic reading.
package linkmeter

import (
	"math"
	"math/bits"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/prefetch"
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
	// entryBatchSize is the number of log entries that are decoded at a time.
	entryBatchSize = 64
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

// DiscardRuns stops awaiting the packets up to lastPacket, which is the latest one sent, because the viewer has left their path.
// A symbol that is sent again would otherwise count for its lost copy, whose age would pass for the round-trip time.
func (m *Meter) DiscardRuns(lastPacket uint16) {
	m.history.removeOldest(len(m.history.runs))
	m.history.settledPacket, m.measurement.HighestPacket = lastPacket, lastPacket
}

// PrefetchHistory loads the runs in flight into the CPU's cache.
func (m *Meter) PrefetchHistory() { prefetch.LoadSlice(m.history.runs) }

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
	var entered runTable
	var entries [entryBatchSize]wire.Arrival
	previous := wire.Arrival{Time: arrivals.StartTime}
	for log := arrivals.Log; len(log) > 0; {
		var count int
		count, log = previous.ReadEntries(log, entries[:])
		newCount -= count
		for rest := m.observeEntries(entries[:count], &entered); len(rest) > 0; rest = m.observeEntries(rest, &entered) {
			if !m.enterRun(rest[0], &entered) {
				rest = rest[1:]
			}
		}
	}
	if newCount > 0 {
		// The symbols of a lost report arrived, but their absence from a burst would pass for an overflow.
		measurement.ReceivedCount, measurement.TailDeficit = measurement.ReceivedCount+uint16(newCount), previousDeficit
		for index := range m.fits {
			m.fits[index].isPartial = true
		}
	}
}

// observeEntries applies entries up to the first that no entered run awaits, and returns those that remain.
// It runs for every symbol that an edge sends, so it makes no call and has no branch that depends on jitter.
func (m *Meter) observeEntries(entries []wire.Arrival, entered *runTable) (rest []wire.Arrival) {
	measurement := &m.measurement
	for index, arrival := range entries {
		run := entered.findRun(m.history.runs, arrival)
		if run == nil {
			return entries[index:]
		}
		offset := run.takeSymbol(arrival)
		if fit := &m.fits[run.fitIndex%fitCount]; fit.FirstPacket == run.FirstPacket {
			fit.addSymbol(arrival.Time, offset)
		}
		measurement.ReceivedCount++
		step := int(int16(run.FirstPacket + uint16(offset) - measurement.HighestPacket))
		if measurement.ReorderDistance == 0 && step > 0 && step <= offset {
			measurement.addPair(step, arrival.Time-m.highestArrival)
		}
		measurement.ReorderDistance = uint8(max(int(measurement.ReorderDistance), min(-step, math.MaxUint8)))
		// All bits of highestMask are set if the symbol raises the highest packet number.
		highestMask := int64(-step) >> 63
		measurement.HighestPacket += uint16(step) & uint16(highestMask)
		measurement.EchoTime += (run.SendTime - measurement.EchoTime) & wire.Timestamp(highestMask)
		m.highestArrival += (arrival.Time - m.highestArrival) & time.Duration(highestMask)
	}
	return nil
}

// addPair records two symbols of a burst that arrived in order, interval and step packet numbers apart.
func (m *Measurement) addPair(step int, interval time.Duration) {
	totals := &m.Adjacent
	if step > 1 {
		totals = &m.Separated
	}
	totals.addPair(step, interval)
}

// enterRun adds the run that awaits arrival to entered, and sets its fitIndex. It returns false if there is none.
func (m *Meter) enterRun(arrival wire.Arrival, entered *runTable) bool {
	run := m.history.findRun(arrival)
	if run == nil {
		return false
	}
	entered.addRun(run, int(m.history.cursor))
	// Arrival times ascend, so only the first symbol of a run can have the smallest delay.
	if delay := wire.NewTimestamp(arrival.Time) - run.SendTime; !m.measurement.HasSymbols || delay.Sub(m.measurement.MinDelay) < 0 {
		m.measurement.HasSymbols, m.measurement.MinDelay = true, delay
	}
	for run.fitIndex = 0; run.fitIndex < fitCount; run.fitIndex++ {
		if m.fits[run.fitIndex].Burst == run.Burst {
			return true
		}
	}
	m.newestFit = (m.newestFit + 1) % fitCount
	run.fitIndex = m.newestFit
	m.retireFit(&m.fits[run.fitIndex])
	m.fits[run.fitIndex] = burstFit{Burst: run.Burst, firstArrival: arrival.Time}
	return true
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
	if count := float64(bits.OnesCount64(fit.offsets)); count > 1 {
		sumX, sumXX := sumOffsets(fit.offsets)
		scale := float64(fit.PacketSize) / SpacingUnit
		m.covariance += scale * (float64(fit.sumXY) - sumX*float64(fit.sumY)/count)
		m.variance += scale * scale * (sumXX - sumX*sumX/count)
	}
	firstHalf, secondHalf := fit.offsets&(1<<(fit.PacketCount/2)-1), fit.offsets>>((fit.PacketCount+1)/2)
	fit.tailDeficit += int16(bits.OnesCount64(firstHalf) - bits.OnesCount64(secondHalf))
	fit.offsets, fit.sumY, fit.sumXY = 0, 0, 0
}

// sumOffsets returns the sum of the indexes of the set bits, and that of their squares.
func sumOffsets(offsets uint64) (sum, squareSum float64) {
	// A range of bits adds the sums of all indexes below its end, less those below its start.
	for offsets != 0 {
		start := bits.TrailingZeros64(offsets)
		end := start + bits.TrailingZeros64(^(offsets >> start))
		sum += float64((end*(end-1) - start*(start-1)) / 2)
		squareSum += float64((end*(end-1)*(2*end-1) - start*(start-1)*(2*start-1)) / 6)
		offsets &^= 1<<end - 1
	}
	return sum, squareSum
}

// burstFit is a least-squares fit of arrival time (y) to packet offset (x) within one
// burst. Its slope is the bottleneck's time per packet, which jitter does not bias.
type burstFit struct {
	Burst
	firstArrival, lastArrival time.Duration
	sumY, sumXY               time.Duration
	// offsets has a bit for the x of each point.
	offsets uint64
	// tailDeficit covers the points that have been pooled.
	tailDeficit int16
	// isPartial says that a lost report may have listed some of the burst's symbols.
	isPartial bool
}

func (f *burstFit) addSymbol(now time.Duration, offset int) {
	y := now - f.firstArrival
	f.lastArrival = now
	f.offsets |= 1 << (offset & 63)
	f.sumY += y
	f.sumXY += y * time.Duration(offset)
}
