package supervisor

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// restartTimeout after a process's last heartbeat, the node gives up its service addresses unless the next process is ready.
	// A restart disturbs viewers less than a takeover and a return.
	restartTimeout = 1800 * time.Millisecond
	// readinessLifetime keeps a starved process, whose heartbeats are sporadic, from taking an address.
	readinessLifetime = 5 * supervision.HeartbeatInterval
	// passRetryInterval is the time between two attempts to pass a connection to a restarting node.
	passRetryInterval = 10 * time.Millisecond
)

func (l *nodeLink) closeAgent() {
	if agent := l.agent.Swap(nil); agent != nil {
		agent.Close()
	}
}

// GetHealth implements takeover.Node.
func (l *nodeLink) GetHealth() lease.Health {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	age := time.Since(l.heartbeatTime)
	health := lease.Health{
		IsRunning: !l.current.ReleasesAddress && age < restartTimeout,
		IsReady:   l.current.IsReady && age < readinessLifetime, Headroom: uint32(max(0, l.current.Headroom)),
		IsDraining: l.current.IsDraining,
	}
	if health.IsDraining {
		health.LeavingCount = *cmp.Or(l.current.LeavingCount, new(uint32(math.MaxUint32)))
	}
	return health
}

// KeepsShares implements takeover.Node.
func (l *nodeLink) KeepsShares() bool { return l.getProcessState().KeepsShares }

// PassConnection implements takeover.Node.
func (l *nodeLink) PassConnection(ctx context.Context, connection syscall.Conn) error {
	for {
		if state := l.getProcessState(); state.hasBeenReady && !state.isClosing && state.channel.SendMessage(supervision.Notice{MayReturn: true}, connection) == nil {
			return nil
		}
		if err := wait.Sleep(ctx, passRetryInterval); err != nil {
			return err
		}
	}
}

// passAgain keeps socket, which the exiting process has returned, for the next process. It closes socket.
func (l *nodeLink) passAgain(socket *os.File) {
	l.mutex.Lock()
	l.current.isClosing = true
	l.mutex.Unlock()
	// Only the connections that the process has queued can follow.
	go func() {
		defer socket.Close()
		ctx, cancel := context.WithTimeout(context.Background(), maxQueueDuration)
		defer cancel()
		_ = l.PassConnection(ctx, socket) // The viewer then connects again.
	}()
}

// ReturnClient implements takeover.Node.
func (l *nodeLink) ReturnClient(client netip.Addr) {
	if state := l.getProcessState(); state.hasBeenReady {
		_ = state.channel.SendMessage(supervision.Notice{ReturnedClient: client}, nil) // A process that hangs or has exited loses its connections anyway.
	}
}
