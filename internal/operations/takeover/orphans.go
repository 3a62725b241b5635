package takeover

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// orphanPeriod after a takeover, the connections of other machines can be continued. The last probes follow it, and reset the rest.
	orphanPeriod = 6 * time.Second
	// orphanRetryInterval merges the answers to the probes of several machines.
	orphanRetryInterval = 90 * time.Millisecond
	// verdictTimeout is how long the node's lookup may take. A report within it would only lengthen the node's queue.
	verdictTimeout = time.Second
	// maxOrphanCount bounds the connections that one takeover tracks.
	maxOrphanCount         = 1 << 17
	maxPendingVerdictCount = 4096
)

// ApplyVerdict takes the node's answer to Node.ReportOrphan. It never blocks.
func (a *Agent) ApplyVerdict(verdict *supervision.Verdict) {
	a.mutex.Lock()
	m := a.membersByAddress[verdict.Orphan.Server.Addr()]
	a.mutex.Unlock()
	if m != nil {
		select {
		case m.verdicts <- verdict:
		default: // The next probe reports the orphan again.
		}
	}
}

// ListReplicas returns the edges that should get copies of the node's responses. Each machine omits itself from the same
// order of candidates, so these are among any successor and its replicaCount replicas.
func (a *Agent) ListReplicas() supervision.Replicas {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	replicas := supervision.Replicas{}
	for address, m := range a.membersByAddress {
		if addresses := m.listReplicaAddresses(); addresses != nil {
			replicas[address] = addresses[:min(len(addresses), replicaCount-1)]
		}
	}
	return replicas
}

func (m *member) listReplicaAddresses() (addresses []string) {
	for _, replica := range m.latestOrder.Load().replicas {
		addresses = append(addresses, m.plan.Load().addresses[replica.ID])
	}
	return addresses
}

// newListenConfig has the node's socket options, and lets it read the sequence numbers of its connections.
func newListenConfig() *net.ListenConfig {
	listenConfig := viewerhttp.NewListenConfig(slog.New(slog.DiscardHandler)) // The node has logged the same warnings.
	setOptions := listenConfig.Control
	listenConfig.Control = func(network, address string, socket syscall.RawConn) error {
		_ = tcprepair.ExposeSequenceNumbers(socket) // The node reports a connection whose state it cannot read.
		return setOptions(network, address, socket)
	}
	return listenConfig
}

// orphanAction is what a captured segment calls for.
type orphanAction int

const (
	orphanIgnore orphanAction = iota
	orphanProbe
	orphanReport
)

// orphanFilter selects the segments that state a client's final position. The acknowledgments of data that the former
// machine still has in flight do not: a socket that is restored too early can never catch up with its client.
// It is safe for concurrent use.
type orphanFilter struct {
	mutex   sync.Mutex
	orphans map[netip.AddrPort]orphanState
}

func newOrphanFilter() *orphanFilter { return &orphanFilter{orphans: map[netip.AddrPort]orphanState{}} }

type orphanState struct {
	acknowledgment uint32
	window         uint16
	// A segment with reportedAcknowledgment is not reported again before retryTime.
	reportedAcknowledgment uint32
	retryTime, probeTime   time.Time
	isRestored             bool
}

// recordVerdict lets the next answer of client be reported, because the segments of a verdict can be lost. A restored socket repeats its own.
func (f *orphanFilter) recordVerdict(now time.Time, client netip.AddrPort, isRestored bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if state, isKnown := f.orphans[client]; isKnown {
		state.retryTime, state.isRestored = now.Add(orphanRetryInterval), state.isRestored || isRestored
		f.orphans[client] = state
	}
}

// selectUnresolved omits the connections that this machine has restored, or is about to resolve.
func (f *orphanFilter) selectUnresolved(now time.Time, connections []dataplane.Connection) []dataplane.Connection {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(connections), func(connection dataplane.Connection) bool {
		state := f.orphans[connection.Client]
		return state.isRestored || state.retryTime.Sub(now) > orphanRetryInterval
	})
}

func (f *orphanFilter) selectAction(now time.Time, segment *tcprepair.Segment) (action orphanAction) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state, isKnown := f.orphans[segment.Client]
	if segment.Flags&tcprepair.FlagRST != 0 || !isKnown && len(f.orphans) >= maxOrphanCount {
		return orphanIgnore
	}
	// A probe queues behind the former machine's packets. A client without duplicate SACK repeats itself in the answer.
	// One that sends a request, or closes, needs no more of the previous response.
	isFinal := segment.AnswersProbe || segment.Flags&(tcprepair.FlagPSH|tcprepair.FlagFIN) != 0 ||
		isKnown && segment.Acknowledgment == state.acknowledgment && segment.Window == state.window
	switch {
	case isFinal && (segment.Acknowledgment != state.reportedAcknowledgment || !now.Before(state.retryTime)):
		state.reportedAcknowledgment, state.retryTime, action = segment.Acknowledgment, now.Add(verdictTimeout), orphanReport
	case !isFinal && now.Sub(state.probeTime) >= orphanRetryInterval:
		state.probeTime, action = now, orphanProbe
	}
	state.acknowledgment, state.window = segment.Acknowledgment, segment.Window
	f.orphans[segment.Client] = state
	return action
}

// orphanResolver asks the local node about the connections that reach this machine after a takeover, and applies its verdicts.
type orphanResolver struct {
	member  *member
	sender  *dataplane.Sender
	address netip.AddrPort
	filter  *orphanFilter

	failureLog sync.Once
}

// reportOrphans returns when capture is closed.
func (o *orphanResolver) reportOrphans(ctx context.Context, capture *dataplane.Capture) {
	capture.ReadPackets(func(packet *dataplane.Packet) {
		segment := packet.Segment
		switch action := o.filter.selectAction(time.Now(), &segment); {
		case action == orphanProbe:
			o.sender.SendSegment(segment.Client.Addr(), segment.BuildProbe())
		case action == orphanIgnore:
		case o.continueOpening(ctx, &segment):
			o.filter.recordVerdict(time.Now(), segment.Client, false)
		case o.member.entry.Role == pki.RoleEdge:
			o.member.node.ReportOrphan(&supervision.Orphan{Segment: segment, Replicas: o.member.listReplicaAddresses()}, nil)
		default: // A steering node speaks HTTP/2, and has no checkpoints.
			o.sender.SendSegment(segment.Client.Addr(), segment.BuildReset())
			o.filter.recordVerdict(time.Now(), segment.Client, false)
		}
	})
}

// continueOpening passes the node a connection whose client has received nothing, like a new one. It returns false for any other.
func (o *orphanResolver) continueOpening(ctx context.Context, orphan *tcprepair.Segment) bool {
	found, isUnanswered := o.member.openings.findOpening(dataplane.Connection{Server: orphan.Server.Addr(), Client: orphan.Client, ServerSequence: orphan.Acknowledgment})
	if !isUnanswered || !found.hasInputBefore(orphan.Sequence) || orphan.HoleLength > 0 || orphan.Flags&tcprepair.FlagFIN != 0 {
		return false
	}
	start := *orphan
	start.Sequence = found.ClientSequence
	if connection := o.restoreConnection(&start, found.parameters, found.assembleInput()); connection != nil {
		o.member.receivers.Go(func() {
			defer connection.Close()
			_ = o.member.node.PassConnection(ctx, connection) // It fails only when ctx ends.
		})
	}
	return true
}

func (o *orphanResolver) applyVerdicts(ctx context.Context) {
	for {
		select {
		case verdict := <-o.member.verdicts:
			if verdict.Orphan.Server == o.address { // The node is not privileged to use another port.
				o.applyVerdict(ctx, verdict)
			}
		case <-ctx.Done():
			return
		}
	}
}

// applyVerdict fills a hole with raw segments, because tcprepair.RestoreConnection needs a client without one.
func (o *orphanResolver) applyVerdict(ctx context.Context, verdict *supervision.Verdict) {
	orphan, client := &verdict.Orphan, verdict.Orphan.Client.Addr()
	o.filter.recordVerdict(time.Now(), orphan.Client, false)
	switch {
	case o.continueOpening(ctx, orphan): // Another machine has sent it during the node's lookup.
	case verdict.Parameters == nil || verdict.Parameters.MSS == 0 || orphan.Flags&tcprepair.FlagFIN != 0:
		o.sender.SendSegment(client, orphan.BuildReset())
	case len(verdict.Data) > 0:
		for offset, length := 0, int(verdict.Parameters.MSS); offset < len(verdict.Data); offset += length {
			o.sender.SendSegment(client, orphan.BuildData(offset, verdict.Data[offset:min(offset+length, len(verdict.Data))]))
		}
		o.sender.SendSegment(client, orphan.BuildProbe())
	default:
		if connection := o.restoreConnection(orphan, *verdict.Parameters, nil); connection != nil {
			o.member.node.ReportOrphan(&supervision.Orphan{Segment: *orphan}, connection)
			connection.Close()
			o.filter.recordVerdict(time.Now(), orphan.Client, true)
		}
		if verdict.IsComplete {
			// The socket has no sample of the round trip, so it would repeat a lost FIN only after 1 s.
			o.sender.SendSegment(client, orphan.BuildFIN())
		}
	}
}

// restoreConnection returns nil if the connection exists already, or after it has reset it.
func (o *orphanResolver) restoreConnection(orphan *tcprepair.Segment, parameters tcprepair.Parameters, input []byte) *net.TCPConn {
	connection, err := tcprepair.RestoreConnection(context.Background(), orphan, parameters, input, newListenConfig().Control)
	if err != nil && !errors.Is(err, syscall.EADDRNOTAVAIL) {
		o.failureLog.Do(func() { o.member.logger.Warn("cannot restore a connection", "address", orphan.Server, "error", err) })
		o.sender.SendSegment(orphan.Client.Addr(), orphan.BuildReset())
	}
	return connection
}
