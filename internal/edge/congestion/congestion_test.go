package congestion

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// flow is a Controller that always has data, and its Meter behind an emulated link.
type flow struct {
	now        time.Duration
	link       netem.Link
	controller Controller
	log        linkmeter.Log
	meter      linkmeter.Meter
	inFlight   []arrivingSymbol
	reports    []arrivingReport
	// crossRate is unresponsive traffic through the same queue, in bit/s, that stops at crossQueue of delay.
	crossRate  float64
	crossQueue time.Duration
}

type arrivingSymbol struct {
	time   time.Duration
	symbol wire.Symbol
}

type arrivingReport struct {
	time     time.Duration
	arrivals wire.Arrivals
}

const (
	testRTT = 60 * time.Millisecond
	// The viewer's clock has an arbitrary offset.
	clockOffset = 1234567 * time.Millisecond
)

var testPayload = make([]byte, 1152)

func newFlow(bandwidth, loss float64, jitter time.Duration, changes ...netem.LinkChange) *flow {
	class := &netem.LinkClass{
		Bandwidth: netem.NewConstant(bandwidth), Loss: netem.NewConstant(loss), RTT: netem.NewConstant(testRTT),
		Jitter: jitter, QueueDepth: 200 * time.Millisecond, Changes: changes,
	}
	f := &flow{link: netem.NewLink(class, 1, 0), controller: NewController(0, defaultPrior)}
	f.controller.SetLowestRate(testRenditions[0])
	return f
}

func (f *flow) runUntil(endTime time.Duration) {
	for ; f.now < endTime; f.now += time.Millisecond {
		f.sendCrossTraffic()
		if f.controller.GetSendTime() <= f.now && !f.controller.IsWindowFull() {
			f.sendBurst()
		}
		for ; len(f.inFlight) > 0 && f.inFlight[0].time <= f.now; f.inFlight = f.inFlight[1:] {
			if f.log.IsFull() {
				f.sendReport()
			}
			f.log.AddSymbol(clockOffset+f.inFlight[0].time, &f.inFlight[0].symbol, false)
		}
		if f.now%linkmeter.ReportInterval == 0 {
			f.sendReport()
		}
		for ; len(f.reports) > 0 && f.reports[0].time <= f.now; f.reports = f.reports[1:] {
			measurement := f.meter.Measure(&f.reports[0].arrivals)
			f.controller.HandleReport(f.now, &measurement)
		}
	}
}

func (f *flow) sendReport() {
	arrivals := f.log.TakeArrivals(clockOffset + f.now)
	arrivals.Log = slices.Clone(arrivals.Log)
	f.reports = append(f.reports, arrivingReport{f.now + testRTT/2, arrivals})
}

func (f *flow) sendCrossTraffic() {
	if f.crossRate > 0 && f.measureQueueDelay() < f.crossQueue {
		f.link.SendDownstream(f.now, int(f.crossRate/8/1000))
	}
}

func (f *flow) measureQueueDelay() time.Duration {
	arrival, _ := f.link.SendDownstream(f.now, 0)
	return arrival - f.now - testRTT/2
}

func (f *flow) sendBurst() {
	packetSize := wire.GetSymbolWireSize(len(testPayload))
	count := f.controller.GetBurstCount(packetSize)
	first := f.controller.StartBurst(f.now, count, packetSize)
	f.meter.AddRun(linkmeter.Run{
		Burst:         linkmeter.Burst{FirstPacket: first.Number, SendTime: first.SendTime, PacketSize: uint16(packetSize), PacketCount: uint8(count)},
		FirstPosition: wire.SymbolPosition(first.Number), SymbolCount: uint8(count),
	})
	for offset := range count {
		number := first.Number + uint16(offset)
		symbol := wire.Symbol{Block: uint8(number >> 8), Index: uint8(number)}
		if arrival, isDelivered := f.link.SendDownstream(f.now, packetSize); isDelivered {
			f.inFlight = append(f.inFlight, arrivingSymbol{arrival, symbol})
		}
	}
	slices.SortStableFunc(f.inFlight, func(a, b arrivingSymbol) int { return cmp.Compare(a.time, b.time) })
}

func requireRate(t *testing.T, f *flow, low, high float64) {
	t.Helper()
	if rate := float64(f.controller.GetSustainedRate()); rate < low || rate > high {
		t.Errorf("at %v the rate is %.3g bit/s, expected %.3g to %.3g", f.now, rate, low, high)
	}
}

func TestRateAndLossAreFoundThroughLossAndReordering(t *testing.T) {
	for _, bandwidth := range []float64{1e6, 5e6, 20e6, 100e6} {
		for _, loss := range []float64{0, 0.08} {
			f := newFlow(bandwidth, loss, 10*time.Millisecond)
			// 10 s at 100 Mbit/s wraps both the packet number and the timestamp.
			f.runUntil(10 * time.Second)
			requireRate(t, f, 0.75*bandwidth, 1.15*bandwidth)
			if rate := float64(f.controller.GetRate()); rate < 0.75*bandwidth || rate > 1.3*bandwidth {
				t.Errorf("at %v bit/s the pacing rate is %.3g bit/s", bandwidth, rate)
			}
			if delay := f.measureQueueDelay(); delay > 2*burstDuration {
				t.Errorf("at %v bit/s the queue delay is %v", bandwidth, delay)
			}
			if actual := f.controller.GetLoss(); math.Abs(actual-loss) > 0.03 {
				t.Errorf("at %v bit/s the loss is %.3f, expected %v", bandwidth, actual, loss)
			}
		}
	}
}

func TestRateFollowsTheLinkBothWays(t *testing.T) {
	slow, fast := netem.NewConstant(3e6), netem.NewConstant(20e6)
	f := newFlow(20e6, 0.05, 5*time.Millisecond,
		netem.LinkChange{At: 3 * time.Second, Bandwidth: &slow}, netem.LinkChange{At: 6 * time.Second, Bandwidth: &fast})
	f.runUntil(4 * time.Second)
	requireRate(t, f, 1.5e6, 3.3e6)
	f.runUntil(8 * time.Second)
	requireRate(t, f, 16e6, 22e6)
}

func TestFlowYieldsToTrafficThatFillsTheQueue(t *testing.T) {
	f := newFlow(10e6, 0, 0)
	f.runUntil(2 * time.Second)
	f.crossRate, f.crossQueue = 10e6, 90*time.Millisecond
	f.runUntil(8 * time.Second)
	requireRate(t, f, 2.5e6, 7.5e6)
}

func TestFlowKeepsItsShareOfADeepQueue(t *testing.T) {
	f := newFlow(10e6, 0, 0)
	f.runUntil(2 * time.Second)
	f.crossRate, f.crossQueue = 10e6, 150*time.Millisecond
	f.runUntil(12 * time.Second)
	requireRate(t, f, 4e6, 5e6)
}

func TestFloorFallsOnlyUnderHeavyLoss(t *testing.T) {
	floor := newRateFloor()
	applyLoss := func(lostCount int, randomLoss float64) (isQueueFull bool) {
		for range 100 {
			isQueueFull = floor.updateFloor(100, lostCount, randomLoss)
		}
		return isQueueFull
	}
	if applyLoss(8, 0.08) || floor.share != maxFloorShare {
		t.Errorf("8%% random loss must show no full queue, and keep the share; got %+v", floor)
	}
	floor = newRateFloor()
	if applyLoss(2, 0.02) || !applyLoss(2, 0) || floor.share != maxFloorShare {
		t.Errorf("2%% loss must show a full queue only on a clean link, and keep the share; got %+v", floor)
	}
	if applyLoss(30, 0); floor.share > maxFloorShare/10 {
		t.Errorf("at 30%% loss the share is %v", floor.share)
	}
	if applyLoss(0, 0); floor.share < maxFloorShare/2 {
		t.Errorf("without loss the share returned only to %v", floor.share)
	}
}

func TestOverflowOfMostOfEachBurstIsDetected(t *testing.T) {
	filter := newLossFilter(0)
	for range 5 {
		// The queue takes the first 3 symbols of a burst of 20.
		if arrivedFraction, hasOverflowed := filter.detectOverflow(20, 17, 3); hasOverflowed {
			if math.Abs(arrivedFraction-0.15) > 1e-9 {
				t.Errorf("the arrived fraction is %v, expected 0.15", arrivedFraction)
			}
			return
		}
	}
	t.Error("5 bursts showed no overflow")
}

func TestOverflowOfAStandingQueueKeepsTheRandomLoss(t *testing.T) {
	filter := newLossFilter(0.05)
	for hasOverflowed := false; !hasOverflowed; {
		if _, hasOverflowed = filter.detectOverflow(20, 5, 4); !hasOverflowed {
			filter.addReport(20, 5, 4, true)
		}
	}
	if loss := filter.getLoss(); math.Abs(loss-0.05) > 0.01 {
		t.Errorf("the loss is %.3f, expected 0.05", loss)
	}
}

func TestOverflowAfterASlowdownDoesNotLowerTheRateAgain(t *testing.T) {
	for now, expected := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		controller := NewController(0, defaultPrior)
		controller.link.slowdownEndTime = 2 * time.Second
		observed := &report{now: now, newestSendTime: now - testRTT, hasOverflowed: true}
		controller.updateLimit(observed, controller.detectSignal(observed))
		if isLowered := controller.GetRate() < 0.99*defaultPrior.Rate; isLowered != expected {
			t.Errorf("an overflow at %v: rate lowered = %t, expected %t", now, isLowered, expected)
		}
	}
}

func TestImpossibleReportIsIgnored(t *testing.T) {
	f := newFlow(10e6, 0, 0)
	f.runUntil(time.Second)
	before := f.controller
	f.controller.HandleReport(f.now, &linkmeter.Measurement{HasSymbols: true, HighestPacket: before.flight.last.Number + 1, SpacingWeight: 1e6})
	if f.controller != before {
		t.Error("a report of a packet that was never sent changed the controller")
	}
}

func TestOneSessionCannotChangeItsNetworksPrior(t *testing.T) {
	for _, honestCount := range []wire.SessionID{0, 10, 1000} {
		var table NetworkTable
		honest := Prior{Rate: 20e6, Loss: 0.01, BurstLimit: MaxBurstCount, RTT: 30 * time.Millisecond}
		for session := range honestCount {
			table.Record(1, session, PathSummary{Prior: honest})
		}
		expected := table.GetPrior(1)
		for range 1000 {
			table.Record(1, 1<<40, PathSummary{Prior: Prior{Rate: MinRate, Loss: MaxLoss, BurstLimit: minBurstCount, RTT: 4 * time.Second}, SentCount: 64})
		}
		if actual := table.GetPrior(1); actual != expected {
			t.Errorf("beside %d sessions: expected the prior %+v, got %+v", honestCount, expected, actual)
		}
		if qualities := table.Rotate(); qualities[0].SampleCount != 1 {
			t.Errorf("expected 1 quality sample of the session, got %+v", qualities)
		}
	}
}

func TestNetworkTableLearnsAndForgets(t *testing.T) {
	var table NetworkTable
	for session := range wire.SessionID(20) {
		table.Record(1, session, PathSummary{Prior: Prior{Rate: 100e6, Loss: 0.01, RTT: 10 * time.Millisecond}, SentCount: 64, LostCount: 1})
	}
	if prior := table.GetPrior(1); math.Abs(float64(prior.Rate)-100e6) > 1e3 || math.Abs(prior.Loss-0.01) > 1e-6 {
		t.Errorf("got prior %+v, expected 100 Mbit/s and 1%% loss", prior)
	}
	expected := []NetworkQuality{{Network: 1, SampleCount: 20, RTT: 10 * time.Millisecond, Loss: 1.0 / 64}}
	if actual := table.Rotate(); !slices.Equal(actual, expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
	for range maxIdleRotations {
		table.Rotate()
	}
	if prior := table.GetPrior(1); prior != defaultPrior {
		t.Errorf("an idle network has prior %+v, expected %+v", prior, defaultPrior)
	}
	for network := range uint32(2 * maxNetworkCount) {
		table.Record(network, 1, PathSummary{Prior: defaultPrior})
	}
	if count := len(table.networks); count != maxNetworkCount {
		t.Errorf("the table has %d networks, expected %d", count, maxNetworkCount)
	}
}

func TestOnlyLastingHeavyLossSetsACeiling(t *testing.T) {
	for _, test := range []struct {
		lostCounts []int
		isLimited  bool
	}{{[]int{0, 99, 0, 0}, false}, {slices.Repeat([]int{35}, 50), false}, {[]int{0, 95, 95, 95}, true}} {
		ceiling := rateCeiling{minRate: 600e3}
		for index, lostCount := range test.lostCounts {
			observed := &report{now: time.Duration(index) * linkmeter.ReportInterval, sentCount: 100, lostCount: lostCount}
			ceiling.addReport(observed, ByteCount(100-lostCount)*1200, 100e6)
		}
		if rate := ceiling.limitRate(100e6); (rate < 100e6) != test.isLimited {
			t.Errorf("got the rate %v after the losses %v", rate, test.lostCounts)
		}
	}
}
