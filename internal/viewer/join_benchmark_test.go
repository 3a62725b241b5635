package viewer

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// joinWorkload is a population of viewers that join one after another.
type joinWorkload struct {
	name  string
	links netem.LinkClass
	// lengthFactor multiplies the segment length of 80 to 120 kB, unless it is 0.
	lengthFactor                              float64
	isWhole, isTicketOnly, isPrepared, isCold bool
}

// createMobileLinks returns links like the mobile ones of scenarios/kickoff.yaml. Rates are in Mbit/s, and round trips in ms.
func createMobileLinks(minRate, maxRate float64, minRoundTrip, maxRoundTrip int, minLoss, maxLoss float64) netem.LinkClass {
	return netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: minRate * 1e6, Max: maxRate * 1e6},
		RTT:       netem.Range[time.Duration]{Min: time.Duration(minRoundTrip) * millisecond, Max: time.Duration(maxRoundTrip) * millisecond},
		Jitter:    10 * millisecond, Loss: netem.Range[float64]{Min: minLoss, Max: maxLoss}, QueueDepth: 200 * millisecond,
		BurstTimeFraction: 0.005, MeanBurstDuration: 20 * millisecond,
	}
}

func listJoinWorkloads() []joinWorkload {
	mobile := createMobileLinks(3, 20, 30, 80, 0.015, 0.075)
	limited, shallow := mobile, mobile
	limited.UpstreamBandwidth, shallow.QueueDepth = netem.Range[float64]{Min: 1e6, Max: 8e6}, 20*millisecond
	fiber := netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: 50e6, Max: 300e6}, RTT: netem.Range[time.Duration]{Min: 5 * millisecond, Max: 20 * millisecond},
		Jitter: millisecond, QueueDepth: 30 * millisecond,
	}
	return []joinWorkload{
		{name: "padding", links: mobile},
		{name: "whole", links: mobile, isWhole: true},
		{name: "parts", links: mobile, isTicketOnly: true},
		{name: "proof", links: mobile, isPrepared: true},
		{name: "padding-uplink", links: limited},
		{name: "proof-uplink", links: limited, isPrepared: true},
		{name: "padding-cold", links: mobile, isCold: true},
		{name: "fiber", links: fiber},
		{name: "fiber-cold", links: fiber, isCold: true},
		{name: "long", links: createMobileLinks(3, 20, 120, 250, 0.015, 0.075)},
		{name: "lossy", links: createMobileLinks(3, 20, 30, 80, 0.08, 0.16)},
		{name: "slow", links: createMobileLinks(0.8, 3, 30, 80, 0.015, 0.075)},
		{name: "slow-cold", links: createMobileLinks(0.8, 3, 30, 80, 0.015, 0.075), isCold: true},
		{name: "mixed", links: createMobileLinks(0.8, 12, 20, 150, 0, 0.05)},
		{name: "shallow", links: shallow},
		{name: "large", links: mobile, lengthFactor: 2},
		{name: "small", links: mobile, lengthFactor: 0.5},
		{name: "scaled", links: createMobileLinks(0.6, 4, 30, 80, 0.015, 0.075), lengthFactor: 0.2},
	}
}

// joinSample describes one join. Its duration is the sum of one round trip with jitter and the last four fields.
type joinSample struct {
	start, duration, stall time.Duration
	// requestBytes were sent to steering, and overhead is the UDP payload of the first segment's symbols over its length.
	requestBytes int
	overhead     float64
	// These are the times for which the link carried the segment at its goodput, further symbols, other datagrams, and nothing.
	// They are meaningless after a queue overflow, because surplus includes the dropped symbols.
	transfer, surplus, control, idle time.Duration
}

// measureJoins returns the samples of joinCount joins.
func (w *joinWorkload) measureJoins(t testing.TB, seed uint64, joinCount int) []joinSample {
	s := newSimulation(t, seed)
	s.config.PlaysParts, s.sendsFirstParts = !w.isWhole, !w.isTicketOnly
	s.getLength = func(sequence uint64) int {
		return int(cmp.Or(w.lengthFactor, 1) * float64(80_000+sequence*7919%40_000))
	}
	samples := make([]joinSample, joinCount)
	for index := range samples {
		if w.isCold {
			s.network = uint32(index)
		}
		s.setLink(&w.links)
		s.start()
		if w.isPrepared {
			s.viewer.Prepare(s.now)
			s.runFor(second)
			s.viewer.Start(s.now)
		}
		samples[index] = s.measureJoin()
		s.viewer.Stop(s.now)
		s.runFor(second / 2)
		clear(s.upstreamBytes)
	}
	return samples
}

// measureJoin runs a viewer that has just started until its edge has learned the result of the first transfer.
func (s *simulation) measureJoin() joinSample {
	joinTime, bandwidth := s.now, s.link.GetBandwidth()
	var symbolBytes, controlBytes int
	var firstTag wire.SegmentTag
	// bytesByArrival holds the two sums as they were when the datagram with that arrival time was sent.
	bytesByArrival := map[time.Duration][2]int{}
	s.observeDownstream = func(datagram []byte, arrival time.Duration) {
		var symbol wire.Symbol
		if header, _ := wire.ParseHeader(datagram); header.Type != wire.TypeSymbol && header.Type != wire.TypeAddressedSymbol {
			controlBytes += len(datagram) + wire.IPOverhead
		} else if symbol.Parse(datagram) == nil && symbol.Tag == cmp.Or(firstTag, symbol.Tag) {
			symbolBytes, firstTag = symbolBytes+len(datagram)+wire.IPOverhead, symbol.Tag
		}
		bytesByArrival[arrival] = [2]int{symbolBytes, controlBytes}
	}
	for s.events = nil; len(s.listEvents(EventSegment)) == 0; {
		s.runFor(70 * millisecond)
	}
	first, stall := s.listEvents(EventSegment)[0], s.getTotalStall()
	s.runFor(200 * millisecond)

	getDuration := func(byteCount int, rate float64) time.Duration { return time.Duration(8e9 * float64(byteCount) / rate) }
	layout, sentBytes := fec.NewLayout(first.Length), bytesByArrival[first.Time]
	sample := joinSample{
		start: first.PlayAt - joinTime, duration: first.Time - joinTime, stall: stall,
		requestBytes: sumSteeringBytes(s.upstreamBytes), overhead: float64(symbolBytes) / float64(first.Length),
		transfer: getDuration(layout.GetSegmentSourceCount()*wire.GetSymbolWireSize(layout.GetSymbolSize()), s.link.GetGoodput()),
		control:  getDuration(sentBytes[1], bandwidth),
	}
	if parts := s.listEvents(EventPart); len(parts) > 0 {
		sample.start = min(sample.start, parts[0].PlayAt-joinTime)
	}
	sample.surplus = getDuration(sentBytes[0], bandwidth) - sample.transfer
	sample.idle = sample.duration - s.link.GetRTT() - s.link.GetJitter() - sample.transfer - sample.surplus - sample.control
	return sample
}

// sortJoins orders samples by one of their durations, and returns its quantile.
func sortJoins(samples []joinSample, getDuration func(joinSample) time.Duration, quantile float64) time.Duration {
	slices.SortFunc(samples, func(a, b joinSample) int { return cmp.Compare(getDuration(a), getDuration(b)) })
	return getDuration(samples[int(quantile*float64(len(samples)))])
}

func (j joinSample) getStart() time.Duration    { return j.start }
func (j joinSample) getDuration() time.Duration { return j.duration }

// getFloor returns one round trip plus the time of the segment at the link's goodput.
func (j joinSample) getFloor() time.Duration { return j.duration - j.surplus - j.control - j.idle }

// BenchmarkStart measures the start of playback and the first complete segment in simulated time. Run it with
// -benchtime 1x. A fifth of the audience of scenarios/kickoff.yaml is mobile, so the 95th percentile of those
// links is about the audience's 99th. The tail metrics are means over the joins from the 92nd to the 98th.
func BenchmarkStart(b *testing.B) {
	const seedCount, joinsPerSeed = 4, 1000
	for _, workload := range listJoinWorkloads() {
		b.Run(workload.name, func(b *testing.B) {
			var results [seedCount][]joinSample
			var group sync.WaitGroup
			for index := range results {
				group.Go(func() { results[index] = workload.measureJoins(b, uint64(index+1), joinsPerSeed) })
			}
			group.Wait()
			reportJoins(b, slices.Concat(results[:]...))
		})
	}
}

func reportJoins(b *testing.B, samples []joinSample) {
	b.Helper()
	metrics := map[string]float64{"ns/op": 0, "floor-p95-ms": sortJoins(samples, joinSample.getFloor, 0.95).Seconds() * 1e3}
	for name, quantile := range map[string]float64{"p50": 0.5, "p95": 0.95, "p99": 0.99} {
		metrics["start-"+name+"-ms"] = sortJoins(samples, joinSample.getStart, quantile).Seconds() * 1e3
		metrics["join-"+name+"-ms"] = sortJoins(samples, joinSample.getDuration, quantile).Seconds() * 1e3
	}
	tail, count := samples[len(samples)*92/100:len(samples)*98/100], float64(len(samples))
	for _, sample := range tail {
		for name, duration := range map[string]time.Duration{"surplus": sample.surplus, "control": sample.control, "idle": sample.idle} {
			metrics["tail-"+name+"-ms"] += duration.Seconds() * 1e3 / float64(len(tail))
		}
	}
	for _, sample := range samples {
		metrics["request-kB"] += float64(sample.requestBytes) / 1e3 / count
		metrics["overhead"] += sample.overhead / count
		metrics["stalled-%"] += 100 * float64(min(sample.stall, 1)) / count
	}
	for name, value := range metrics {
		b.ReportMetric(value, name)
	}
}
