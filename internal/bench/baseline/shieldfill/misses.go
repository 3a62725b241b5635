package shieldfill

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// startTimeout bounds the wait for a server's first answer. Varnish compiles its configuration at start.
	startTimeout = 30 * time.Second
	pollInterval = 100 * time.Millisecond
)

// measuredRenditions are the smallest and the largest.
var measuredRenditions = []struct {
	name  string
	index int
}{{"0.1 MB", 0}, {"2 MB", 4}}

// target is a cache under test.
type target struct {
	name, url string
	newClient func() (*http.Client, error)
	// getFetchCount returns the number of segments that the cache has fetched from its origin.
	getFetchCount func(context.Context) float64
}

func newShieldTarget(nodes deployment) target {
	return target{
		name: "spillway", url: "https://" + nodes.Addresses[nodes.shieldIndexes[0]].String(),
		newClient:     func() (*http.Client, error) { return node.NewClient(nodes.Config, pki.RoleEdge, nil) },
		getFetchCount: func(ctx context.Context) float64 { return nodes.ReadTraffic(ctx).Origin.SegmentCount },
	}
}

// workload is the saved history, and a receive buffer per simulated edge.
type workload struct {
	options  Options
	entries  []*media.Entry
	segments map[string][]byte
	buffers  [][]byte
}

// loadWorkload reads the history from an origin replica, so that the shield stays cold.
func loadWorkload(ctx context.Context, nodes deployment, options Options) (*workload, error) {
	httpClient, err := node.NewClient(nodes.Config, pki.RoleShield, nil)
	if err != nil {
		return nil, err
	}
	replica := feed.NewClient(httpClient, "https://"+nodes.Config.Origins[0].Address)
	w := &workload{options: options, segments: make(map[string][]byte)}
	err = wait.PollUntilSuccess(ctx, pollInterval, startTimeout, func() (err error) {
		w.entries, err = replica.ListEntries(ctx, channel, 1, feed.MaxListCount)
		if usedCount := options.RoundCount * options.SegmentCount; err == nil && len(w.entries) <= usedCount {
			return fmt.Errorf("the history must have more than %d entries, got %d", usedCount, len(w.entries))
		}
		return err
	})
	maxLength := 0
	for index := 0; err == nil && index < len(w.entries)*len(measuredRenditions); index++ {
		request := feed.NewSegmentRequest(w.entries[index/len(measuredRenditions)], measuredRenditions[index%len(measuredRenditions)].index, feed.Live)
		w.segments[feed.FormatSegmentTarget(request)], err = replica.FetchSegment(ctx, request, func(feed.Progress) {})
		maxLength = max(maxLength, request.Length)
	}
	for range options.EdgeCount {
		w.buffers = append(w.buffers, bytes.Repeat([]byte{1}, maxLength))
	}
	return w, err
}

// connectTarget opens one connection per edge. Each run of the result uses the next unused sequence numbers.
func (w *workload) connectTarget(ctx context.Context, server target) (testbed.Contender, error) {
	clients := make([]*http.Client, w.options.EdgeCount)
	for index := range clients {
		var err error
		if clients[index], err = server.newClient(); err != nil {
			return testbed.Contender{}, err
		}
	}
	err := wait.PollUntilSuccess(ctx, pollInterval, startTimeout, func() error {
		_, err := w.requestConcurrently(ctx, server.url, clients, w.entries[0], len(w.entries[0].Renditions)-1)
		return err
	})
	unused := w.entries[1:]
	return testbed.Contender{Name: server.name, Measure: func(ctx context.Context) (testbed.Figures, error) {
		entries := unused[:w.options.SegmentCount]
		unused = unused[len(entries):]
		figures, initialCount := testbed.Figures{}, server.getFetchCount(ctx)
		for _, rendition := range measuredRenditions {
			var latencies []time.Duration
			for _, entry := range entries {
				burst, err := w.requestConcurrently(ctx, server.url, clients, entry, rendition.index)
				if err != nil {
					return nil, err
				}
				latencies = append(latencies, burst...)
			}
			addQuantiles(figures, rendition.name, latencies)
		}
		figures["fetches per segment"] = (server.getFetchCount(ctx) - initialCount) / float64(len(entries)*len(measuredRenditions))
		return figures, nil
	}}, err
}

// requestConcurrently returns each client's time from a common start to its last byte, and then verifies all bytes.
func (w *workload) requestConcurrently(ctx context.Context, url string, clients []*http.Client, entry *media.Entry, renditionIndex int) ([]time.Duration, error) {
	request := feed.NewSegmentRequest(entry, renditionIndex, feed.Live)
	path := feed.FormatSegmentTarget(request)
	expected := w.segments[path]
	latencies := make([]time.Duration, len(clients))
	var group errgroup.Group
	startTime := time.Now()
	for index, client := range clients {
		group.Go(func() error {
			// An allocation and a digest would take the clients longer than the servers need.
			err := feed.NewClient(client, url).DownloadBytes(ctx, request, 0, w.buffers[index][:len(expected)], func(feed.Progress) {})
			latencies[index] = time.Since(startTime)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, buffer := range w.buffers {
		if !bytes.HasPrefix(buffer, expected) {
			return nil, fmt.Errorf("client %d received wrong bytes for %s", index, path)
		}
	}
	return latencies, nil
}
