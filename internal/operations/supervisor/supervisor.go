package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations/takeover"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 5 * time.Second
	// stableRunDuration is the run time after which an exit is not part of a crash loop.
	stableRunDuration   = 10 * time.Second
	lookupRetryInterval = 5 * time.Second
)

// Supervisor runs one process per node.
type Supervisor struct {
	// NewCommand returns the command that runs node.
	NewCommand func(node config.Node) *exec.Cmd
	// LoadConfig reads the configuration. Only a node that serves viewers needs it.
	LoadConfig func() (*config.Config, error)
	// HandleExit, if not nil, is called when a node has exited by itself.
	HandleExit func()
	// StopTimeout is the time between SIGTERM and SIGKILL.
	StopTimeout time.Duration
	// HangTimeout, unless it is 0, is the time after which an edge or steering node without heartbeats and CPU use is killed.
	HangTimeout time.Duration
	// ReplacesStoppedNodes applies that to a process that SIGSTOP or a debugger has stopped. With a service address it always applies.
	ReplacesStoppedNodes bool
	Logger               *slog.Logger

	children        map[string]*child
	unresolvedNodes []config.Node
	// retiredAgents vote for the nodes that a reload has removed.
	retiredAgents []*takeover.Agent
}

type child struct {
	node           config.Node
	reloadRequests chan struct{}
	link           nodeLink
	cancel         context.CancelFunc
	done           chan struct{}
	// processEntry is the configuration with which the running process was started.
	processEntry config.Node
	history      configHistory
}

// Run supervises the nodes that listNodes returns until ctx is cancelled, and then stops them.
// It calls listNodes again for each value from reloadSignals. Only the first call's error ends Run.
func (s *Supervisor) Run(ctx context.Context, reloadSignals <-chan os.Signal, listNodes func() (NodeList, error)) error {
	list, err := listNodes()
	if err != nil {
		return err
	}
	s.setNodes(list)
	for {
		select {
		case <-ctx.Done():
			s.setNodes(NodeList{})
			for _, agent := range s.retiredAgents {
				agent.Close()
			}
			return nil
		case <-reloadSignals:
			list, err := listNodes()
			if err = cmp.Or(err, s.checkUnmatchedNodes(list)); err != nil {
				s.Logger.Error("reload failed; the running nodes are unchanged", "error", err)
			} else {
				s.setNodes(list)
			}
		case <-time.After(lookupRetryInterval):
			s.retryLookups(ctx)
		}
	}
}

// checkUnmatchedNodes returns an error if one of list.Unmatched is running with its configured address.
func (s *Supervisor) checkUnmatchedNodes(list NodeList) error {
	for _, node := range list.Unmatched {
		if existing := s.children[node.Name]; existing != nil && existing.node.Address == node.Address {
			return fmt.Errorf("node %q is still configured at %s, but no longer matches the arguments or an address of this machine", node.Name, node.Address)
		}
	}
	return nil
}

// retryLookups starts the unresolved nodes that prove to be local, and stops those that prove not to be.
func (s *Supervisor) retryLookups(ctx context.Context) {
	list, err := ListLocalNodes(ctx, s.unresolvedNodes)
	if err != nil {
		s.Logger.Error("cannot repeat the lookups", "error", err)
		return
	}
	remoteChildren := map[string]*child{}
	for _, node := range s.unresolvedNodes {
		existing, isLocal := s.children[node.Name], slices.Contains(list.Local, node)
		if existing == nil && isLocal {
			s.children[node.Name] = s.startChild(node)
		} else if existing != nil && !isLocal && !slices.Contains(list.Unresolved, node) {
			remoteChildren[node.Name] = existing
			delete(s.children, node.Name)
		}
	}
	s.unresolvedNodes = list.Unresolved
	s.stopChildren(remoteChildren)
}

// setNodes starts the nodes that are new or have a new role, sends SIGHUP to those that remain, and stops the others.
// An unresolved node counts as local if it is running.
func (s *Supervisor) setNodes(list NodeList) {
	if list.LookupError != nil {
		s.Logger.Warn("some nodes' names do not resolve; a local one starts once its name does", "node_count", len(list.Unresolved), "error", list.LookupError)
	}
	previous := s.children
	s.children, s.unresolvedNodes = map[string]*child{}, list.Unresolved
	runningNodes := slices.DeleteFunc(slices.Clone(list.Unresolved), func(node config.Node) bool { return previous[node.Name] == nil })
	for _, node := range slices.Concat(list.Local, runningNodes) {
		existing, isRunning := previous[node.Name]
		if !isRunning || existing.node.Role != node.Role {
			s.children[node.Name] = s.startChild(node)
			continue
		}
		select {
		case existing.reloadRequests <- struct{}{}:
		default: // A pending request covers this one.
		}
		s.children[node.Name] = existing
		delete(previous, node.Name)
	}
	s.stopChildren(previous)
}

// stopChildren stops edges first, because their viewers need the other roles while they drain.
func (s *Supervisor) stopChildren(children map[string]*child) {
	for _, role := range slices.Backward(pki.ListNodeRoles()) {
		var group sync.WaitGroup
		for _, child := range children {
			if child.node.Role == role {
				child.cancel()
				group.Go(func() { <-child.done })
			}
		}
		group.Wait()
	}
	for _, stopped := range children {
		if agent := stopped.link.agent.Load(); agent != nil {
			s.retiredAgents = append(s.retiredAgents, agent)
		}
	}
	for _, running := range s.children {
		s.closeConflictingAgents(running.node)
	}
}

func (s *Supervisor) startChild(node config.Node) *child {
	s.closeConflictingAgents(node)
	ctx, cancel := context.WithCancel(context.Background())
	started := &child{node: node, reloadRequests: make(chan struct{}, 1), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(started.done)
		defer started.link.retireAgent()
		defer started.link.closeListeners()
		s.restartUntilCancelled(ctx, started)
	}()
	return started
}

func (s *Supervisor) restartUntilCancelled(ctx context.Context, child *child) {
	var delay time.Duration
	for ctx.Err() == nil {
		startTime := time.Now()
		err := s.runProcess(ctx, child)
		if ctx.Err() != nil {
			s.Logger.Info("stopped node", "node", child.node.Name, "error", err)
			return
		}
		delay = computeRestartDelay(delay, time.Since(startTime), err)
		s.Logger.Warn("node exited; restarting it", "node", child.node.Name, "error", err, "delay", delay)
		if delay > maxQueueDuration {
			child.link.closeListeners()
		}
		if s.HandleExit != nil {
			s.HandleExit()
		}
		_ = wait.Sleep(ctx, delay) // The loop condition tests ctx.
	}
}

// computeRestartDelay doubles previousDelay while a node keeps exiting soon after its start. A node exits without exitErr only on request.
func computeRestartDelay(previousDelay, runDuration time.Duration, exitErr error) time.Duration {
	if runDuration >= stableRunDuration {
		return 0
	}
	if exitErr == nil {
		return minRestartDelay
	}
	return min(max(2*previousDelay, minRestartDelay), maxRestartDelay)
}
