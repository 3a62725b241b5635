package supervisor

import (
	"cmp"
	"maps"
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover"
	"github.com/bolero-sports/spillway/internal/system/supervision"
)

// configHistory follows the reloads of one process, so that its agent has the configuration that is in effect in it.
type configHistory struct {
	reloadCount, version int64
	// snapshots has the files of version and of the one before, to which a revert returns. It is empty without an agent.
	snapshots map[int64]*takeover.Configuration
}

// setVersion keeps the snapshots to which the process can still return.
func (h *configHistory) setVersion(reloadCount, version int64) {
	if version > h.version {
		maps.DeleteFunc(h.snapshots, func(other int64, _ *takeover.Configuration) bool { return other != h.version })
	}
	h.reloadCount, h.version = reloadCount, version
}

// prepareAgent gives the child the agent that its next process needs. If the configuration is invalid, that process reports it.
func (s *Supervisor) prepareAgent(child *child) error {
	child.history = configHistory{snapshots: map[int64]*takeover.Configuration{}}
	if deployment, err := s.LoadConfig(); err == nil {
		child.processEntry, _ = deployment.FindNode(child.node.Name)
		switch agent := child.link.agent.Load(); {
		case agent == nil:
		case !takeover.NeedsAgent(deployment, child.processEntry):
			agent.Retire()
		case !agent.CanRepresent(deployment, child.processEntry):
			child.link.closeAgent()
		}
		return s.updateAgent(child, deployment)
	}
	return nil
}

// followReloads applies the reloads and reverts that heartbeat states, which `spillway reload` requests without the supervisor.
func (s *Supervisor) followReloads(child *child, heartbeat *supervision.Heartbeat) {
	history, version := &child.history, *cmp.Or(heartbeat.ConfigVersion, &heartbeat.ReloadCount)
	if version == history.version && heartbeat.ReloadCount == history.reloadCount {
		return
	}
	agent, previousVersion := child.link.agent.Load(), history.version
	history.setVersion(heartbeat.ReloadCount, version)
	if version < previousVersion && history.snapshots[version] != nil {
		agent.Reload(history.snapshots[version])
		return
	}
	deployment, err := s.LoadConfig()
	switch {
	case err != nil:
	case version > previousVersion || agent == nil: // The first node that restarts with a service address needs the votes of the others.
		err = s.updateAgent(child, deployment)
	case version == previousVersion: // The node has refused the files.
		agent.YieldAddresses(deployment)
	}
	if err != nil && version != previousVersion && (agent != nil || deployment != nil) {
		s.Logger.Error("the leases of service addresses keep the previous configuration", "node", child.node.Name, "error", err)
	}
}

// updateAgent applies deployment and the present secrets, as the current version of child.history.
func (s *Supervisor) updateAgent(child *child, deployment *config.Config) error {
	agent := child.link.agent.Load()
	if agent == nil && !takeover.NeedsAgent(deployment, child.processEntry) {
		return nil
	}
	configuration, err := takeover.ReadConfiguration(deployment)
	if err != nil {
		return err
	}
	if agent != nil {
		agent.Reload(configuration)
	} else if agent, err = takeover.StartAgent(configuration, child.processEntry, &child.link, s.Logger.With("node", child.node.Name)); err != nil {
		return err
	}
	child.link.agent.Store(agent)
	child.history.snapshots[child.history.version] = configuration
	return nil
}

// retireAgent leaves the addresses of a stopped node to its successors at once.
func (l *nodeLink) retireAgent() {
	if agent := l.agent.Load(); agent != nil {
		agent.Retire()
	}
}

// closeConflictingAgents closes the retired agents that have the name or the port of entry.
func (s *Supervisor) closeConflictingAgents(entry config.Node) {
	s.retiredAgents = slices.DeleteFunc(s.retiredAgents, func(agent *takeover.Agent) bool {
		hasConflict := agent.ConflictsWith(entry)
		if hasConflict {
			agent.Close()
		}
		return hasConflict
	})
}
