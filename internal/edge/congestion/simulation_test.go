package congestion

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	simulationStep      = 500 * time.Microsecond
	testSegmentDuration = 2 * time.Second
	tcpPacketSize       = 1500
	// These are the parameters of CUBIC's Reno-friendly region (RFC 9438).
	renoIncrease, renoDecrease = 0.53, 0.7
)

// testRenditions are wire rates.
var testRenditions = []Rate{0.42e6, 1.05e6, 2.62e6, 5.22e6, 8.35e6}

// bottleneck is one link that viewers and a TCP model share.
type bottleneck struct {
	now               time.Duration
	events            testutil.EventQueue
	link              netem.Link
	discipline        netem.Discipline
	usesECN, dropsECN bool
	senders           []func()
	// offered and dropped count bytes.
	offered, dropped int
}

func (b *bottleneck) sendPacket(size int, isECNCapable bool, handleArrival func(isMarked bool)) (isDelivered bool) {
	b.offered += size
	if isECNCapable && b.dropsECN {
		return false
	}
	isMarked := b.discipline != nil && b.discipline.ShouldSignal(b.now, b.link.GetQueueDelay(b.now))
	if !isMarked || b.usesECN && isECNCapable {
		if arrival, isDelivered := b.link.SendDownstream(b.now, size); isDelivered {
			b.events.Schedule(arrival, func() { handleArrival(isMarked) })
			return true
		}
	}
	b.dropped += size
	return false
}

func (b *bottleneck) returnToSender(handle func()) {
	b.events.Schedule(b.now+b.link.GetRTT()/2, handle)
}

func (b *bottleneck) runFor(duration time.Duration) {
	for endTime := b.now + duration; b.now < endTime; {
		stepEnd := b.now + simulationStep
		for b.events.HasDueEvent(stepEnd) {
			event := b.events.PopEarliest()
			b.now = event.DueTime
			event.Run()
		}
		b.now = stepEnd
		for _, send := range b.senders {
			send()
		}
	}
}

// testViewer gets a segment every testSegmentDuration, in the highest rendition that its Controller allows.
type testViewer struct {
	*bottleneck
	controller Controller
	log        linkmeter.Log
	meter      linkmeter.Meter
	rendition  int
	// missingCount is the packets of the current segment that have not passed the link.
	missingCount                int
	nextSegmentTime, reportTime time.Duration
	receivedBytes               int
	burstCount                  int
}

func (b *bottleneck) addViewer() *testViewer {
	v := &testViewer{bottleneck: b, controller: NewController(b.now, defaultPrior), nextSegmentTime: b.now.Truncate(testSegmentDuration)}
	v.controller.SetLowestRate(testRenditions[0])
	b.senders = append(b.senders, v.step)
	return v
}

func (v *testViewer) step() {
	packetSize := wire.GetSymbolWireSize(len(testPayload))
	if v.missingCount <= 0 && v.now >= v.nextSegmentTime {
		v.chooseRendition()
		v.missingCount = int(testRenditions[v.rendition].GetByteCount(testSegmentDuration)) / packetSize
		v.nextSegmentTime = max(v.nextSegmentTime+testSegmentDuration, v.now-testSegmentDuration)
	}
	isWindowOpen := !v.controller.IsWindowFull() || v.now > v.controller.GetSendTime()+v.controller.GetReportTimeout()
	if v.missingCount > 0 && v.now >= v.controller.GetSendTime() && isWindowOpen {
		v.sendBurst(min(v.controller.GetBurstCount(packetSize), v.missingCount), packetSize)
	}
	// A viewer that gets no symbols still reports, when the edge reminds it.
	if dueTime, isPending := v.log.GetReportTime(); isPending && (v.now >= dueTime || v.log.IsFull()) || v.now >= v.reportTime+time.Second {
		v.reportTime = v.now
		arrivals := v.log.TakeArrivals(v.now)
		arrivals.ReadsMarks = true
		arrivals.Log = slices.Clone(arrivals.Log)
		v.returnToSender(func() {
			measurement := v.meter.Measure(&arrivals)
			v.controller.HandleReport(v.now, &measurement)
		})
	}
}

func (v *testViewer) chooseRendition() {
	usable, previous := v.controller.GetSustainedRate()*Rate(1-v.controller.GetLoss()), v.rendition
	v.rendition = 0
	for index, rate := range testRenditions {
		if rate <= 0.88*usable || index <= previous && rate <= 0.95*usable {
			v.rendition = index
		}
	}
}

func (v *testViewer) sendBurst(count, packetSize int) {
	v.burstCount++
	first := v.controller.StartBurst(v.now, count, packetSize)
	v.meter.AddRun(linkmeter.Run{
		Burst:         linkmeter.Burst{FirstPacket: first.Number, SendTime: first.SendTime, PacketSize: uint16(packetSize), PacketCount: uint8(count)},
		FirstPosition: wire.SymbolPosition(first.Number), SymbolCount: uint8(count),
	})
	for offset := range uint16(count) {
		number := first.Number + offset
		if v.sendPacket(packetSize, v.controller.UsesECN(), func(isMarked bool) {
			v.receivedBytes += packetSize
			v.log.AddSymbol(v.now, &wire.Symbol{Block: uint8(number >> 8), Index: uint8(number)}, false)
			if isMarked {
				v.log.AddMark()
			}
		}) {
			v.missingCount--
		}
	}
}

// tcpFlow is an endless download. It models either CUBIC in the region where it follows Reno, or the steady state of BBR version 1.
type tcpFlow struct {
	*bottleneck
	isBBR                  bool
	window                 float64
	inFlightCount          int
	recoveryTime, sendTime time.Duration
	receivedBytes          int
	acknowledgedCount      int
	// roundRates holds the highest delivery rate of each of the last rounds, in packets per second.
	roundRates   [10]float64
	round        int
	roundEndTime time.Duration
}

func (b *bottleneck) addTCPFlow(isBBR bool) *tcpFlow {
	f := &tcpFlow{bottleneck: b, isBBR: isBBR, window: 10, roundRates: [10]float64{b.link.GetBandwidth() / 8 / tcpPacketSize}}
	b.senders = append(b.senders, f.step)
	return f
}

func (f *tcpFlow) step() {
	rtt, interval := f.link.GetRTT(), time.Duration(0)
	if f.isBBR {
		rate := math.Max(slices.Max(f.roundRates[:]), 10)
		gains := [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}
		f.window, interval = min(f.window, 2*rate*rtt.Seconds()+4), time.Duration(float64(time.Second)/rate/gains[int(f.now/rtt)%len(gains)])
		if f.now%(10*time.Second) < 300*time.Millisecond {
			// BBR drains the queue to measure the round trip, and keeps its rate estimate meanwhile.
			f.window, f.roundEndTime = 4, f.now+2*rtt
		}
	}
	for float64(f.inFlightCount) < f.window && f.sendTime <= f.now {
		f.inFlightCount, f.sendTime = f.inFlightCount+1, max(f.sendTime, f.now-simulationStep)+interval
		sendTime, earlierCount := f.now, f.acknowledgedCount
		if !f.sendPacket(tcpPacketSize, !f.isBBR, func(isMarked bool) {
			f.receivedBytes += tcpPacketSize
			f.returnToSender(func() { f.handleAcknowledgement(sendTime, earlierCount, isMarked) })
		}) {
			f.events.Schedule(f.now+rtt+f.link.GetQueueDelay(f.now), func() {
				f.inFlightCount--
				f.reduceWindow(sendTime)
			})
		}
	}
}

func (f *tcpFlow) handleAcknowledgement(sendTime time.Duration, earlierCount int, isMarked bool) {
	f.inFlightCount, f.acknowledgedCount = f.inFlightCount-1, f.acknowledgedCount+1
	switch {
	case f.isBBR && sendTime >= f.recoveryTime:
		f.window++
	case f.isBBR:
	case isMarked:
		f.reduceWindow(sendTime)
	default:
		f.window += renoIncrease / f.window
	}
	if sendTime >= f.roundEndTime {
		f.round, f.roundEndTime = (f.round+1)%len(f.roundRates), f.now
		f.roundRates[f.round] = 0
	}
	f.roundRates[f.round] = max(f.roundRates[f.round], float64(f.acknowledgedCount-earlierCount)/(f.now-sendTime).Seconds())
}

func (f *tcpFlow) reduceWindow(sendTime time.Duration) {
	isNewEpisode := sendTime >= f.recoveryTime
	if isNewEpisode {
		f.recoveryTime = f.now
	}
	if f.isBBR {
		// BBR conserves packets for the first round trip after a loss.
		f.window = max(min(f.window, float64(f.inFlightCount+1)), 4)
	} else if isNewEpisode {
		f.window = max(renoDecrease*f.window, 2)
	}
}
