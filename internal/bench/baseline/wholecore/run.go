package wholecore

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/baseline/nginx"
	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/loadgen"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// run is one measurement of one contender. It is its own bench.Observer. A run of nginx has the nodes too, idle
// and on other cores, so that the same publisher, players and checker apply.
type run struct {
	*benchmark
	contender
	plan  *scenario.Scenario
	nodes *cluster.Cluster
	// nginx is nil for an edge.
	nginx      *nginx.Server
	packager   errgroup.Group
	start, end sample
	err        error
}

// sample holds the cumulative costs of the server.
type sample struct {
	core        coreSample
	packets     packetCounts
	processTime time.Duration
}

func (r *run) HandleReady(nodes *cluster.Cluster) { r.nodes = nodes }

func (*run) HandleStep(string) {}

func (r *run) HandleProgress(at time.Duration, _ report.Progress) {
	if window := r.plan.Windows[0]; at == window.Start || at == window.End {
		r.start, r.end = r.end, r.takeSample()
	}
}

func (r *run) takeSample() sample {
	processID := r.nodes.GetProcessID(edgeIndex)
	if r.nginx != nil {
		processID = r.nginx.GetID()
	}
	core, coreErr := r.meter.takeSample()
	processTime, processErr := usage.GetCPUTime(processID)
	packets, packetErr := countPackets()
	r.err = errors.Join(r.err, coreErr, processErr, packetErr)
	return sample{core, packets, processTime}
}

func (b *benchmark) measureContender(ctx context.Context, server contender, seed uint64) (testbed.Figures, error) {
	plan, err := b.buildScenario(server, seed)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	r := &run{benchmark: b, contender: server, plan: plan}
	options := bench.Options{
		Scenario: plan, Observer: r, Playback: loadgen.Playback{DefaultTCP: !server.isTuned},
		Cluster:      cluster.Options{Hosts: []netip.Addr{b.pair.Server.Address}, Settings: append([]string{"edge.workers=1"}, b.Settings...)},
		NewGenerator: func(config loadgen.Config) (*loadgen.Generator, error) { return r.newGenerator(ctx, config) },
	}
	if !server.isNginx {
		options.Cluster.PrepareCommand = b.cores.PinRole(scenario.RoleEdge)
	}
	if server.isBaseline {
		options.Cluster.Executable, options.Cluster.MayBeEarlierVersion = b.BaselineExecutable, true
	}
	partial, err := bench.Run(ctx, options)
	cancel()
	err = errors.Join(err, r.err, r.packager.Wait())
	if r.nginx != nil {
		r.nginx.Close()
	}
	if err != nil {
		return nil, err
	}
	result, _, err := bench.Merge(plan, []*bench.Partial{partial})
	if err != nil {
		return nil, err
	}
	return r.computeFigures(result)
}

func (r *run) newGenerator(ctx context.Context, config loadgen.Config) (generator *loadgen.Generator, err error) {
	if r.isNginx {
		if err := r.startNginx(ctx, &config); err != nil {
			return nil, err
		}
	}
	if r.isNative {
		config.BindAddress, config.ViewerPrefix = r.pair.Client.Address, testbed.ClientPrefix
		err = r.pair.Client.Enter(func() (err error) {
			generator, err = loadgen.New(config)
			return err
		})
	} else {
		generator, err = loadgen.New(config)
	}
	if err == nil && r.isNginx {
		err = setCongestionControl(r.congestionControl)
	}
	return generator, errors.Join(err, r.steerPackets())
}

// startNginx replaces the addresses of the steering nodes and the edge in config.
func (r *run) startNginx(ctx context.Context, config *loadgen.Config) error {
	certificate, err := r.nodes.GetSecrets().ReadViewerCertificate()
	if err != nil {
		return err
	}
	config.ViewerAddresses = slices.Clone(config.ViewerAddresses)
	var joinAddresses []netip.AddrPort
	for position, node := range r.plan.ListNodes(scenario.RoleSteering, 0) {
		config.ViewerAddresses[node] = r.nodes.GetSpareAddress(uint16(1 + position))
		joinAddresses = append(joinAddresses, config.ViewerAddresses[node])
	}
	address, schedule := r.nodes.GetSpareAddress(0), &r.plan.BuildPlan().Schedules[0]
	config.ViewerAddresses[edgeIndex] = address
	if r.nginx, err = nginx.Start(ctx, nginx.Options{
		Address: address, Certificate: certificate, IsLive: true, Directives: formatDirectives(joinAddresses), PrepareCommand: r.cores.PinCommand,
		Files: map[string][]byte{hlsformat.MultivariantFileName: formatMultivariantPlaylist(&schedule.Stream, address)},
	}); err != nil {
		return err
	}
	files, liveStart := &packager{schedule, r.nginx.GetFileDirectory()}, config.Start.Add(-scenario.WarmUp)
	r.packager.Go(func() error { return files.publishSegments(ctx, liveStart) })
	return nil
}

func (r *run) computeFigures(result *report.Report) (testbed.Figures, error) {
	window := result.Windows[measuredWindow]
	if count := result.Violations[checker.Integrity]; count > 0 || window.VerifiedGbps == 0 {
		return nil, fmt.Errorf("viewers verified %g Gbit/s, and %d segments differed from the published ones", window.VerifiedGbps, count)
	}
	busyFraction, viewerCount := r.end.core.computeBusyFraction(r.start.core), float64(window.PeakViewerCount)
	kilobytes := (r.end.packets.sentLength - r.start.packets.sentLength) / 1e3
	seconds := r.end.core.getAvailableSeconds(r.start.core)
	processFraction := (r.end.processTime - r.start.processTime).Seconds() / seconds
	figures := testbed.Figures{
		"viewers_per_core": viewerCount / busyFraction, "gbps_per_core": window.VerifiedGbps / busyFraction,
		"mbps_per_viewer": 1000 * window.VerifiedGbps / viewerCount,
		"busy":            busyFraction, "process_busy": processFraction,
		// Other tasks include the kernel's thread for deferred interrupts.
		"other_tasks_busy": max(0, 1-processFraction-(r.end.core.loopTime-r.start.core.loopTime).Seconds()/seconds),
		"kb_per_send":      kilobytes / (r.end.packets.sentCount - r.start.packets.sentCount),
		"kb_per_receive":   kilobytes / (r.end.packets.receivedCount - r.start.packets.receivedCount),
		"valid":            1,
	}
	if !result.Valid {
		figures["valid"] = 0
		fmt.Fprintf(r.output, "%s is invalid: %v\n", r.name, result.InvalidReasons)
	}
	addQualityFigures(figures, "", &window.ViewerMetrics)
	for name, metrics := range window.Links {
		if r.ShowsLinks {
			addQualityFigures(figures, "."+name, metrics)
		}
	}
	return figures, nil
}

func addQualityFigures(figures testbed.Figures, suffix string, metrics *report.ViewerMetrics) {
	for name, value := range map[string]*float64{"stall_ratio": metrics.StallRatio, "bitrate_ratio": metrics.BitrateRatio, "overhead_ratio": metrics.OverheadRatio} {
		if value != nil {
			figures[name+suffix] = *value
		}
	}
}
