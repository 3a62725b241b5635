package viewer

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// These benchmarks report simulated quality, not speed. Run them with -benchtime 1x.

// BenchmarkRetransmission measures the time until an edge admits a viewer on a mobile link.
func BenchmarkRetransmission(b *testing.B) {
	const joinCount = 20_000
	class := &netem.LinkClass{
		Bandwidth: netem.NewConstant(10e6), RTT: netem.Range[time.Duration]{Min: 30 * millisecond, Max: 80 * millisecond},
		Jitter: 10 * millisecond, Loss: netem.Range[float64]{Min: 0.015, Max: 0.075}, QueueDepth: 200 * millisecond,
		BurstTimeFraction: 0.005, MeanBurstDuration: 20 * millisecond,
	}
	chosen := retransmitIntervals
	defer func() { retransmitIntervals = chosen }()
	for name, firstIntervals := range map[string][]time.Duration{
		"chosen":     nil,
		"10ms":       {10 * millisecond, 15 * millisecond, 25 * millisecond, 50 * millisecond},
		"50ms":       {50 * millisecond, 50 * millisecond, 100 * millisecond, 100 * millisecond},
		"round-trip": {110 * millisecond, 220 * millisecond, 440 * millisecond, 880 * millisecond},
	} {
		b.Run(name, func(b *testing.B) {
			retransmitIntervals = chosen
			copy(retransmitIntervals[:], firstIntervals)
			var excesses []time.Duration
			requestCount := 0
			for seed := range uint64(joinCount) {
				s := newSimulation(b, seed)
				s.getLength = func(uint64) int { return 2000 }
				s.setLink(class)
				s.start()
				for len(s.listEvents(EventAttached)) == 0 {
					s.runFor(100 * millisecond)
				}
				excesses = append(excesses, s.listEvents(EventAttached)[0].Time-startTime-2*(s.link.GetRTT()+class.Jitter))
				requestCount += s.sentCounts[wire.TypeJoin] + s.sentCounts[wire.TypeAttach]
			}
			slices.Sort(excesses)
			for name, quantile := range map[string]float64{"p95": 0.95, "p99": 0.99, "p99.9": 0.999} {
				b.ReportMetric(excesses[int(quantile*joinCount)].Seconds()*1e3, name+"-over-floor-ms")
			}
			b.ReportMetric(float64(requestCount)/joinCount, "requests/join")
		})
	}
}

// BenchmarkFalseMoves counts the searches and moves that a lossy link causes while the edge is healthy.
func BenchmarkFalseMoves(b *testing.B) {
	const viewerCount, duration = 60, 10 * time.Minute
	for _, burst := range []time.Duration{40 * millisecond, 200 * millisecond} {
		b.Run(burst.String(), func(b *testing.B) {
			searchCount, moveCount := 0, 0
			for seed := range uint64(viewerCount) {
				s, class := newSimulation(b, seed), createLossyLinkClass(0.08)
				class.MeanBurstDuration = burst
				s.setLink(class)
				s.start()
				s.runFor(duration)
				searchCount, moveCount = searchCount+s.searchCount-1, moveCount+len(s.listEvents(EventAttached))-1
			}
			b.ReportMetric(float64(searchCount)/viewerCount/duration.Hours(), "searches/hour")
			b.ReportMetric(float64(moveCount)/viewerCount/duration.Hours(), "moves/hour")
		})
	}
}
