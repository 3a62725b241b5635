package linkmeter

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const testPacketSize = 1200

// path is both ends of a session. Packet number n carries the symbol at position n of tag 7.
type path struct {
	Log
	Meter
	sentCount int
}

func (p *path) sendBurst(now time.Duration, count int) (positions []int) {
	p.AddRun(Run{
		Burst: Burst{FirstPacket: uint16(p.sentCount + 1), SendTime: wire.NewTimestamp(now), PacketSize: testPacketSize, PacketCount: uint8(count)},
		Tag:   7, FirstPosition: wire.SymbolPosition(p.sentCount + 1), SymbolCount: uint8(count),
	})
	for range count {
		p.sentCount++
		positions = append(positions, p.sentCount)
	}
	return positions
}

func (p *path) receiveSymbols(now, spacing time.Duration, tag wire.SegmentTag, positions ...int) {
	for _, position := range positions {
		p.AddSymbol(now, &wire.Symbol{Tag: tag, Block: uint8(position >> 8), Index: uint8(position)}, false)
		now += spacing
	}
}

func (p *path) deliverReport(now time.Duration) Measurement {
	arrivals := p.TakeArrivals(now)
	return p.Measure(&arrivals)
}

func TestPairsOfSymbolsMeasureTheLink(t *testing.T) {
	var p path
	var measurement Measurement
	for _, now := range []time.Duration{0, ReportInterval} {
		p.receiveSymbols(now, time.Millisecond, 7, p.sendBurst(now, 2)...)
		measurement = p.deliverReport(now + ReportInterval/2)
	}
	if measurement.SpacingWeight == 0 || measurement.Spacing <= 0 {
		t.Errorf("one pair in each of two reports gave no spacing: %+v", measurement)
	}
}

func TestOverflowedBurstIsMeasured(t *testing.T) {
	var p path
	positions := p.sendBurst(10*time.Millisecond, 40)[:30]
	p.receiveSymbols(50*time.Millisecond, 10*wire.ArrivalUnit, 7, positions...)
	actual := p.deliverReport(100 * time.Millisecond)
	lastArrival := 50*time.Millisecond + 290*wire.ArrivalUnit
	expected := Measurement{
		HighestPacket: 30, ReceivedCount: 30, TailDeficit: 10, EchoTime: 100, ArrivalTime: wire.NewTimestamp(lastArrival),
		HoldTime: 100*time.Millisecond - lastArrival, HasSymbols: true, MinDelay: 400,
		Spacing: 10 * wire.ArrivalUnit * SpacingUnit / testPacketSize, SpacingWeight: 3236,
		Adjacent: PairTotals{Count: 29, Distance: 29, Duration: 290 * wire.ArrivalUnit},
	}
	if actual != expected {
		t.Errorf("measurement = %+v, expected %+v", actual, expected)
	}
}

func TestLostReportIsNeitherLossNorOverflow(t *testing.T) {
	var p path
	positions := slices.Concat(p.sendBurst(0, 50), p.sendBurst(time.Millisecond, 50), p.sendBurst(2*time.Millisecond, 50))
	p.receiveSymbols(0, time.Millisecond, 7, positions[:25]...)
	p.deliverReport(25 * time.Millisecond)
	p.receiveSymbols(25*time.Millisecond, time.Millisecond, 7, positions[25:110]...)
	p.TakeArrivals(110 * time.Millisecond)
	p.receiveSymbols(110*time.Millisecond, time.Millisecond, 7, positions[110:]...)
	p.TakeArrivals(150 * time.Millisecond)
	if actual := p.deliverReport(200 * time.Millisecond); actual.HighestPacket != 150 || actual.ReceivedCount != 150 || actual.TailDeficit != 0 {
		t.Errorf("measurement = %+v, expected 150 of 150 packets and no deficit", actual)
	}
}

func TestUnsentAndDuplicateSymbolsAreIgnored(t *testing.T) {
	var p path
	positions := p.sendBurst(0, 10)
	p.receiveSymbols(0, 0, 8, positions...)
	p.receiveSymbols(time.Second, 0, 7, 1, 2, 2, 11, 5000)
	if actual := p.deliverReport(time.Second); actual.HighestPacket != 2 || actual.ReceivedCount != 2 || actual.MinDelay != 10000 {
		t.Errorf("measurement = %+v, expected 2 packets after 1 s", actual)
	}
}

func TestReorderedSymbolsAreAllCountedWithABoundedHistory(t *testing.T) {
	const spacing, jitter = 60 * time.Microsecond, 10 * time.Millisecond
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		var p path
		var inFlight []wire.Arrival
		var measurement Measurement
		receivedCount := 0
		// The run is long enough to wrap the packet number.
		for now := time.Duration(0); now < 5*time.Second; {
			for _, position := range p.sendBurst(now, 8+random.IntN(48)) {
				if now += spacing; random.IntN(20) > 0 {
					inFlight = append(inFlight, wire.Arrival{Time: now + time.Duration(random.Int64N(int64(jitter))), Position: wire.SymbolPosition(position)})
				}
			}
			slices.SortFunc(inFlight, func(a, b wire.Arrival) int { return cmp.Compare(a.Time, b.Time) })
			for ; len(inFlight) > 0 && inFlight[0].Time <= now; inFlight = inFlight[1:] {
				p.receiveSymbols(inFlight[0].Time, 0, 7, int(inFlight[0].Position))
				if receivedCount++; p.IsFull() {
					measurement = p.deliverReport(inFlight[0].Time)
					if measurement.ReceivedCount != uint16(receivedCount) || len(p.history.runs) > 200 {
						t.Fatalf("seed %d: counted %d of %d symbols with %d runs", seed, measurement.ReceivedCount, uint16(receivedCount), len(p.history.runs))
					}
				}
			}
		}
		if measurement.ReorderDistance < 100 {
			t.Errorf("seed %d: ReorderDistance = %d, expected over 100", seed, measurement.ReorderDistance)
		}
	}
}

func FuzzMeasure(f *testing.F) {
	f.Add([]byte{0xf8, 0, 0, 0, 7, 0, 0, 0xff}, uint16(3), int64(5))
	f.Fuzz(func(t *testing.T, log []byte, receivedCount uint16, reportTime int64) {
		var p path
		p.sendBurst(0, 20)
		if actual := p.Measure(&wire.Arrivals{Log: log, ReceivedCount: receivedCount, ReportTime: time.Duration(reportTime)}); actual.HighestPacket > 20 {
			t.Errorf("HighestPacket = %d, but 20 were sent", actual.HighestPacket)
		}
	})
}
