package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/publisher"
)

const (
	// readBackTimeout covers the recovery of a replica that restarts at the end of the run.
	// It applies to the time without progress, so a long history does not exhaust it.
	readBackTimeout       = 30 * time.Second
	readBackRetryInterval = 200 * time.Millisecond
	// replicaTimeout moves on from a replica that is cut off.
	replicaTimeout      = 5 * time.Second
	readBackParallelism = 4
)

// readBack fetches every acknowledged segment from the origin, and gives the checker the digests of what came back.
func (r *run) readBack(ctx context.Context) error {
	if r.getPublisherMachine() != r.Cluster.MachineIndex {
		return nil
	}
	httpClient, err := node.NewClient(r.cluster.Config, pki.RoleShield, nil)
	if err != nil {
		return err
	}
	defer httpClient.CloseIdleConnections()
	var replicas []*feed.Client
	for _, origin := range r.Scenario.ListNodes(scenario.RoleOrigin, scenario.Any) {
		replicas = append(replicas, feed.NewClient(httpClient, "https://"+r.cluster.Addresses[origin].String()))
	}
	results := listAcknowledged(r.publisherEvents.List())
	r.reportStep("reading back %d saved sequence numbers", len(results))

	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(readBackTimeout, cancel)
	defer timeout.Stop()
	var group errgroup.Group
	group.SetLimit(readBackParallelism)
	for index := range results {
		group.Go(func() error {
			if readFromAnyReplica(readCtx, replicas, &results[index]) {
				timeout.Reset(readBackTimeout)
			}
			return nil
		})
	}
	_ = group.Wait() // A segment that could not be read is a result, not an error.
	r.generator.RecordReadBack(results)
	return ctx.Err()
}

// listAcknowledged returns one ReadBack with zero digests for each acknowledged sequence number.
func listAcknowledged(events []publisher.Event) []history.ReadBack {
	var results []history.ReadBack
	isListed := map[sequenceKey]bool{}
	for _, event := range events {
		if key := (sequenceKey{event.Channel, event.Sequence}); event.Type == publisher.EventAcknowledged && !isListed[key] {
			isListed[key] = true
			results = append(results, history.ReadBack{Channel: event.Channel, Sequence: event.Sequence})
		}
	}
	return results
}

// readFromAnyReplica fills in result.Digests, and reports whether it got a definite answer before ctx ended.
func readFromAnyReplica(ctx context.Context, replicas []*feed.Client, result *history.ReadBack) bool {
	for ctx.Err() == nil {
		for _, replica := range replicas {
			digests, err := readEntry(ctx, replica, result.Channel, result.Sequence)
			if err == nil || feed.IsDefinite(err) {
				result.Digests = digests
				return true
			}
		}
		time.Sleep(readBackRetryInterval)
	}
	return false
}

// readEntry looks the sequence number up in the timeline, as a replay would, and hashes its segments.
func readEntry(ctx context.Context, replica *feed.Client, channel string, sequence uint64) ([]media.Digest, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	entries, err := replica.ListEntries(ctx, channel, sequence, 1)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, feed.ErrUnavailable
	}
	digests := make([]media.Digest, entries[0].CountSegments())
	for index := range digests {
		if entries[0].GetSegment(index).IsGap() {
			continue
		}
		segment, err := replica.FetchSegment(ctx, feed.NewSegmentRequest(entries[0], index, feed.Replay), func(feed.Progress) {})
		if err != nil {
			return nil, err
		}
		digests[index] = media.ComputeDigest(segment)
	}
	return digests, nil
}
