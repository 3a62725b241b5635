package throttled

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// answerTimeout is the promise for a viewer: a segment or a refusal within this time.
	answerTimeout = 5 * time.Second
	// A join counts by its state after joinTimeout. Until joinLifetime its client goes on trying.
	joinTimeout, joinLifetime = 2 * time.Second, 4 * time.Second
	// A population grows by its limit in rampTime.
	rampTime = time.Second
)

// workload is the load on one role. Its limit is in viewers, joins per second, edges or publishers.
type workload struct {
	limit      float64
	edgeCount  int
	renditions string
	run        func(*clients, context.Context)
}

var workloads = map[scenario.Role]workload{
	scenario.RoleEdge:     {500, 1, "1Mbps", func(c *clients, ctx context.Context) { c.runPopulation(ctx, c.runViewer) }},
	scenario.RoleSteering: {120, 3, "2Mbps", (*clients).runJoins},
	scenario.RoleShield:   {60, 1, "400kbps, 1Mbps, 2.5Mbps, 5Mbps, 8Mbps", func(c *clients, ctx context.Context) { c.runPopulation(ctx, c.runEdge) }},
	scenario.RoleOrigin:   {3, 1, "200kbps", func(c *clients, ctx context.Context) { c.runPopulation(ctx, c.runPublisher) }},
}

// outcome is what a client has got from the node.
type outcome int

const (
	outcomeUnanswered outcome = iota
	outcomeRefused
	outcomeServed
	outcomeCount
)

// clients is the load of one run, and what it has observed.
type clients struct {
	nodes      *cluster.Cluster
	tlsConfig  *tls.Config
	tokenKey   []byte
	limit      float64
	audience   string
	goroutines sync.WaitGroup

	load, workCount atomic.Int64
	all, hls        outcomeCounts
}

func newClients(nodes *cluster.Cluster, limit float64, audience string) (*clients, error) {
	authorities, authoritiesErr := nodes.GetSecrets().ReadTrustedAuthorities()
	keys, keysErr := nodes.GetSecrets().ReadTokenKeys()
	if err := errors.Join(authoritiesErr, keysErr); err != nil {
		return nil, err
	}
	c := &clients{nodes: nodes, tlsConfig: &tls.Config{RootCAs: authorities, ServerName: "localhost"}, tokenKey: keys[0], limit: limit, audience: audience}
	c.setLoad(1)
	return c, nil
}

func (c *clients) setLoad(factor float64) { c.load.Store(max(int64(factor*c.limit), 1)) }

type outcomeCounts [outcomeCount]atomic.Int64

// takeShares returns the share of each outcome since the previous call.
func (c *outcomeCounts) takeShares() (shares [outcomeCount]float64) {
	var sum float64
	for index := range shares {
		shares[index] = float64(c[index].Swap(0))
		sum += shares[index]
	}
	for index := range shares {
		shares[index] /= max(sum, 1)
	}
	return shares
}

func (c *clients) countOutcome(isHLS bool, result outcome) {
	if c.all[result].Add(1); isHLS {
		c.hls[result].Add(1)
	}
}

// runPopulation keeps c.load calls of runClient running. When the load falls, random ones end.
func (c *clients) runPopulation(ctx context.Context, runClient func(ctx context.Context, index int)) {
	var cancels []context.CancelFunc
	interval := time.Duration(float64(rampTime) / c.limit)
	for index, dueTime := 0, time.Now(); wait.SleepUntil(ctx, dueTime) == nil; dueTime = dueTime.Add(interval) {
		switch count := int(c.load.Load()); {
		case len(cancels) < count:
			clientContext, cancel := context.WithCancel(ctx)
			clientIndex := index
			cancels, index = append(cancels, cancel), index+1
			c.goroutines.Go(func() { runClient(clientContext, clientIndex) })
		case len(cancels) > count:
			rand.Shuffle(len(cancels), func(i, j int) { cancels[i], cancels[j] = cancels[j], cancels[i] })
			for _, cancel := range cancels[count:] {
				cancel()
			}
			cancels = cancels[:count]
		}
	}
}

func (c *clients) runViewer(ctx context.Context, index int) {
	c.playChannel(ctx, index, c.watchClient(ctx, c.isHLS(index)))
}

// watchClient counts the outcome of one client once a second until ctx ends.
func (c *clients) watchClient(ctx context.Context, isHLS bool) reportFunc {
	// The times are in Unix nanoseconds.
	var endTimes [outcomeCount]atomic.Int64
	c.goroutines.Go(func() {
		for delay := answerTimeout; wait.Sleep(ctx, delay) == nil; delay = time.Second {
			result := outcomeServed
			for result > outcomeUnanswered && time.Now().UnixNano() > endTimes[result].Load() {
				result--
			}
			c.countOutcome(isHLS, result)
		}
	})
	return func(result outcome, retryAfter time.Duration) {
		if endTimes[result].Store(time.Now().Add(retryAfter + answerTimeout).UnixNano()); result == outcomeServed {
			c.workCount.Add(1)
		}
	}
}

// runJoins starts c.load joins per second, whatever becomes of the earlier ones.
func (c *clients) runJoins(ctx context.Context) {
	for index, dueTime := 0, time.Now(); wait.SleepUntil(ctx, dueTime) == nil; index++ {
		startTime := dueTime
		c.goroutines.Go(func() { c.runJoin(ctx, index, startTime) })
		dueTime = dueTime.Add(time.Second / time.Duration(c.load.Load()))
	}
}

// runJoin plays one segment.
func (c *clients) runJoin(ctx context.Context, index int, startTime time.Time) {
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(joinLifetime))
	defer cancel()
	var best atomic.Int64
	c.playChannel(ctx, index, func(result outcome, _ time.Duration) {
		if time.Since(startTime) <= joinTimeout && int64(result) > best.Load() {
			best.Store(int64(result))
		}
		if result == outcomeServed {
			cancel()
		}
	})
	if c.countOutcome(c.isHLS(index), outcome(best.Load())); outcome(best.Load()) == outcomeServed {
		c.workCount.Add(1)
	}
}
