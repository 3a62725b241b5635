package origin

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

var (
	churnRoundCount = flag.Int("rounds", 30, "number of rounds of BenchmarkChurn, which last about 15 s each")
	churnNameCount  = flag.Int("channel-names", 40, "number of channel names that BenchmarkChurn uses in turn")
)

const (
	// churnChannelCount channels of 50 ms segments save as many entries as 400 channels of 2 s segments.
	churnChannelCount = 10
	churnLifetime     = 5 * time.Second
)

// BenchmarkChurn looks for leaks. Each round publishes other channels through a relay, pauses the leader for longer
// than streamTimeout, and restarts or wipes a replica other than the first. It prints what the first replica holds
// after each round, and what this process holds, which runs the publisher and the relay.
func BenchmarkChurn(b *testing.B) {
	c := startCluster(b, func(settings *config.OriginSettings) {
		settings.Retention, settings.ScrubInterval = churnLifetime, churnLifetime
	})
	p := c.startPublisher(b.TempDir(), c.members[0])
	c.startReadingRelay()
	entryCount := 0
	for round := range *churnRoundCount {
		stopPlan := c.startPlan(p, newChurnPlan(round))
		time.Sleep(churnLifetime)
		leader := c.findLeader()
		leader.sendSignal(syscall.SIGSTOP)
		time.Sleep(streamTimeout + time.Second)
		leader.sendSignal(syscall.SIGCONT)
		restarted := c.members[1+round%2]
		if round%3 == 0 {
			restarted.restartWithDisk("")
		} else {
			restarted.process.Kill()
			restarted.startProcess()
		}
		testutil.WaitUntil(b, restarted.name+" has a quorum", func() bool { return restarted.getStatus().HasQuorum })
		time.Sleep(churnLifetime)
		stopPlan()
		c.flushSpool(p)
		// Under load, some file is nearly always on its way to each replica.
		c.waitUntilComplete()
		entryCount += len(p.listEvents(publisher.EventAcknowledged))
		p.clearEvents()
		fmt.Printf("round=%d entries=%d replica: %s; publisher and relay: %s\n", round+1, entryCount, c.members[0].formatUsage(b, round+1), formatOwnUsage())
	}
}

func newChurnPlan(round int) *synthetic.Plan {
	plan := &synthetic.Plan{}
	for index := range churnChannelCount {
		stream := newTestStream()
		stream.Channel, stream.Bitrates = fmt.Sprint("channel-", (round*churnChannelCount+index)%*churnNameCount), []int64{100_000, 200_000}
		plan.Schedules = append(plan.Schedules, synthetic.Schedule{Stream: stream})
	}
	return plan
}

// startReadingRelay runs a shield's relay that fetches one rendition of each entry as live, and one as replay.
func (c *testCluster) startReadingRelay() {
	options := relay.Options{
		FollowsAll: true, Cache: c.deployment.Config.Shield.Cache, HTTPClient: c.deployment.NewClient(pki.RoleShield),
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}
	options.Cache.LiveLifetime, options.Cache.ReplayLifetime = churnLifetime, churnLifetime
	for _, m := range c.members {
		options.Upstreams = append(options.Upstreams, relay.Upstream{Name: m.name, URL: "https://" + m.address})
	}
	source := relay.New(options)
	source.Subscribe(func(entry *media.Entry) {
		source.PrefetchSegment(entry, 0)
		go source.GetSegment(c.Context(), entry, 1, relay.Replay) //nolint:errcheck // A fetch may fail during a fault.
	})
	c.startTask(func(ctx context.Context) error {
		source.Run(ctx)
		return nil
	})
}

// formatUsage collects the replica's garbage, and leaves its heap profile in the artifact directory of b.
func (m *member) formatUsage(b *testing.B, round int) string {
	fetchResource := func(path string) []byte {
		body := testutil.RequireValue(httpcall.OpenURL(b.Context(), m.monitorClient, "https://"+m.address+path))
		defer body.Close()
		return testutil.RequireValue(io.ReadAll(body))
	}
	// The second collection empties the pools.
	fetchResource(heapProfilePath + "?gc=1")
	testutil.RequireSuccess(b, os.WriteFile(filepath.Join(b.ArtifactDir(), fmt.Sprint("heap-", round)), fetchResource(heapProfilePath+"?gc=1"), 0o600))
	metrics := fetchResource(node.MetricsPath)
	getMetric := func(name string) float64 {
		return testutil.RequireValue(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (.*)`).FindSubmatch(metrics)[1]), 64))
	}
	return fmt.Sprintf("heap=%.1fMB resident=%.0fMB goroutines=%.0f descriptors=%.0f files=%d log=%dkB",
		getMetric("go_memstats_heap_alloc_bytes")/1e6, getMetric("process_resident_memory_bytes")/1e6, getMetric("go_goroutines"), getMetric("process_open_fds"),
		len(testutil.RequireValue(os.ReadDir(filepath.Join(m.dataDirectory, "segments")))),
		testutil.RequireValue(os.Stat(filepath.Join(m.dataDirectory, "log"))).Size()/1000)
}

func formatOwnUsage() string {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return fmt.Sprintf("heap=%.1fMB goroutines=%d", float64(statistics.HeapAlloc)/1e6, runtime.NumGoroutine())
}
