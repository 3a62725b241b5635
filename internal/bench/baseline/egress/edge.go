package egress

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/loadgen"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// edgeIndex is the only edge's index among the scenario's nodes.
	edgeIndex = 0
	// settleTime lets the viewers of the warm-up reach their renditions.
	settleTime     = 4 * time.Second
	measuredWindow = "measured"
	maxShardCount  = 24
)

var errNoSegment = errors.New("no viewer received a segment")

// scenarioFormat has one edge, and the channel and links of scenarios/kickoff.yaml.
const scenarioFormat = `
duration: %[1]s
regions: [{name: local, edges: [{count: 1, %[2]s}]}]
channels: [{name: final, renditions: [400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps], segment_size_factor: 80%%..120%%}]
links:
  - {name: fiber, share: 45%%, bandwidth: 50Mbps..300Mbps, rtt: 5ms..20ms, jitter: 1ms, queue_depth: 30ms}
  - {name: broadband, share: 35%%, bandwidth: 8Mbps..50Mbps, rtt: 15ms..40ms, jitter: 3ms, loss: 0%%..0.5%%}
  - {name: mobile, share: 20%%, bandwidth: 3Mbps..20Mbps, rtt: 30ms..80ms, jitter: 10ms, loss: 1.5%%..7.5%%,
     burst_loss: {time_fraction: 0.5%%, mean_duration: 20ms}, queue_depth: 200ms, mean_bandwidth_change_interval: 30s}
audience: [{viewers: %[3]s}]
windows: {` + measuredWindow + `: %[4]s..%[1]s}
`

// parseScenario returns a scenario whose measured window follows settleTime and lasts for duration.
func parseScenario(duration time.Duration, edge, curve string, scale scenario.Scale, moreLines ...string) (*scenario.Scenario, error) {
	text := fmt.Appendf(nil, scenarioFormat, fmt.Sprint((settleTime+duration).Seconds(), "s"), edge, curve, settleTime)
	return scenario.Parse(append(text, strings.Join(moreLines, "\n")...), scenario.Overrides{Scale: scale})
}

// edgeRun is one scenario with its edge on reserved cores. It is its own bench.Observer.
type edgeRun struct {
	plan      *scenario.Scenario
	coreCount int
	// expectsViolations makes "passed" depend only on the run's validity.
	expectsViolations bool
	// actions run at whole seconds of the scenario's time.
	actions map[time.Duration]func()

	report *report.Report
	nodes  *cluster.Cluster
	// viewers is the generator's configuration, from before the first action.
	viewers loadgen.Config
	// busyCoreCount is the edge's own in the measured window. The report's figure includes steering.
	busyCoreCount float64
	startCPUTime  time.Duration
	startTime     time.Time
	err           error
}

func (r *edgeRun) HandleReady(nodes *cluster.Cluster) { r.nodes = nodes }

func (*edgeRun) HandleStep(string) {}

func (r *edgeRun) HandleProgress(at time.Duration, _ report.Progress) {
	if action := r.actions[at]; action != nil {
		action()
	}
	if window := r.plan.Windows[0]; at == window.Start || at == window.End {
		cpuTime, err := usage.GetCPUTime(r.nodes.GetProcessID(edgeIndex))
		r.busyCoreCount = (cpuTime - r.startCPUTime).Seconds() / time.Since(r.startTime).Seconds()
		r.startCPUTime, r.startTime, r.err = cpuTime, time.Now(), errors.Join(r.err, err)
	}
}

// executeRun returns the run's measured window, and figures that say whether it counts.
func (b *benchmark) executeRun(ctx context.Context, run *edgeRun) (*report.Window, testbed.Figures, error) {
	options := bench.Options{
		Scenario: run.plan, Observer: run,
		Cluster: cluster.Options{
			Hosts:          []netip.Addr{b.pair.Server.Address},
			Settings:       append([]string{"edge.workers=" + strconv.Itoa(run.coreCount)}, b.Settings...),
			PrepareCommand: b.cores[:run.coreCount].PinRole(scenario.RoleEdge),
		},
		NewGenerator: func(config loadgen.Config) (*loadgen.Generator, error) {
			run.viewers = config
			return b.newGenerator(config)
		},
	}
	if b.ProfileDirectory != "" {
		directory, err := os.MkdirTemp(b.ProfileDirectory, "run-")
		if err != nil {
			return nil, nil, err
		}
		options.Cluster.Directory, options.Profiles = directory, []string{string(scenario.RoleEdge), "generator"}
		fmt.Fprintln(b.output, "profiles:", directory)
	}
	partial, err := bench.Run(ctx, options)
	if err = errors.Join(err, run.err); err != nil {
		return nil, nil, err
	}
	result, _, err := bench.Merge(run.plan, []*bench.Partial{partial})
	if err != nil {
		return nil, nil, err
	}
	window := result.Windows[measuredWindow]
	run.report = result
	if directory := options.Cluster.Directory; directory != "" {
		if err := writeReport(filepath.Join(directory, "report.json"), result); err != nil {
			return nil, nil, err
		}
	}
	figures := testbed.Figures{"passed": 1}
	if !result.Valid || !run.expectsViolations && !result.IsPassing() {
		figures["passed"] = 0
		err = result.WriteSummary(b.output)
	}
	addFigure(figures, "stall_ratio", window.StallRatio)
	return window, figures, err
}

func writeReport(path string, result *report.Report) error {
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

// newGenerator opens the viewers' sockets in the client namespace.
func (b *benchmark) newGenerator(config loadgen.Config) (generator *loadgen.Generator, err error) {
	config.BindAddress, config.ViewerPrefix = b.pair.Client.Address, testbed.ClientPrefix
	// Without offload, a few hundred viewers are more datagrams than one thread receives.
	config.ShardCount = min(runtime.GOMAXPROCS(0), maxShardCount)
	err = b.pair.Client.Enter(func() (err error) {
		generator, err = loadgen.New(config)
		return err
	})
	return generator, err
}

func addFigure(figures testbed.Figures, name string, value *float64) {
	if value != nil {
		figures[name] = *value
	}
}

// measureAudience returns the size, bitrate and cost of run's audience.
func (b *benchmark) measureAudience(ctx context.Context, run *edgeRun) (testbed.Figures, error) {
	window, figures, err := b.executeRun(ctx, run)
	if err != nil {
		return nil, err
	}
	if window.VerifiedGbps == 0 {
		return nil, errNoSegment
	}
	figures["viewers"] = float64(window.PeakViewerCount)
	figures["mbps_per_viewer"] = 1000 * window.VerifiedGbps / figures["viewers"]
	addFigure(figures, "bitrate_ratio", window.BitrateRatio)
	addFigure(figures, "overhead_ratio", window.OverheadRatio)
	addThroughputFigures(figures, window.VerifiedGbps, run.busyCoreCount)
	return figures, nil
}

// measureThroughput gives the edge 10 Mbit/s of capacity for each viewer, which never limits a rendition.
func (b *benchmark) measureThroughput(ctx context.Context, coreCount, viewerCount int) (testbed.Figures, error) {
	edge := fmt.Sprintf("capacity: %dMbps, max_viewers: %d", 10*viewerCount, 2*viewerCount)
	plan, err := parseScenario(b.Duration, edge, fmt.Sprintf("{0s: %d}", viewerCount), scenario.Scale{})
	if err != nil {
		return nil, err
	}
	run := &edgeRun{plan: plan, coreCount: coreCount}
	var first, last memoryStats
	run.actions = map[time.Duration]func(){
		settleTime:    func() { first = run.readMemory(ctx, false) },
		plan.Duration: func() { last = run.readMemory(ctx, false) },
	}
	figures, err := b.measureAudience(ctx, run)
	if err == nil {
		datagramCount := figures["gbps"] * 1e9 * b.Duration.Seconds() / 8 / wire.MaxDatagramSize
		figures["allocations_per_datagram"] = (last.allocationCount - first.allocationCount) / datagramCount
	}
	return figures, err
}

func addThroughputFigures(figures testbed.Figures, gbps, busyCoreCount float64) {
	figures["gbps"], figures["busy_cores"], figures["gbps_per_core"] = gbps, busyCoreCount, gbps/busyCoreCount
}
