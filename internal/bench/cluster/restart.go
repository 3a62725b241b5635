package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/system/process"
)

// gracefulRestartTimeout bounds each of the stop and the start. It is far above an edge's drain timeout.
const gracefulRestartTimeout = time.Minute

var errKilled = errors.New("another fault killed the process")

// RestartGracefully sends SIGTERM to node, starts it again after its exit, and waits until it is ready.
// It does nothing if node is on another machine or is not running, and ends early if another fault kills node.
func (c *Cluster) RestartGracefully(ctx context.Context, node int) error {
	members := c.selectMembers([]int{node})
	c.readCounters(ctx, members)
	return visitConcurrently(members, func(m *member) error { return m.restartGracefully(ctx) })
}

func (m *member) restartGracefully(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m.mutex.Lock()
	child, wasRunning := m.child, m.isRunning
	m.updateCPUTimeLocked()
	m.isRunning, m.cancelRestart = false, cancel
	m.mutex.Unlock()
	if !wasRunning {
		return nil
	}
	if err := m.replaceProcess(ctx, child); !errors.Is(context.Cause(ctx), errKilled) {
		return err
	}
	return nil
}

// replaceProcess stops child and, unless ctx has ended by then, starts its successor.
func (m *member) replaceProcess(ctx context.Context, child *process.Process) error {
	if err := child.Stop(gracefulRestartTimeout); err != nil {
		return m.describeFailure("did not exit cleanly after SIGTERM", err)
	}
	m.mutex.Lock()
	m.cpuTime = child.GetFinalCPUTime()
	m.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := m.startProcess(); err != nil || m.Role == scenario.RolePublisher {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gracefulRestartTimeout)
	defer cancel()
	return m.waitUntilReady(ctx)
}
