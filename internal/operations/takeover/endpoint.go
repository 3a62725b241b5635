package takeover

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// replicationInterval is the longest that a record waits for others to share its datagram.
	replicationInterval = 20 * time.Millisecond
	// maxRecordRate, per second, keeps a flood of forged packets from displacing the replicas' renewals.
	maxRecordRate, maxRecordBurst = 100_000, 2048
	acceptRetryInterval           = 100 * time.Millisecond
)

// Announcements and probes are repeated after each of these pauses, for lost packets and for servers that were not yet prepared.
// The later ones cover a takeover.command that is slow.
var repetitionPauses = []time.Duration{
	0, 30 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond, time.Second, 2 * time.Second, 2 * time.Second, 2 * time.Second,
}

// endpoint is one service address on this machine, with the goroutines that work for it.
type endpoint struct {
	member  *member
	address netip.AddrPort
	binding *dataplane.Binding
	// linkIndex is that of the interface on which the captures are open.
	linkIndex int
	applied   order
	// orphanDeadline ends the orphanPeriod of the latest takeover. counterTime is that of the latest TakeCopiedLength.
	orphanDeadline, counterTime time.Time
	cancel, cancelRepetition    context.CancelFunc
	tasks                       sync.WaitGroup
}

func (e *endpoint) open() (err error) {
	m, link := e.member, e.member.link.Load()
	e.linkIndex = link.Index
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel, e.cancelRepetition = cancel, func() {}
	if e.binding, err = dataplane.NewBinding(link, m.entry.Name, e.address, m.isOwn); err != nil {
		return err
	}
	if !m.isOwn {
		listener, err := newListenConfig().Listen(ctx, "tcp", e.address.String())
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		e.tasks.Go(func() { e.passConnections(ctx, listener) })
	}
	capture, err := link.CaptureRequests(e.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { capture.Close() })
	m.receivers.Go(func() { e.replicateConnections(ctx, capture) })
	return nil
}

// close may follow a failed applyOrder.
func (e *endpoint) close() error {
	e.cancel()
	e.cancelRepetition()
	e.tasks.Wait()
	if e.applied.Holder == e.member.id {
		e.member.commands.setHolding(e.address.Addr(), false)
	}
	if e.binding == nil {
		return nil
	}
	return e.binding.Close()
}

func (e *endpoint) applyOrder(next *order) error {
	if e.binding == nil {
		if err := e.open(); err != nil {
			return err
		}
	}
	previous := e.applied
	isTakeover := (next.Holder != previous.Holder || next.Assignment != previous.Assignment) && next.Holder != 0 && next.IsServing
	if isTakeover {
		e.orphanDeadline = time.Now().Add(orphanPeriod)
	}
	state := e.buildState(next)
	// A reload of the firewall may have deleted the table.
	if err := e.binding.SetState(state); err != nil && (e.member.link.Load().Index != e.linkIndex || e.repairBinding(dataplane.DriftRules) != nil) {
		return err
	}
	if time.Since(e.counterTime) >= supervision.TrafficInterval {
		copiedLength, _ := e.binding.TakeCopiedLength() // The next SetState reports a missing table.
		e.member.transport.sentLength.Add(copiedLength)
		e.counterTime = time.Now()
	}
	if e.applied = *next; state.IsHolder != (previous.Holder == e.member.id) {
		e.member.commands.setHolding(e.address.Addr(), state.IsHolder)
	}
	if !isTakeover {
		return nil
	}
	e.cancelRepetition()
	ctx, cancel := context.WithCancel(context.Background())
	e.cancelRepetition = cancel
	if state.IsHolder && !e.member.settings.IsRouted {
		// A virtual machine whose clock stood still in a pause can answer one more request, so a successor never stops.
		e.repeatAction(ctx, !e.member.isOwn, func() error { return e.member.link.Load().Announce(e.address.Addr()) })
	}
	return e.probeConnections(ctx)
}

func (e *endpoint) buildState(next *order) (state dataplane.State) {
	if !next.IsServing {
		return state
	}
	state.Expiry, state.IsHolder = e.member.startTime.Add(next.Expiry), next.Holder == e.member.id
	state.IsReturning, state.HoldsOrphans = state.IsHolder && next.IsReturning, time.Now().Before(e.orphanDeadline)
	state.PassesCloses = next.passesCloses
	for bucket := range lease.BucketCount {
		if server := next.Assignment.GetServer(bucket); server.ID != e.member.id {
			state.Servers[bucket] = server.HardwareAddress
		}
	}
	replicas := next.replicas
	if state.IsReturning {
		replicas = slices.Concat(replicas, next.Assignment.Servers[:]) // See handleMirroredPacket.
	}
	for _, replica := range replicas {
		if replica.HardwareAddress != (dataplane.HardwareAddress{}) && !slices.Contains(state.Replicas, replica.HardwareAddress) {
			state.Replicas = append(state.Replicas, replica.HardwareAddress)
		}
	}
	state.WithholdsBacklogResets = next.CanFailOver && len(state.Replicas) > 0
	return state
}

func (e *endpoint) repeatAction(ctx context.Context, isEndless bool, action func() error) {
	e.tasks.Go(func() {
		for index := 0; index < len(repetitionPauses) || isEndless; index++ {
			if wait.Sleep(ctx, repetitionPauses[min(index, len(repetitionPauses)-1)]) != nil {
				return
			}
			// The fence refuses the packets of a machine that has lost the address meanwhile.
			if err := action(); err != nil && e.member.latestOrder.Load().Holder == e.member.id {
				e.member.logger.Warn("cannot send from a service address", "address", e.address, "error", err)
			}
		}
	})
}

func (e *endpoint) passConnections(ctx context.Context, listener net.Listener) {
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		if err != nil {
			_ = wait.Sleep(ctx, acceptRetryInterval) // The loop condition tests ctx.
			continue
		}
		_ = e.member.node.PassConnection(ctx, connection.(*net.TCPConn)) // It fails only when ctx ends.
		connection.Close()
	}
}

// replicateConnections returns when capture is closed. It is no part of open, which would wait for the kernel to set up the capture's memory.
func (e *endpoint) replicateConnections(ctx context.Context, capture *dataplane.Capture) {
	m, limiter := e.member, rate.NewLimiter(maxRecordRate, maxRecordBurst)
	var records []byte
	replicate := func(connections []dataplane.Connection) {
		if !m.isOwn {
			for _, connection := range connections {
				m.clients.SetValue(connection.Client.Addr(), struct{}{})
			}
		}
		// A connection's next request makes up for a record that is dropped.
		connections, records = connections[max(len(connections)-int(limiter.Tokens()), 0):], records[:0]
		limiter.AllowN(time.Now(), len(connections))
		for _, connection := range connections {
			records = appendRecord(records, connection)
		}
		var replicas []lease.ID
		for _, replica := range m.latestOrder.Load().replicas {
			replicas = append(replicas, replica.ID)
		}
		e.sendRecords(datagramConnections, records, m.findPeerAddresses(ctx, replicas))
	}
	if err := capture.ReadConnections(replicationInterval, replicate); err != nil {
		m.logger.Error("cannot read the requests to a service address, so its successors will not probe their connections", "address", e.address, "error", err)
	}
}
