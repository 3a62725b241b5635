package node

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The supervisor has exposureTimeout to prepare a listener.
const exposurePollInterval, exposureTimeout = time.Millisecond, 2 * time.Second

// OrphanHandler continues the connections of other machines. Its methods must not block.
type OrphanHandler interface {
	SetReplicas(supervision.Replicas)
	HandleOrphan(*supervision.Orphan)
	HandleRestoredConnection(tcprepair.Segment, *net.TCPConn)
}

// orphanLink keeps the replicas until there is a handler.
type orphanLink struct {
	mutex    sync.Mutex
	handler  OrphanHandler
	replicas supervision.Replicas
}

// SetOrphanHandler may be called once. The supervisor reports earlier orphans again.
func (e *Environment) SetOrphanHandler(handler OrphanHandler) {
	link := &e.supervisor.orphans
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.handler = handler
	handler.SetReplicas(link.replicas)
}

// SendVerdict answers OrphanHandler.HandleOrphan.
func (e *Environment) SendVerdict(verdict *supervision.Verdict) {
	_ = e.supervisor.channel.SendMessage(supervision.Heartbeat{Verdict: verdict}, nil) // The supervisor asks again.
}

// DialPeer opens a mutual TLS connection to the node at address, with the priority of control requests.
func (e *Environment) DialPeer(ctx context.Context, address string) (net.Conn, error) {
	return dialTLS(ctx, rawNetwork{e.Network}, e.state.Load(), address)
}

// rawNetwork dials connections whose writes, which are on the path of a viewer's request, do not wake the runtime's monitor thread.
type rawNetwork struct{ Network }

func (n rawNetwork) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := n.Network.DialContext(ctx, network, address)
	return rawsocket.NewStream(connection), err
}

// handleNotice takes the connection of a notice with an orphan, which is nil if it has none.
func (l *orphanLink) handleNotice(notice *supervision.Notice, connection net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if notice.Replicas != nil {
		l.replicas = notice.Replicas
	}
	restored, isRestored := connection.(*net.TCPConn)
	switch {
	case l.handler == nil: // It is starting, or a steering node. Neither has sent a verdict, so there is no connection.
	case notice.Replicas != nil:
		l.handler.SetReplicas(notice.Replicas)
	case isRestored:
		l.handler.HandleRestoredConnection(notice.Orphan.Segment, restored)
	case notice.Orphan != nil:
		l.handler.HandleOrphan(notice.Orphan)
	}
}

// exposeSequenceNumbers returns a configuration whose new listeners the supervisor prepares for tcprepair.ReadState, if the node needs that.
func (e *Environment) exposeSequenceNumbers(ctx context.Context, listenConfig *net.ListenConfig) *net.ListenConfig {
	if e.Role != pki.RoleEdge || !e.GetNode().HasServiceAddress() {
		return listenConfig
	}
	result := *listenConfig
	result.Control = func(network, address string, socket syscall.RawConn) error {
		err := tcprepair.CheckExposure(socket) // An inherited listener is prepared.
		if err != nil {
			_ = e.supervisor.channel.SendMessage(supervision.Heartbeat{NeedsSequenceNumbers: true}, rawSocket{socket}) // The poll covers a failure.
			err = wait.PollUntilSuccess(ctx, exposurePollInterval, exposureTimeout, func() error { return tcprepair.CheckExposure(socket) })
		}
		if err != nil {
			e.Logger.Warn("a takeover of the service address will reset the responses in progress", "error", err)
		}
		return listenConfig.Control(network, address, socket)
	}
	return &result
}

type rawSocket struct{ raw syscall.RawConn }

func (s rawSocket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }
