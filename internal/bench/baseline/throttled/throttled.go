// Package throttled measures the useful work of an edge, a steering node or a shield
// that is offered several times the load that its CPU time allows.
package throttled

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	channelName = "final"
	// calibrationFactor times the limit is served without a throttle, which gives the CPU time of a unit of work.
	calibrationFactor = 3
	// recoveryFactor times the limit remains when the load falls. Everyone must be served recoveryTime later.
	recoveryFactor, recoveryTime = 0.5, 10 * time.Second
	// settleTime precedes the measurements of the calibration and of the overload.
	settleTime = 10 * time.Second
	// playlistFillTime precedes the first join. HLS players would otherwise wait for a playlist, be admitted last, and so be shed first.
	playlistFillTime = 7 * time.Second
	// shortDuration is the measured time of the calibration and of the recovery.
	shortDuration = 6 * time.Second
)

// scenarioFormat only supplies the nodes and the channel. The CPU is the only limit of its edges.
const scenarioFormat = `
duration: 1h
regions: [{name: city, shields: 1, edges: [{count: %d, capacity: 1000Gbps, max_viewers: 1000000}]}]
channels: [{name: ` + channelName + `, renditions: [%s]}]
links: [{name: home, bandwidth: 20Mbps, rtt: 20ms}]
audience: [{viewers: {0s: 1}}]
`

// Roles lists the nodes that can be measured.
var Roles = []string{string(scenario.RoleEdge), string(scenario.RoleSteering), string(scenario.RoleShield)}

// Options configures the runs. Each combination of Roles, Throttles and Factors is one.
type Options struct {
	Roles, Throttles []string
	// Factors are the offered loads, as multiples of the limit.
	Factors    []float64
	RoundCount int
	// Duration is the measured time of the overload.
	Duration time.Duration
	// Scale multiplies each role's limit.
	Scale float64
	// Executable, if not empty, runs the nodes.
	Executable string
	Settings   []string
	// ProfileDirectory, if not empty, receives the logs of each run, and the node's profile and metrics.
	ProfileDirectory string
}

// Run prints the figures of each run, and their medians and ranges.
func Run(ctx context.Context, output io.Writer, options Options) error {
	cores, err := testbed.ReserveCores(1)
	if err != nil {
		return err
	}
	runtime.SetDefaultGOMAXPROCS()
	var contenders []testbed.Contender
	for _, role := range options.Roles {
		for _, throttle := range options.Throttles {
			for _, factor := range options.Factors {
				r := run{Options: options, role: scenario.Role(role), throttle: throttle, factor: factor, cores: cores}
				contenders = append(contenders, testbed.Contender{Name: fmt.Sprintf("%s, %s, %gx", role, throttle, factor), Measure: r.measureNode})
			}
		}
	}
	return testbed.Compare(ctx, output, options.RoundCount, contenders...)
}

// run is one node under one throttle and load.
type run struct {
	Options
	role     scenario.Role
	throttle string
	factor   float64
	cores    testbed.Cores

	nodes     *cluster.Cluster
	nodeIndex int
	clients   *clients
}

func (r run) measureNode(ctx context.Context) (_ testbed.Figures, err error) {
	load := workloads[r.role]
	plan, err := scenario.Parse(fmt.Appendf(nil, scenarioFormat, load.edgeCount, load.renditions), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	options := cluster.Options{Executable: r.Executable, Settings: append([]string{"edge.workers=1"}, r.Settings...), PrepareCommand: r.cores.PinRole(r.role)}
	if r.ProfileDirectory != "" {
		if options.Directory, err = os.MkdirTemp(r.ProfileDirectory, fmt.Sprintf("%s-%s-%g-", r.role, r.throttle, r.factor)); err != nil {
			return nil, err
		}
	}
	if r.nodes, err = cluster.New(plan, options); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, errors.Join(r.nodes.ListCrashes()...), r.nodes.Close()) }()
	if err := r.nodes.Start(ctx); err != nil {
		return nil, err
	}
	if err := r.nodes.StartPublisher(time.Now()); err != nil {
		return nil, err
	}
	if err := wait.Sleep(ctx, playlistFillTime); err != nil {
		return nil, err
	}
	r.nodeIndex = plan.ListNodes(r.role, 0)[0]
	if r.clients, err = newClients(r.nodes, r.Scale*load.limit); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer r.clients.goroutines.Wait()
	defer cancel()
	r.clients.goroutines.Go(func() { load.run(r.clients, ctx) })
	return r.measurePhases(ctx)
}

// measurePhases calibrates the node, throttles it, overloads it and lets the load fall.
func (r run) measurePhases(ctx context.Context) (testbed.Figures, error) {
	control, err := r.measurePhase(ctx, calibrationFactor, settleTime, shortDuration)
	if err != nil {
		return nil, err
	}
	if control.workRate == 0 {
		return nil, errors.New("the node served nobody without a throttle")
	}
	share, endThrottle, err := startThrottle(ctx, r.throttle, r.nodes.GetProcessID(r.nodeIndex), r.cores, control.coreFraction/calibrationFactor)
	if err != nil {
		return nil, err
	}
	defer endThrottle()
	var profiler sync.WaitGroup
	defer profiler.Wait()
	if r.ProfileDirectory != "" {
		profiler.Go(func() { r.saveProfile(ctx) })
	}
	overloaded, err := r.measurePhase(ctx, r.factor, settleTime, r.Duration)
	if err != nil {
		return nil, err
	}
	recovered, err := r.measurePhase(ctx, recoveryFactor, recoveryTime, shortDuration)
	// A throttle is not exact, so a node that got more than its share is held to what it got.
	share = max(share, overloaded.coreFraction)
	return testbed.Figures{
		"control_served": control.shares[outcomeServed], "allowed_cores": share, "used_cores": overloaded.coreFraction,
		"useful_work": overloaded.workRate / (control.workRate * share / control.coreFraction),
		"served":      overloaded.shares[outcomeServed], "unanswered": overloaded.shares[outcomeUnanswered],
		"hls_served": overloaded.hlsShares[outcomeServed], "hls_unanswered": overloaded.hlsShares[outcomeUnanswered],
		"recovered_served": recovered.shares[outcomeServed],
	}, err
}

// phase is the result of one measured period.
type phase struct {
	// workRate is in segments, joins or bytes per second.
	workRate, coreFraction float64
	shares, hlsShares      [outcomeCount]float64
}

func (r run) measurePhase(ctx context.Context, factor float64, delay, duration time.Duration) (phase, error) {
	r.clients.setLoad(factor)
	if err := wait.Sleep(ctx, delay); err != nil {
		return phase{}, err
	}
	processID := r.nodes.GetProcessID(r.nodeIndex)
	r.takeCounts(duration)
	firstTime, firstErr := usage.GetCPUTime(processID)
	sleepErr := wait.Sleep(ctx, duration)
	lastTime, lastErr := usage.GetCPUTime(processID)
	result := r.takeCounts(duration)
	result.coreFraction = (lastTime - firstTime).Seconds() / duration.Seconds()
	return result, errors.Join(firstErr, sleepErr, lastErr)
}

// takeCounts returns what the clients have observed in the duration since the previous call.
func (r run) takeCounts(duration time.Duration) phase {
	return phase{workRate: float64(r.clients.workCount.Swap(0)) / duration.Seconds(), shares: r.clients.all.takeShares(), hlsShares: r.clients.hls.takeShares()}
}

// saveProfile writes what the overloaded node answers. One that is too slow to answer leaves no file.
func (r run) saveProfile(ctx context.Context) {
	_ = wait.Sleep(ctx, settleTime)
	for _, file := range [][2]string{{"cpu.pprof", fmt.Sprint("/debug/pprof/profile?seconds=", int(r.Duration.Seconds()))}, {"metrics.txt", "/metrics"}} {
		if body, err := r.nodes.Fetch(ctx, r.nodeIndex, file[1]); err == nil {
			_ = os.WriteFile(filepath.Join(r.nodes.GetDirectory(), file[0]), body, 0o644)
		}
	}
}
