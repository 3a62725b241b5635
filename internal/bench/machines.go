package bench

import (
	"context"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/exchange"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/publisher"
)

const (
	publisherLogName = "publisher-events"
	heartbeatLogName = "heartbeats"

	// viewerCountLead is how long before a fault the machines count viewers, so that all have the sum in time.
	viewerCountLead = 500 * time.Millisecond
	// viewerCountTimeout invalidates a run in which a machine with viewers has failed.
	viewerCountTimeout = 10 * time.Second
)

func (r *run) isDistributed() bool { return len(r.Cluster.Hosts) > 1 }

func (r *run) getPublisherMachine() int {
	return r.cluster.Layout.NodeMachines[r.Scenario.ListNodes(scenario.RolePublisher, scenario.Any)[0]]
}

func formatViewerCountLogName(faultIndex int) string {
	return "viewer-counts-" + strconv.Itoa(faultIndex)
}

func (r *run) publishObservations(ctx context.Context) (*exchange.Server, error) {
	identity, err := r.cluster.GetSecrets().ReadIdentity(pki.RoleShield)
	if err != nil {
		return nil, err
	}
	server, err := exchange.Listen(ctx, r.getMachineAddress(r.Cluster.MachineIndex), identity)
	if err != nil {
		return nil, err
	}
	exchange.PublishLog(server, publisherLogName, &r.publisherEvents)
	exchange.PublishLog(server, heartbeatLogName, &r.heartbeats)
	for index := range r.viewerCounts {
		exchange.PublishLog(server, formatViewerCountLogName(index), &r.viewerCounts[index])
	}
	return server, nil
}

func (r *run) getMachineAddress(machine int) netip.AddrPort {
	return netip.AddrPortFrom(r.Cluster.Hosts[machine], r.cluster.GetBasePort())
}

// followLog follows a log of any machine; local is this machine's log of that name.
func followLog[T any](ctx context.Context, r *run, machine int, name string, local *exchange.Log[T], handle func(T)) error {
	if machine == r.Cluster.MachineIndex {
		return local.Follow(ctx, 0, handle)
	}
	return exchange.Follow(ctx, r.cluster.AdminClient, r.getMachineAddress(machine), name, handle)
}

// followPublisher passes the publisher's events to the checker, and inspects the copies. Their log ends after the
// read-back, so waiting for it also keeps this machine's origin replicas running until then.
func (r *run) followPublisher(ctx context.Context) error {
	followCtx, cancel := context.WithDeadline(ctx, r.start.Add(r.Scenario.Duration+2*readBackTimeout))
	defer cancel()
	inspector := newCopyInspector(r)
	err := followLog(followCtx, r, r.getPublisherMachine(), publisherLogName, &r.publisherEvents, func(event publisher.Event) {
		inspector.inspectAcknowledgement(event)
		r.generator.RecordPublisherEvent(event)
	})
	if followCtx.Err() == context.DeadlineExceeded {
		r.invalidateRun("the publisher's observations are incomplete: %v", err)
		r.generator.RecordTruncatedUploads()
		return nil
	} else if err != nil {
		return err
	}
	return inspector.inspectRecovery(ctx)
}

// countViewersBeforeFault returns each edge's viewers on the machines of the fault's region. In a valid run, every machine gets the same result.
func (r *run) countViewersBeforeFault(ctx context.Context, faultIndex int) ([]int, error) {
	fault := &r.Scenario.Faults[faultIndex]
	countTime := fault.At
	if r.isDistributed() {
		countTime -= viewerCountLead
	}
	if err := r.sleepUntil(ctx, countTime); err != nil {
		return nil, err
	}
	localCounts := map[int]int{}
	for edge, count := range r.generator.CountViewersByEdge() {
		if count > 0 {
			localCounts[edge] = count
		}
	}
	r.viewerCounts[faultIndex].Append(localCounts)
	r.viewerCounts[faultIndex].Close()

	followCtx, cancel := context.WithTimeout(ctx, viewerCountTimeout)
	defer cancel()
	var group errgroup.Group
	var mutex sync.Mutex
	totals := make([]int, r.Scenario.EdgeCount)
	for _, machine := range r.cluster.Layout.ListViewerMachines(fault.Region) {
		group.Go(func() error {
			return followLog(followCtx, r, machine, formatViewerCountLogName(faultIndex), &r.viewerCounts[faultIndex], func(counts map[int]int) {
				mutex.Lock()
				defer mutex.Unlock()
				for edge := range totals {
					totals[edge] += counts[edge]
				}
			})
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		r.invalidateRun("machine %d may have selected other edges for the fault at %v: %v", r.Cluster.MachineIndex, fault.At, err)
	}
	return totals, ctx.Err()
}
