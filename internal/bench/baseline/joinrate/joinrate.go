// Package joinrate compares the placements per core of a steering node with
// those of HAProxy's bounded-load consistent hashing.
//
// Each server is a separate process on one core, and places requests for one
// channel on 60 edges over loopback. The other cores generate load.
package joinrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/system/process"
)

const (
	channelName = "final"
	// tokenCount distinct tokens are used in turn. Neither server caches a verification.
	tokenCount = 100_000
	// warmUpDuration covers a server's start and its first load reports.
	warmUpDuration = 2 * time.Second
	// replyTimeout is how long a client waits before it takes a request as lost.
	replyTimeout = 500 * time.Millisecond
)

// regionScenario only supplies addresses and secrets. Its edges are too large to fill.
const regionScenario = `
duration: 1s
regions: [{name: city, edges: [{count: 60, capacity: 100000Gbps, max_viewers: 100000000}]}]
channels: [{name: final, renditions: [8Mbps]}]
links: [{name: home, bandwidth: 20Mbps, rtt: 20ms}]
audience: [{viewers: {0s: 1}}]
`

// Options configures a comparison.
type Options struct {
	RoundCount int
	// Duration is the measured time of each run.
	Duration time.Duration
	// Concurrency is the number of requests in flight.
	Concurrency int
	// ComparesPrefixes replaces HAProxy by steering with a million client prefixes, and sends each join from a random one.
	ComparesPrefixes bool
	// Databases are MaxMind DB files for a third contender of that comparison.
	Databases []string
	// ComparesRights adds each contender of that comparison again, with revocations and session limits.
	ComparesRights bool
}

// comparison is the state that all runs share.
type comparison struct {
	Options
	cluster     *cluster.Cluster
	serverCores testbed.Cores
	tokens      []string
	// limits are those of the tokens. They are set only for a contender of addRights.
	limits auth.Limits
}

// Run measures the contenders alternately and prints the figures.
func Run(ctx context.Context, output io.Writer, options Options) (err error) {
	for _, program := range []string{"haproxy", "taskset"} {
		if _, err := exec.LookPath(program); err != nil && (program != "haproxy" || !options.ComparesPrefixes) {
			return fmt.Errorf("the comparison needs %s: %w", program, err)
		}
	}
	c := &comparison{Options: options}
	if c.serverCores, err = testbed.ReserveCores(1); err != nil {
		return err
	}
	runtime.SetDefaultGOMAXPROCS()
	region, err := scenario.Parse([]byte(regionScenario), scenario.Overrides{})
	if err != nil {
		return err
	}
	if c.cluster, err = cluster.New(region, cluster.Options{Settings: []string{"log_level=error"}}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.cluster.Close()) }()
	fmt.Fprintf(output, "server on core %d, %d requests in flight\n", c.serverCores[0], c.Concurrency)
	if c.ComparesPrefixes {
		contenders, err := c.listClientMapContenders()
		if err != nil {
			return err
		}
		for _, contender := range contenders {
			if c.ComparesRights {
				contenders = append(contenders, c.addRights(contender))
			}
		}
		return testbed.Compare(ctx, output, c.RoundCount, contenders...)
	}
	return testbed.Compare(ctx, output, c.RoundCount,
		testbed.Contender{Name: "haproxy without token check", Measure: func(ctx context.Context) (testbed.Figures, error) { return c.measureHAProxy(ctx, false) }},
		testbed.Contender{Name: "haproxy", Measure: func(ctx context.Context) (testbed.Figures, error) { return c.measureHAProxy(ctx, true) }},
		testbed.Contender{Name: "spillway", Measure: c.measureSteering},
	)
}

// mintTokens replaces c.tokens with tokens signed by key.
func (c *comparison) mintTokens(key []byte) (err error) {
	c.tokens = make([]string, tokenCount)
	for index := 0; index < tokenCount && err == nil; index++ {
		c.tokens[index], err = auth.MintToken(key, auth.Claims{
			Audience: auth.AudienceUDP, Subject: fmt.Sprint("viewer-", index),
			Channels: []string{channelName}, ExpiresAt: time.Now().Add(24 * time.Hour), Limits: c.limits,
		})
	}
	return err
}

// startProgram starts a program on the server's core, or else on the clients'. It ends with ctx, or with Kill.
func (c *comparison) startProgram(ctx context.Context, isServer bool, name string, arguments ...string) (*process.Process, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr = os.Stderr
	if isServer {
		c.serverCores.PinCommand(command)
	}
	return process.Start(command)
}

// outcomeCounts counts the outcomes that the clients of one run observe.
type outcomeCounts struct {
	// placedCount is the checked answers that name an edge; failedCount is refusals and timeouts.
	placedCount, failedCount atomic.Int64
	requestCount             atomic.Int64
}

func (t *outcomeCounts) getNextTokenIndex() int { return int(t.requestCount.Add(1) % tokenCount) }

// measureServer runs clientCount copies of runClient, which must end with its
// context, and relates their placements to the server's CPU time.
func (c *comparison) measureServer(ctx context.Context, server *process.Process, clientCount int, runClient func(context.Context, *outcomeCounts) error) (testbed.Figures, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var counts outcomeCounts
	group, ctx := errgroup.WithContext(ctx)
	for range clientCount {
		group.Go(func() error { return runClient(ctx, &counts) })
	}
	var start, end sample
	group.Go(func() (err error) {
		defer cancel()
		if start, err = takeSample(ctx, warmUpDuration, server, &counts); err == nil {
			end, err = takeSample(ctx, c.Duration, server, &counts)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	placedCount := float64(end.placedCount - start.placedCount)
	if placedCount == 0 {
		return nil, errors.New("the server placed no request")
	}
	footprint, err := usage.GetFootprint(server.GetID())
	if err != nil {
		return nil, err
	}
	seconds := end.time.Sub(start.time).Seconds()
	return testbed.Figures{
		"placements/CPU-second": placedCount / (end.cpuTime - start.cpuTime).Seconds(),
		"resident MiB":          float64(footprint.ProportionalBytes) / (1 << 20),
		"placements/s":          placedCount / seconds,
		"failures/s":            float64(end.failedCount-start.failedCount) / seconds,
	}, nil
}

type sample struct {
	time                     time.Time
	cpuTime                  time.Duration
	placedCount, failedCount int64
}

func takeSample(ctx context.Context, delay time.Duration, server *process.Process, counts *outcomeCounts) (sample, error) {
	select {
	case <-ctx.Done():
		return sample{}, context.Cause(ctx)
	case <-server.Done():
		return sample{}, errors.Join(errors.New("the server exited"), server.Wait())
	case <-time.After(delay):
	}
	cpuTime, err := usage.GetCPUTime(server.GetID())
	return sample{time.Now(), cpuTime, counts.placedCount.Load(), counts.failedCount.Load()}, err
}
