package viewer

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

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

// runSeeds returns the simulations that run has completed, one for each seed.
func runSeeds(b *testing.B, seedCount int, run func(*simulation)) []*simulation {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	simulations := make([]*simulation, seedCount)
	for seed := range simulations {
		group.Go(func() error {
			simulations[seed] = newSimulation(b, uint64(seed))
			run(simulations[seed])
			clear(simulations[seed].encodings)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return simulations
}

// BenchmarkFalseMoves counts the searches and moves that the viewer's own link causes while the edge is healthy.
func BenchmarkFalseMoves(b *testing.B) {
	const viewerCount, duration = 120, 10 * time.Minute
	for _, c := range []struct {
		name      string
		outage    time.Duration
		bandwidth float64
	}{
		{"40ms", 40 * millisecond, 5e6}, {"200ms", 200 * millisecond, 5e6}, {"1s", second, 5e6}, {"200ms-slow", 200 * millisecond, 450e3},
	} {
		b.Run(c.name, func(b *testing.B) {
			searchCount, moveCount := 0, 0
			for _, s := range runSeeds(b, viewerCount, func(s *simulation) {
				class := createLossyLinkClass(0.08)
				class.MeanBurstDuration, class.Bandwidth = c.outage, netem.NewConstant(c.bandwidth)
				s.setLink(class)
				s.start()
				s.runFor(duration)
			}) {
				searchCount, moveCount = searchCount+s.searchCount-1, moveCount+len(s.listEvents(EventAttached))-1
			}
			b.ReportMetric(float64(searchCount)/viewerCount/duration.Hours(), "searches/hour")
			b.ReportMetric(float64(moveCount)/viewerCount/duration.Hours(), "moves/hour")
		})
	}
}

// BenchmarkFailover measures the longest wait for a segment, and the stall, when the edge is at fault.
func BenchmarkFailover(b *testing.B) {
	const seedCount = 600
	for _, c := range []struct {
		name        string
		injectFault func(*simulation, *testEdge)
	}{
		{"death", func(_ *simulation, edge *testEdge) { edge.isDead = true }},
		{"region", func(s *simulation, edge *testEdge) {
			edge.isDead, s.steering[0].isDead, s.steering[1].isDead = true, true, true
		}},
		{"starved", func(s *simulation, edge *testEdge) {
			edge.inputDelay, edge.isFetchStuck = 120*millisecond+s.drawDuration(600*millisecond), true
		}},
		{"erratic", func(s *simulation, edge *testEdge) {
			edge.inputDelay, edge.promptShare, edge.isFetchStuck = 70*millisecond+s.drawDuration(200*millisecond), 0.5, true
		}},
		{"stream", func(s *simulation, edge *testEdge) { edge.getStreamDelay = s.drawRetransmissionDelay }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var waits []time.Duration
			var stall time.Duration
			for _, s := range runSeeds(b, seedCount, func(s *simulation) {
				if s.config.PlaysParts = true; c.name == "stream" {
					s.startOnStream()
				} else {
					s.setLink(new(createMobileLinks(3, 20, 30, 80, 0.015, 0.075)))
					s.start()
					s.runFor(6*second + s.drawDuration(segmentDuration))
				}
				c.injectFault(s, s.edges[0])
				s.runFor(20 * second)
			}) {
				waits, stall = append(waits, s.measureLongestWait()), stall+s.getTotalStall()
			}
			slices.Sort(waits)
			for name, index := range map[string]int{"p50": seedCount / 2, "p99": seedCount * 99 / 100, "max": seedCount - 1} {
				b.ReportMetric(waits[index].Seconds()*1e3, "wait-"+name+"-ms")
			}
			b.ReportMetric(stall.Seconds()*1e3/seedCount, "stall-ms")
		})
	}
}
