// Package bench runs a scenario: it starts this machine's nodes and viewers, injects the
// faults, and returns a partial result that Merge turns into the report.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/exchange"
	"github.com/bolero-sports/spillway/internal/bench/loadgen"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// publisherStartDelay lets the publisher's process start before its first segment is due.
	publisherStartDelay = 200 * time.Millisecond
	// generatorSlackDivisor relates the generator's timer slack to the nodes'. Joins must start within 20 ms.
	generatorSlackDivisor = 3

	progressInterval = time.Second
)

// Options describes one machine's part in a run.
type Options struct {
	Scenario *scenario.Scenario
	Cluster  cluster.Options
	// WarmUpStart must be the same on every machine. By default, the warm-up starts once the nodes are ready.
	WarmUpStart time.Time
	// ExternalOutages lists the machines that something else will destroy or cut off.
	ExternalOutages []ExternalOutage
	// History, if not nil, receives everything that viewers and the publisher observe.
	History io.Writer
	// ShardCount is the number of generator threads; 0 derives it from the core count.
	ShardCount int
	Playback   loadgen.Playback
	// NewGenerator, if not nil, replaces loadgen.New, as to open the viewers' sockets in another network namespace.
	NewGenerator func(loadgen.Config) (*loadgen.Generator, error)
	// Profiles names the nodes, roles or "generator" whose profiles go to the cluster's directory.
	Profiles []string
	Observer Observer
	// ServesDashboard serves the live dashboard on loopback, and reports its address as a step.
	ServesDashboard bool
}

// Observer follows a run. Its methods may be called concurrently.
type Observer interface {
	// HandleReady is called once the nodes are ready, before the warm-up.
	HandleReady(nodes *cluster.Cluster)
	// HandleStep receives a description of each phase and fault.
	HandleStep(description string)
	// HandleProgress is called every second from time 0.
	HandleProgress(at time.Duration, progress report.Progress)
}

// run is the state of one call of Run.
type run struct {
	Options
	cluster   *cluster.Cluster
	generator *loadgen.Generator
	// server is nil on a single machine, and router also when viewers have their own machines.
	server *exchange.Server
	router *router
	// start is the scenario's time 0.
	start           time.Time
	publisherEvents exchange.Log[publisher.Event]
	// viewerCounts has, for each fault, the local viewers of each edge shortly before it.
	viewerCounts []exchange.Log[map[int]int]
	heartbeats   exchange.Log[struct{}]
	// initialTransferredBytes is indexed by process ID.
	initialTransferredBytes map[int]uint64

	mutex   sync.Mutex
	partial Partial
}

// Run executes this machine's part of the scenario, and stops every process that it started.
func Run(ctx context.Context, options Options) (partial *Partial, err error) {
	r := &run{Options: options, viewerCounts: make([]exchange.Log[map[int]int], len(options.Scenario.Faults))}
	r.Cluster.HandlePublisherEvent = r.publisherEvents.Append
	r.Cluster.HasDefaultTCP = r.Playback.DefaultTCP
	if r.cluster, err = cluster.New(r.Scenario, r.Cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if err := loadgen.CheckMemory(r.Scenario, r.cluster.Layout.GetViewerShares(r.Cluster.MachineIndex)); err != nil {
		return nil, err
	}
	if r.Scenario.HasHLSViewers() {
		restore, tuningErr := r.cluster.AllowLargeBursts()
		if tuningErr != nil {
			r.reportStep("the edges lack a kernel setting of spillway tune, so HLS takes more CPU time: %v", tuningErr)
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	if r.isDistributed() {
		if r.server, err = r.publishObservations(ctx); err != nil {
			return nil, err
		}
		defer r.server.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.isDistributed() && r.Cluster.ViewerMachineCount == 0 {
		r.router = newRouter(ctx, r)
	}
	if err := r.startCluster(ctx); err != nil {
		return nil, err
	}
	if err := r.createGenerator(); err != nil {
		return nil, err
	}
	if err := r.executeScenario(ctx); err != nil {
		return nil, err
	}
	return r.finishPartial()
}

func (r *run) startCluster(ctx context.Context) error {
	r.reportStep("starting %d processes on %s", len(r.cluster.LocalNodes), r.cluster.GetHost())
	if wakeInterval := r.cluster.Config.Edge.WakeInterval; wakeInterval > 0 {
		r.reportStep("edges wake every %v with a timer slack of %v, which adds to join times", wakeInterval, r.cluster.GetTimerSlack())
	}
	if err := r.cluster.Start(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	r.readInitialUsage()
	r.Observer.HandleReady(r.cluster)
	delay := publisherStartDelay
	if !r.WarmUpStart.IsZero() {
		delay = time.Until(r.WarmUpStart)
	}
	if delay < 0 {
		r.invalidateRun("machine %d was ready %v after the start time", r.Cluster.MachineIndex, -delay.Round(time.Millisecond))
	}
	// Adding to the present time keeps the monotonic clock reading.
	r.start = time.Now().Add(delay + scenario.WarmUp)
	r.reportStep("nodes are ready; the measurement starts in %v", time.Until(r.start).Round(time.Second))
	return r.cluster.StartPublisher(r.start.Add(-scenario.WarmUp))
}

func (r *run) createGenerator() error {
	keys, err := r.cluster.GetSecrets().ReadTokenKeys()
	if err != nil {
		return err
	}
	config := loadgen.Config{
		Scenario:        r.Scenario,
		Playback:        r.Playback,
		Start:           r.start,
		ViewerAddresses: r.cluster.ViewerAddresses,
		HasMarkedEdges:  r.Cluster.HasServiceAddresses,
		TokenKey:        keys[0],
		RegionShares:    r.cluster.Layout.GetViewerShares(r.Cluster.MachineIndex),
		MachineIndex:    r.Cluster.MachineIndex,
		BindAddress:     r.cluster.GetHost(),
		ShardCount:      r.ShardCount,
		TimerSlack:      r.cluster.GetTimerSlack() / generatorSlackDivisor,
		SlotDuration:    r.cluster.GetTimerSlack(),
		Relays:          r.listRelays(),
		History:         r.History,
	}
	if config.TrustedAuthorities, err = r.cluster.GetSecrets().ReadTrustedAuthorities(); err != nil {
		return err
	}
	if r.NewGenerator == nil {
		r.NewGenerator = loadgen.New
	}
	if r.router != nil {
		config.Router = r.router
	}
	if r.generator, err = r.NewGenerator(config); err == nil && r.router != nil {
		exchange.ReceiveItems(r.server, handoffStreamName, r.router.receiveHandoff)
	}
	return err
}

// executeScenario runs the scenario and the read-back, and waits for the publisher's last observation.
func (r *run) executeScenario(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.followPublisher(ctx) })
	group.Go(func() error {
		if err := r.measureScenario(ctx); err != nil {
			return err
		}
		r.readFinalUsage()
		r.cluster.StopPublisher()
		defer r.publisherEvents.Close()
		return r.readBack(ctx)
	})
	return group.Wait()
}

// measureScenario runs everything that ends with the scenario's duration.
func (r *run) measureScenario(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{
		r.generator.Run, r.injectFaults, r.takeSamples, r.takeProfiles, r.reportProgress, r.sendHeartbeats, r.watchExternalOutages,
		r.serveDashboard, r.serveRelay,
	} {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (r *run) reportProgress(ctx context.Context) error {
	for at := time.Duration(0); at <= r.Scenario.Duration; at += progressInterval {
		if err := r.sleepUntil(ctx, at); err != nil {
			return err
		}
		r.Observer.HandleProgress(at, r.generator.GetProgress())
	}
	return nil
}

// sleepUntil returns at the scenario time at, or with the error of ctx.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) error {
	return wait.Sleep(ctx, at-r.getTime())
}

func (r *run) getTime() time.Duration { return time.Since(r.start) }

func (r *run) reportStep(format string, arguments ...any) {
	r.Observer.HandleStep(fmt.Sprintf(format, arguments...))
}

// invalidateRun records a reason for which the run's figures cannot be trusted.
func (r *run) invalidateRun(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.partial.InvalidReasons = append(r.partial.InvalidReasons, fmt.Sprintf(format, arguments...))
}
