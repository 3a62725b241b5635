package throttled

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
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
	recoveryFactor, recoveryTime = 0.5, 5 * time.Second
	// A node has recovered from the second on in which it serves recoveredShare until maxRecoveryTime.
	recoveredShare, maxRecoveryTime = 0.98, 14 * time.Second
	// settleTime precedes the measurements of the calibration and of the overload.
	settleTime = 10 * time.Second
	// playlistFillTime precedes the first join. HLS players would otherwise wait for a playlist, be admitted last, and so be shed first.
	playlistFillTime = 7 * time.Second
	// shortDuration is the measured time of the calibration.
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
var Roles = []string{string(scenario.RoleEdge), string(scenario.RoleSteering), string(scenario.RoleShield), string(scenario.RoleOrigin)}

// Options configures the runs. Each combination of Roles, Audiences, Throttles and Factors is one.
type Options struct {
	Roles, Audiences, Throttles []string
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
		audiences := options.Audiences
		if role != string(scenario.RoleEdge) && role != string(scenario.RoleSteering) {
			audiences = []string{""}
		}
		for _, audience := range audiences {
			for _, throttle := range options.Throttles {
				for _, factor := range options.Factors {
					r := run{Options: options, role: scenario.Role(role), audience: audience, throttle: throttle, factor: factor, cores: cores}
					name := fmt.Sprintf("%s, %s, %gx", strings.TrimSpace(role+" "+audience), throttle, factor)
					contenders = append(contenders, testbed.Contender{Name: name, Measure: r.measureNode})
				}
			}
		}
	}
	return testbed.Compare(ctx, output, options.RoundCount, contenders...)
}

// run is one node under one throttle and load.
type run struct {
	Options
	role     scenario.Role
	audience string
	throttle string
	factor   float64
	cores    testbed.Cores

	nodes     *cluster.Cluster
	nodeIndex int
	// processIDs holds that of the node, or those of all three replicas.
	processIDs []int
	clients    *clients
}

func (r run) measureNode(ctx context.Context) (_ testbed.Figures, err error) {
	load := workloads[r.role]
	plan, err := scenario.Parse(fmt.Appendf(nil, scenarioFormat, load.edgeCount, load.renditions), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	options := cluster.Options{Executable: r.Executable, MayBeEarlierVersion: r.Executable != "", Settings: append([]string{"edge.workers=1"}, r.Settings...), PrepareCommand: r.cores.PinRole(r.role)}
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
	r.nodeIndex = plan.ListNodes(r.role, scenario.Any)[0]
	for _, index := range plan.ListNodes(r.role, scenario.Any) {
		if index == r.nodeIndex || r.role == scenario.RoleOrigin {
			r.processIDs = append(r.processIDs, r.nodes.GetProcessID(index))
		}
	}
	if r.audience == audienceHLS {
		load.limit /= hlsPeriod
	}
	if r.clients, err = newClients(r.nodes, r.Scale*load.limit, r.audience); err != nil {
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
	share, endThrottle, err := startThrottle(ctx, r.throttle, r.processIDs, r.cores, control.coreFraction/calibrationFactor)
	if err != nil {
		return nil, err
	}
	defer endThrottle()
	var profiler sync.WaitGroup
	defer profiler.Wait()
	if r.ProfileDirectory != "" {
		profiler.Go(func() { r.saveProfile(ctx) })
	}
	var calls operator
	var caller sync.WaitGroup
	operatorCtx, stopOperator := context.WithCancel(ctx)
	caller.Go(func() { calls.callNode(operatorCtx, r.nodes.AdminClient, r.nodes.Addresses[r.nodeIndex].String()) })
	overloaded, err := r.measurePhase(ctx, r.factor, settleTime, r.Duration)
	if stopOperator(); err != nil {
		return nil, err
	}
	recoveryDuration, recoveredServed, err := r.measureRecovery(ctx)
	caller.Wait()
	// A throttle is not exact, so a node that got more than its share is held to what it got.
	share = max(share, overloaded.coreFraction)
	return testbed.Figures{
		"control_served": control.shares[outcomeServed], "allowed_cores": share, "used_cores": overloaded.coreFraction,
		"useful_work": overloaded.workRate / (control.workRate * share / control.coreFraction),
		"served":      overloaded.shares[outcomeServed], "unanswered": overloaded.shares[outcomeUnanswered],
		"hls_served": overloaded.hlsShares[outcomeServed], "hls_unanswered": overloaded.hlsShares[outcomeUnanswered],
		"recovered_served": recoveredServed, "recovery_s": recoveryDuration.Seconds(),
		"operator_failures": float64(calls.failureCount) / float64(max(calls.callCount, 1)), "operator_max_s": calls.longestDuration.Seconds(),
	}, err
}

// measureRecovery lets the load fall. It returns the time until the node has recovered, and the share that it serves from recoveryTime on.
func (r run) measureRecovery(ctx context.Context) (duration time.Duration, servedShare float64, err error) {
	var sampleCount float64
	for elapsed := time.Second; elapsed <= maxRecoveryTime; elapsed += time.Second {
		sample, err := r.measurePhase(ctx, recoveryFactor, 0, time.Second)
		if err != nil {
			return 0, 0, err
		}
		if sample.shares == [outcomeCount]float64{} {
			continue
		}
		if sample.shares[outcomeServed] < recoveredShare {
			duration = elapsed
		}
		if elapsed > recoveryTime {
			servedShare, sampleCount = servedShare+sample.shares[outcomeServed], sampleCount+1
		}
	}
	return duration, servedShare / max(sampleCount, 1), nil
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
	r.takeCounts(duration)
	firstTime, firstErr := r.getCPUTime()
	sleepErr := wait.Sleep(ctx, duration)
	lastTime, lastErr := r.getCPUTime()
	result := r.takeCounts(duration)
	result.coreFraction = (lastTime - firstTime).Seconds() / duration.Seconds()
	return result, errors.Join(firstErr, sleepErr, lastErr)
}

func (r run) getCPUTime() (sum time.Duration, err error) {
	for _, processID := range r.processIDs {
		duration, readErr := usage.GetCPUTime(processID)
		sum, err = sum+duration, errors.Join(err, readErr)
	}
	return sum, err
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
