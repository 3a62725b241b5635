package takeover

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// The first maxListingCount rounds of probes cover the former machine's last records. Later records are of working connections.
	maxListingCount = 3
	// probingPeriod exceeds the sum of repetitionPauses.
	probingPeriod = 15 * time.Second
)

// probeConnections makes the clients of the former machine send a packet, which ends or continues their connections.
func (e *endpoint) probeConnections(ctx context.Context) error {
	m := e.member
	sender, err := dataplane.OpenSender(e.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probingPeriod)
	context.AfterFunc(ctx, func() {
		cancel()
		sender.Close()
	})
	capture, err := e.binding.CaptureOrphans()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { capture.Close() })
	resolver := &orphanResolver{member: m, sender: sender, address: e.address, filter: newOrphanFilter()}
	m.receivers.Go(func() { resolver.reportOrphans(ctx, capture) })
	m.orphans.Store(resolver.filter)
	context.AfterFunc(ctx, func() { m.orphans.CompareAndSwap(resolver.filter, nil) })
	m.receivers.Go(func() { resolver.applyVerdicts(ctx) })
	m.receivers.Go(func() { e.shareVerdicts(ctx, resolver.filter) })
	var connections []dataplane.Connection
	listingCount, hasStrictTracking := 0, dataplane.HasStrictTracking()
	e.repeatAction(ctx, false, func() (err error) {
		if listingCount++; listingCount <= maxListingCount {
			connections = m.listConnections(e.address.Addr())
			e.shareOpenings(ctx, connections)
		}
		// Only the replicas have records at first. Sharing those that have come from them would multiply the datagrams.
		if hasStrictTracking && listingCount == 1 {
			e.shareConnections(ctx, connections)
		}
		// The records of the other servers can arrive later than the first rounds.
		if hasStrictTracking && listingCount <= 2*maxListingCount {
			err = dataplane.TrackConnections(e.address, m.listConnections(e.address.Addr()))
		}
		isFinal := listingCount == len(repetitionPauses)-1 // It is the first round after orphanPeriod.
		// Each machine has another order, so a verdict that another's probe has caused can still save this one's.
		sender.ProbeConnections(ctx, func(yield func(dataplane.Connection) bool) {
			for _, connection := range connections {
				if resolver.filter.needsProbe(time.Now(), connection.Client, isFinal) && !yield(connection) {
					return
				}
			}
		})
		return err
	})
	return nil
}

// shareVerdicts lets the other servers stop probing the connections that this one has ended. It returns when ctx ends.
func (e *endpoint) shareVerdicts(ctx context.Context, filter *orphanFilter) {
	for {
		select {
		case <-filter.hasEndedRecords:
			_ = wait.Sleep(ctx, replicationInterval) // The next iteration ends with ctx.
			e.sendRecords(datagramEndedConnections, filter.takeEndedRecords(), e.listOtherServers(ctx))
		case <-ctx.Done():
			return
		}
	}
}

// shareOpenings sends the unanswered ones among connections to every other server, because only the kernel knows a client's bucket.
func (e *endpoint) shareOpenings(ctx context.Context, connections []dataplane.Connection) {
	m, destinations := e.member, e.listOtherServers(ctx)
	for _, connection := range connections {
		if found, isUnanswered := m.openings.findOpening(connection); isUnanswered {
			for _, payload := range found.encodeDatagrams() {
				m.transport.sendDatagram(datagramOpening, payload, destinations...)
			}
		}
	}
}

// shareConnections lets every other server admit connections through its own firewall.
func (e *endpoint) shareConnections(ctx context.Context, connections []dataplane.Connection) {
	var records []byte
	for _, connection := range connections {
		records = appendRecord(records, connection)
	}
	e.sendRecords(datagramConnections, records, e.listOtherServers(ctx))
}

func (e *endpoint) sendRecords(datagramType byte, records []byte, destinations []netip.AddrPort) {
	for batch := range slices.Chunk(records, maxBatchLength) {
		e.member.transport.sendDatagram(datagramType, batch, destinations...)
	}
}

func (e *endpoint) listOtherServers(ctx context.Context) []netip.AddrPort {
	var serverIDs []lease.ID
	for _, server := range e.member.latestOrder.Load().Assignment.Servers {
		if server.ID != e.member.id {
			serverIDs = append(serverIDs, server.ID)
		}
	}
	return e.member.findPeerAddresses(ctx, serverIDs)
}
