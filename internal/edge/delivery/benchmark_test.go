package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/config"
)

// These benchmarks report simulated quality, not speed. Run them with -benchtime 1x.

var repairModes = []config.RepairMode{config.RepairTail, config.RepairSized, config.RepairFixed, config.RepairFeedback}

func BenchmarkMobileJoin(b *testing.B) {
	for _, mode := range repairModes {
		b.Run(string(mode), func(b *testing.B) {
			s := newSimulation(b, 100e9, 10_000, fullLadder...)
			s.shared.Settings.Store(&config.EdgeSettings{Repair: mode, SharedBudget: true})
			viewers := s.addViewers(3000, 20*time.Second, mobileLinks)
			for _, v := range viewers {
				s.scheduleAt(v.joinTime+1500*time.Millisecond, func() { v.Stop(s.now) })
			}
			result := s.measurePlayback(23*time.Second, viewers...)
			joinTimes, overFloor := listJoinTimes(viewers)
			for name, quantile := range map[string]float64{"p50": 0.5, "p95": 0.95, "p99": 0.99} {
				b.ReportMetric(getQuantile(joinTimes, quantile).Seconds()*1e3, "join-"+name+"-ms")
				b.ReportMetric(getQuantile(overFloor, quantile).Seconds()*1e3, "over-"+name+"-ms")
			}
			b.ReportMetric(result.stallRatio, "stall")
		})
	}
}

func BenchmarkPlayback(b *testing.B) {
	run := func(name string, class *netem.LinkClass, mode config.RepairMode) {
		b.Run(name, func(b *testing.B) {
			s := newSimulation(b, 100e9, 1000, fullLadder...)
			s.shared.Settings.Store(&config.EdgeSettings{Repair: mode, SharedBudget: true})
			viewers := s.addViewers(100, 4*time.Second, class)
			s.runUntil(10 * time.Second)
			reportPlayback(b, "", s.measurePlayback(70*time.Second, viewers...))
		})
	}
	run("fiber", fiberLinks, config.RepairTail)
	run("broadband", broadbandLinks, config.RepairTail)
	shallowLinks := *broadbandLinks
	shallowLinks.QueueDepth = 8 * time.Millisecond
	run("shallow", &shallowLinks, config.RepairTail)
	for _, mode := range repairModes {
		run("mobile-"+string(mode), mobileLinks, mode)
	}
}

func BenchmarkCapacityDrop(b *testing.B) {
	for name, isShared := range map[string]bool{"shared": true, "separate": false} {
		b.Run(name, func(b *testing.B) {
			s := newSimulation(b, 700e6, 400, fullLadder...)
			s.shared.Settings.Store(&config.EdgeSettings{Repair: config.RepairTail, SharedBudget: isShared})
			links := *mobileLinks
			links.Bandwidth.Min, links.Loss, links.BurstTimeFraction, links.MeanBandwidthChangeInterval = 6e6, netem.NewConstant(0.08), 0, 0
			viewers := s.addViewers(150, 4*time.Second, &links)
			s.runUntil(12 * time.Second)
			reportPlayback(b, "before-", s.measurePlayback(24*time.Second, viewers...))
			s.uplink.SetCapacity(490e6)
			reportPlayback(b, "drop-", s.measurePlayback(34*time.Second, viewers...))
			reportPlayback(b, "low-", s.measurePlayback(54*time.Second, viewers...))
			s.uplink.SetCapacity(700e6)
			s.runUntil(74 * time.Second)
			reportPlayback(b, "after-", s.measurePlayback(84*time.Second, viewers...))
		})
	}
}

func reportPlayback(b *testing.B, prefix string, result playback) {
	b.Helper()
	b.ReportMetric(result.stallRatio, prefix+"stall")
	b.ReportMetric(result.bitrateRatio, prefix+"bitrate-ratio")
	b.ReportMetric(result.meanBitrate/1e6, prefix+"Mbps")
	b.ReportMetric(result.overheadRatio, prefix+"overhead")
	b.ReportMetric(float64(result.switchCount)/float64(result.segmentCount), prefix+"switches")
}
