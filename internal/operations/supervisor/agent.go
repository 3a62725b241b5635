package supervisor

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// restartTimeout after a process's last heartbeat, the node gives up its service addresses unless the next process is ready.
	// A restart disturbs viewers less than a takeover and a return.
	restartTimeout = 1800 * time.Millisecond
	// passRetryInterval is the time between two attempts to pass a connection to a restarting node.
	passRetryInterval = 10 * time.Millisecond
)

// prepareAgent gives the child the agent that its next process needs. If the configuration is invalid, that process reports it.
func (s *Supervisor) prepareAgent(child *child) error {
	if deployment, err := s.LoadConfig(); err == nil {
		child.processEntry, _ = deployment.FindNode(child.node.Name)
		if agent := child.link.agent.Load(); agent != nil && !agent.CanRepresent(deployment, child.processEntry) {
			child.link.closeAgent()
		}
		return s.updateAgent(child, deployment)
	}
	return nil
}

// reloadAgent follows a reload of the node, which `spillway reload` requests without the supervisor.
func (s *Supervisor) reloadAgent(child *child) {
	deployment, err := s.LoadConfig()
	if err == nil {
		err = s.updateAgent(child, deployment)
	} else if child.link.agent.Load() == nil {
		return
	}
	if err != nil {
		s.Logger.Error("the leases of service addresses keep the previous configuration", "node", child.node.Name, "error", err)
	}
}

func (s *Supervisor) updateAgent(child *child, deployment *config.Config) error {
	if agent := child.link.agent.Load(); agent != nil {
		return agent.Reload(deployment)
	}
	if !takeover.NeedsAgent(deployment, child.processEntry) {
		return nil
	}
	agent, err := takeover.StartAgent(deployment, child.processEntry, &child.link, s.Logger.With("node", child.node.Name))
	child.link.agent.Store(agent)
	return err
}

func (l *nodeLink) closeAgent() {
	if agent := l.agent.Swap(nil); agent != nil {
		agent.Close()
	}
}

// GetHealth implements takeover.Node.
func (l *nodeLink) GetHealth() lease.Health {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return lease.Health{
		IsRunning: !l.current.ReleasesAddress && (l.current.hasBeenReady || time.Since(l.heartbeatTime) < restartTimeout),
		IsReady:   l.current.IsReady, Headroom: uint32(max(0, l.current.Headroom)),
	}
}

// PassConnection implements takeover.Node.
func (l *nodeLink) PassConnection(ctx context.Context, connection *net.TCPConn) error {
	for {
		if state := l.getProcessState(); state.hasBeenReady && state.channel.SendMessage(supervision.Notice{}, connection) == nil {
			return nil
		}
		if err := wait.Sleep(ctx, passRetryInterval); err != nil {
			return err
		}
	}
}

// ReturnClient implements takeover.Node.
func (l *nodeLink) ReturnClient(client netip.Addr) {
	if state := l.getProcessState(); state.hasBeenReady {
		_ = state.channel.SendMessage(supervision.Notice{ReturnedClient: client}, nil) // A process that hangs or has exited loses its connections anyway.
	}
}
