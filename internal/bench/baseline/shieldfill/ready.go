package shieldfill

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

const regionShieldCount = 3

// MeasureReady publishes a channel through a region's shields to Options.EdgeCount
// edge relays in this process, which all fetch every rendition. It prints the time
// from the origin's commit of an entry until an edge holds the verified segment.
func MeasureReady(ctx context.Context, output io.Writer, options Options) error {
	return runWithCluster(ctx, fmt.Sprintf(scenarioFormat, regionShieldCount, 2), cluster.Options{Settings: options.Settings}, func(nodes deployment) error {
		ctx, cancel := context.WithCancel(ctx)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		edges := make([]*relay.Relay, options.EdgeCount)
		for index := range edges {
			edge, err := newEdgeRelay(nodes, fmt.Sprint("edge-", index))
			if err != nil {
				return err
			}
			edges[index] = edge
			group.Go(func() { edge.Run(ctx) })
			edge.GetWindow().WaitUntilConfirmed(ctx)
		}
		if err := nodes.StartPublisher(time.Now()); err != nil {
			return err
		}
		// The history's one entry and the first live one open the connections.
		const warmUpSequence = 2
		nextSequence := uint64(warmUpSequence + 1)
		if _, err := followEntries(ctx, edges, warmUpSequence, 1); err != nil {
			return err
		}
		return testbed.Compare(ctx, output, options.RoundCount, testbed.Contender{Name: "spillway", Measure: func(ctx context.Context) (testbed.Figures, error) {
			defer func() { nextSequence += uint64(options.SegmentCount) }()
			return followEntries(ctx, edges, nextSequence, options.SegmentCount)
		}})
	})
}

func newEdgeRelay(nodes deployment, name string) (*relay.Relay, error) {
	client, err := node.NewClient(nodes.Config, pki.RoleEdge, nil)
	return relay.New(relay.Options{
		Name: name, Upstreams: relay.ListShields(nodes.Config, nodes.Config.Regions[0].Name, name), Cache: nodes.Config.Edge.Cache,
		HTTPClient: client, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}), err
}

// followEntries makes every edge fetch count sequence numbers from firstSequence, as they are saved.
func followEntries(ctx context.Context, edges []*relay.Relay, firstSequence uint64, count int) (testbed.Figures, error) {
	var mutex sync.Mutex
	delays := make(map[string][]time.Duration)
	recordDelay := func(name string, edge *relay.Relay, entry *media.Entry) {
		delay := time.Since(edge.GetSavedTime(entry))
		mutex.Lock()
		defer mutex.Unlock()
		delays[name] = append(delays[name], delay)
	}
	for offset := range uint64(count) {
		var group errgroup.Group
		for _, edge := range edges {
			group.Go(func() error {
				entry, err := edge.GetEntry(ctx, channel, firstSequence+offset)
				if err != nil {
					return err
				}
				recordDelay("entry", edge, entry)
				for index := range entry.Renditions {
					group.Go(func() error {
						_, err := edge.GetSegment(ctx, entry, index, relay.Live)
						recordDelay("all renditions", edge, entry)
						if index == 0 {
							recordDelay("lowest rendition", edge, entry)
						}
						return err
					})
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	figures := testbed.Figures{}
	for name, durations := range delays {
		addQuantiles(figures, name, durations)
	}
	return figures, nil
}
