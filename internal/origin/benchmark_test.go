package origin

import (
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// These benchmarks run three replica processes on one machine. Run each once, with -benchtime 1x.

var windowLength = flag.Duration("window", 10*time.Minute, "length of stream that BenchmarkWindow stores; 2h needs 46 GB of disk")

func newFullSizeStream(channel string) synthetic.Stream {
	return synthetic.Stream{
		Seed: 1, Channel: channel, Bitrates: []int64{400_000, 1_000_000, 2_500_000, 5_000_000, 8_000_000},
		SegmentDuration: 2 * time.Second, MinSizeFactor: 0.8, MaxSizeFactor: 1.2,
	}
}

// startLiveLoad publishes full-size channels with evenly spread phases.
func (c *testCluster) startLiveLoad(first *member, channelCount int) (p *testPublisher, stop func()) {
	p = c.startPublisher(c.TempDir(), first)
	plan := &synthetic.Plan{}
	for index := range channelCount {
		stream := newFullSizeStream(fmt.Sprint("live-", index))
		plan.Schedules = append(plan.Schedules, synthetic.Schedule{
			Stream: stream, Phase: stream.SegmentDuration * time.Duration(index) / time.Duration(channelCount),
		})
	}
	return p, c.startPlan(p, plan)
}

// reportLatency reports the time from upload to acknowledgement.
func reportLatency(b *testing.B, prefix string, acknowledgements []publisher.Event) {
	var latencies []time.Duration
	for _, event := range acknowledgements {
		latencies = append(latencies, event.Time.Sub(event.StartedAt))
	}
	slices.Sort(latencies)
	for name, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latencies[(len(latencies)*percentile+99)/100-1].Seconds()*1000, prefix+name+"-ms")
	}
}

func BenchmarkUpload(b *testing.B) {
	for index, receiver := range []string{"leader", "follower"} {
		b.Run("to="+receiver, func(b *testing.B) {
			c := startCluster(b)
			p, _ := c.startLiveLoad(c.members[(slices.Index(c.members, c.findLeader())+index)%len(c.members)], 20)
			p.waitForAcknowledgements(b, 300)
			reportLatency(b, "", p.listEvents(publisher.EventAcknowledged))
		})
	}
}

// BenchmarkSteadyUpload measures uploads while files expire at the same rate, as they do after the first replay window.
func BenchmarkSteadyUpload(b *testing.B) {
	const warmUpCount = 150
	c := startCluster(b, func(settings *config.OriginSettings) { settings.Retention = time.Second })
	p, _ := c.startLiveLoad(c.findLeader(), 20)
	p.waitForAcknowledgements(b, warmUpCount+300)
	acknowledgements := p.listEvents(publisher.EventAcknowledged)
	reportLatency(b, "growing-", acknowledgements[:warmUpCount])
	reportLatency(b, "steady-", acknowledgements[warmUpCount:])
}

// BenchmarkLeaderFailure fails the leader 8 times. An upload starts every 100 ms.
func BenchmarkLeaderFailure(b *testing.B) {
	for _, fault := range []struct {
		name       string
		begin, end func(*member)
	}{
		{"kill", func(m *member) { m.process.Kill() }, (*member).startProcess},
		{"pause", func(m *member) { m.sendSignal(syscall.SIGSTOP) }, func(m *member) { m.sendSignal(syscall.SIGCONT) }},
		{"disk-stall", func(m *member) { m.setDiskAction(actionStall) }, func(m *member) { m.setDiskAction("") }},
	} {
		b.Run("fault="+fault.name, func(b *testing.B) {
			c := startCluster(b)
			p, _ := c.startLiveLoad(c.findLeader(), 20)
			for round := range 8 {
				p.waitForAcknowledgements(b, 40*round+15)
				leader := c.findLeader()
				fault.begin(leader)
				p.waitForAcknowledgements(b, 40*round+40)
				fault.end(leader)
				c.waitUntilComplete()
			}
			reportLatency(b, "", p.listEvents(publisher.EventAcknowledged))
		})
	}
}

// BenchmarkRestartBesideDeadReplica restarts each survivor three times, a minute after the third replica has died. It reports the longest
// time from the start of the new process to the first acknowledgement. The old disk lacks that minute of one full-size channel.
func BenchmarkRestartBesideDeadReplica(b *testing.B) {
	c := startCluster(b)
	p, _ := c.startLiveLoad(c.members[0], 1)
	p.waitForAcknowledgements(b, 2)
	var oldDisks []string
	for _, m := range c.members[:2] {
		oldDisks = append(oldDisks, m.backUpDisk())
		c.waitUntilComplete()
	}
	c.members[2].process.Kill()
	time.Sleep(time.Minute)
	c.startPlan(p, &synthetic.Plan{Schedules: []synthetic.Schedule{{Stream: newTestStream()}}})
	for _, kind := range []string{"intact", "old", "empty"} {
		var longest time.Duration
		for index, m := range c.members[:2] {
			m.process.Kill()
			time.Sleep(2 * time.Second)
			count := len(p.listEvents(publisher.EventAcknowledged))
			if kind == "intact" {
				m.startProcess()
			} else {
				m.restartWithDisk(map[string]string{"old": oldDisks[index]}[kind])
			}
			startTime := time.Now()
			p.waitForAcknowledgements(b, count+1)
			longest = max(longest, p.listEvents(publisher.EventAcknowledged)[count].Time.Sub(startTime))
			testutil.WaitUntil(b, "the replica has all files", m.isComplete)
			c.flushSpool(p)
		}
		b.ReportMetric(longest.Seconds()*1000, kind+"-ms")
	}
	c.members[2].startProcess()
	live := slices.DeleteFunc(p.listEvents(publisher.EventAcknowledged), func(event publisher.Event) bool { return event.Channel != "live-0" })
	c.requireStreamEverywhere(newFullSizeStream("live-0"), len(live))
}

func BenchmarkHistoryOfManyChannels(b *testing.B) {
	c, plan := startCluster(b), &synthetic.Plan{}
	for index := range 200 {
		plan.Schedules = append(plan.Schedules, synthetic.Schedule{Stream: newFullSizeStream(fmt.Sprint("channel-", index)), History: 6 * time.Second})
	}
	p := c.startPublisher(b.TempDir(), c.members[0])
	b.ResetTimer()
	testutil.RequireSuccess(c, publisher.SaveHistory(b.Context(), p.Publisher, plan))
	b.StopTimer()
}

// BenchmarkBacklog saves what a publisher has spooled during an outage of 2 minutes.
func BenchmarkBacklog(b *testing.B) {
	for _, load := range []struct {
		name         string
		channelCount int
		bitrates     []int64
	}{{"small", 6, []int64{64_000, 200_000, 400_000, 800_000}}, {"full-size", 1, newFullSizeStream("").Bitrates}} {
		b.Run(load.name, func(b *testing.B) {
			c, spoolDirectory := startCluster(b), b.TempDir()
			spool := testutil.RequireValue(publisher.Open(publisher.Options{SpoolDirectory: spoolDirectory}))
			for index := range load.channelCount {
				stream := newFullSizeStream(fmt.Sprint("channel-", index))
				stream.Bitrates = load.bitrates
				for sequence := range uint64(2 * time.Minute / stream.SegmentDuration) {
					var segments []string
					for rendition := range stream.Bitrates {
						segments = append(segments, string(stream.GenerateSegment(rendition, sequence+1)))
					}
					testutil.RequireValue(spool.Submit(b.Context(), newSubmission(stream.Channel, segments...)))
				}
			}
			testutil.RequireSuccess(b, spool.Close())
			leader := c.findLeader()
			b.ResetTimer()
			p := c.startPublisher(spoolDirectory, leader)
			c.flushSpool(p)
			b.StopTimer()
			reportLatency(b, "", p.listEvents(publisher.EventAcknowledged))
		})
	}
}

// BenchmarkWindow loads a replay window. Under live load it then restarts the
// leader, wipes it, and compares the rebuilt replica with the published bytes.
func BenchmarkWindow(b *testing.B) {
	c, stream := startCluster(b), newFullSizeStream("match")
	lastSequence := int(*windowLength / stream.SegmentDuration)
	measureSeconds := func(action func()) float64 {
		startTime := time.Now()
		action()
		return time.Since(startTime).Seconds()
	}
	loadSeconds := measureSeconds(func() { c.saveSequences(c.startPublisher(b.TempDir(), c.members[0]), stream, lastSequence) })
	c.waitUntilComplete()

	target := c.findLeader()
	live, stopLive := c.startLiveLoad(target, 4)
	live.waitForAcknowledgements(b, 4)
	waitForQuorum := func() {
		for !target.getStatus().HasQuorum {
			time.Sleep(5 * time.Millisecond)
		}
	}
	target.process.Kill()
	b.ReportMetric(measureSeconds(func() { target.startProcess(); waitForQuorum() }), "restart-s")

	target.restartWithDisk("")
	earlierCount := len(live.listEvents(publisher.EventAcknowledged))
	rebuildSeconds := measureSeconds(waitForQuorum)
	stopLive()
	reportLatency(b, "rebuild-upload-", live.listEvents(publisher.EventAcknowledged)[earlierCount:])

	// The peers stop, so that every byte comes from the rebuilt disk.
	for _, m := range c.members {
		if m != target {
			m.process.Kill()
		}
	}
	var megabytes float64
	replaySeconds := measureSeconds(func() { megabytes = float64(target.requireStream(stream, lastSequence)) / 1e6 })
	b.ReportMetric(megabytes, "window-MB")
	b.ReportMetric(megabytes/loadSeconds, "load-MB/s")
	b.ReportMetric(megabytes/rebuildSeconds, "rebuild-MB/s")
	b.ReportMetric(megabytes/replaySeconds, "replay-MB/s")
}
