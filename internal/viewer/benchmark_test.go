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

// BenchmarkStart measures the start of playback and the first complete segment, for viewers of one link class that
// join one after another. A fifth of the audience is mobile, so its 95th percentile is about the audience's 99th.
func BenchmarkStart(b *testing.B) {
	const joinCount = 3000
	mobile := netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: 3e6, Max: 20e6}, RTT: netem.Range[time.Duration]{Min: 30 * millisecond, Max: 80 * millisecond},
		Jitter: 10 * millisecond, Loss: netem.Range[float64]{Min: 0.015, Max: 0.075}, QueueDepth: 200 * millisecond,
		BurstTimeFraction: 0.005, MeanBurstDuration: 20 * millisecond,
	}
	limited := mobile
	limited.UpstreamBandwidth = netem.Range[float64]{Min: 1e6, Max: 8e6}
	fiber := netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: 50e6, Max: 300e6}, RTT: netem.Range[time.Duration]{Min: 5 * millisecond, Max: 20 * millisecond},
		Jitter: millisecond, QueueDepth: 30 * millisecond,
	}
	type option struct {
		class                                     *netem.LinkClass
		isWhole, isTicketOnly, isPrepared, isCold bool
	}
	for name, o := range map[string]option{
		"whole": {class: &mobile, isWhole: true}, "parts": {class: &mobile, isTicketOnly: true}, "padding": {class: &mobile},
		"proof": {class: &mobile, isPrepared: true}, "padding-uplink": {class: &limited}, "proof-uplink": {class: &limited, isPrepared: true},
		"padding-cold": {class: &mobile, isCold: true}, "fiber": {class: &fiber}, "fiber-cold": {class: &fiber, isCold: true},
	} {
		b.Run(name, func(b *testing.B) {
			s := newSimulation(b, 1)
			s.config.PlaysParts, s.sendsFirstParts = !o.isWhole, !o.isTicketOnly
			s.getLength = func(sequence uint64) int { return 80_000 + int(sequence*7919%40_000) }
			times := map[string][]time.Duration{}
			for index := range joinCount {
				if o.isCold {
					s.network = uint32(index)
				}
				s.setLink(o.class)
				s.start()
				if o.isPrepared {
					s.viewer.Prepare(s.now)
					s.runFor(second)
					s.viewer.Start(s.now)
				}
				joinTime := s.now
				for s.events = nil; len(s.listEvents(EventSegment)) == 0; {
					s.runFor(70 * millisecond)
				}
				first := s.listEvents(EventSegment)[0]
				times["start"], times["join"] = append(times["start"], first.PlayAt-joinTime), append(times["join"], first.Time-joinTime)
				s.runFor(200 * millisecond)
				s.viewer.Stop(s.now)
				s.runFor(second / 2)
			}
			for name, values := range times {
				slices.Sort(values)
				b.ReportMetric(values[joinCount/2].Seconds()*1e3, name+"-p50-ms")
				b.ReportMetric(values[joinCount*95/100].Seconds()*1e3, name+"-p95-ms")
			}
			b.ReportMetric(float64(sumSteeringBytes(s.upstreamBytes))/joinCount/1e3, "request-kB")
		})
	}
}
