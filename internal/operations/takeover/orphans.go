package takeover

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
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
	if m := a.getMember(verdict.Orphan.Server.Addr()); m != nil {
		select {
		case m.verdicts <- verdict:
		default: // The next probe reports the orphan again.
		}
	}
}

// addEndedRecords takes the payload of a datagramEndedConnections.
func (a *Agent) addEndedRecords(records []byte) {
	if len(records) < recordLength {
		return
	}
	if m := a.getMember(parseRecord([recordLength]byte(records)).Server); m != nil {
		if filter := m.orphans.Load(); filter != nil {
			filter.addEndedRecords(records)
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
			// The probe must not acknowledge a ClientHello that only the client still has.
			if found, isUnanswered := o.findOpening(&segment); isUnanswered {
				segment.Sequence = found.ClientSequence
			}
			o.sender.SendSegment(segment.Client.Addr(), segment.BuildProbe())
		case action == orphanIgnore:
		case o.continueOpening(ctx, &segment):
			o.filter.recordVerdict(time.Now(), &segment, stageEnded)
		case o.member.entry.Role == pki.RoleEdge:
			o.member.node.ReportOrphan(&supervision.Orphan{Segment: segment, Replicas: o.member.listReplicaAddresses()}, nil)
		default: // A steering node speaks HTTP/2, and has no checkpoints.
			o.sender.SendSegment(segment.Client.Addr(), segment.BuildReset())
			o.filter.recordVerdict(time.Now(), &segment, stageEnded)
		}
	})
}

func (o *orphanResolver) findOpening(orphan *tcprepair.Segment) (found opening, isUnanswered bool) {
	return o.member.openings.findOpening(dataplane.Connection{Server: orphan.Server.Addr(), Client: orphan.Client, ServerSequence: orphan.Acknowledgment})
}

// continueOpening passes the node a connection whose client has received nothing, like a new one. It returns false for any other.
func (o *orphanResolver) continueOpening(ctx context.Context, orphan *tcprepair.Segment) bool {
	found, isUnanswered := o.findOpening(orphan)
	if !isUnanswered || !found.canRecoverInputBefore(orphan.Sequence) || orphan.HoleLength > 0 || orphan.Flags&tcprepair.FlagFIN != 0 {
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
	switch {
	case o.continueOpening(ctx, orphan): // Another machine has sent it during the node's lookup.
		o.filter.recordVerdict(time.Now(), orphan, stageEnded)
	case verdict.Parameters == nil || verdict.Parameters.MSS == 0 || orphan.Flags&tcprepair.FlagFIN != 0:
		o.filter.recordVerdict(time.Now(), orphan, stageEnded)
		o.sender.SendSegment(client, orphan.BuildReset())
	case len(verdict.Data) > 0:
		o.filter.recordVerdict(time.Now(), orphan, stageOpen)
		for offset, length := 0, int(verdict.Parameters.MSS); offset < len(verdict.Data); offset += length {
			o.sender.SendSegment(client, orphan.BuildData(offset, verdict.Data[offset:min(offset+length, len(verdict.Data))]))
		}
		o.sender.SendSegment(client, orphan.BuildProbe())
	default:
		stage := stageEnded
		if connection := o.restoreConnection(orphan, *verdict.Parameters, nil); connection != nil {
			o.member.node.ReportOrphan(&supervision.Orphan{Segment: *orphan}, connection)
			connection.Close()
			stage = stageRestored
		}
		if o.filter.recordVerdict(time.Now(), orphan, stage); verdict.IsComplete {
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
