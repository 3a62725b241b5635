package cluster

import (
	"fmt"
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config"
)

// A machine is dense when so many edges share a core that their wake-ups cost more than their
// viewers. Its edges then wake less often, which adds to join times. See journal/scale.md.
const (
	denseEdgesPerCore = 10
	// With denseProcessesPerCore of any kind, nodes get the timer slack and the priorities of such a machine, but edges no wake interval.
	denseProcessesPerCore = 20
	// wakeIntervalPerEdge limits the wake-ups of all edges on a core to about 1,800 per second.
	wakeIntervalPerEdge = 550 * time.Microsecond
	// timerSlackDivisor relates the timer slack to the wake interval. The slack slows the Go
	// runtime's monitor thread, which otherwise polls every 20 µs while a process waits for a core.
	timerSlackDivisor = 4
	// With these values a generator thread gets over a third of a core on which all edges are runnable, and a shield
	// or steering node seven times as much as the smallest edge.
	denseEdgeNiceness, denseRegionalNiceness = 19, 10
	// nicenessPerDoubling gives an edge of twice the capacity about 1.5 times the weight. Part of its cost is fixed.
	nicenessPerDoubling = 2

	// originThreadCount lets a replica hash, replicate and serve at once.
	originThreadCount = 4
)

// computeWakeInterval returns edge.wake_interval for this machine, which is 0 unless it is dense.
func (c *Cluster) computeWakeInterval() time.Duration {
	edgesPerCore := len(c.listMembers(scenario.RoleEdge)) / runtime.GOMAXPROCS(0)
	if edgesPerCore < denseEdgesPerCore {
		return 0
	}
	return min(time.Duration(edgesPerCore)*wakeIntervalPerEdge, config.MaxWakeInterval)
}

// applyDensity sets the options that the caller left open.
func (c *Cluster) applyDensity() error {
	wakeInterval, processCount := c.computeWakeInterval(), len(c.LocalNodes)
	if c.options.HasServiceAddresses {
		processCount += len(c.listMembers(scenario.RoleEdge, scenario.RoleSteering))
	}
	if wakeInterval > 0 {
		c.options.Settings = append([]string{fmt.Sprint("edge.wake_interval=", wakeInterval)}, c.options.Settings...)
	}
	if c.isDense = wakeInterval > 0 || processCount >= denseProcessesPerCore*runtime.GOMAXPROCS(0); c.isDense && c.options.TimerSlack == 0 {
		c.options.TimerSlack = max(wakeInterval, denseEdgesPerCore*wakeIntervalPerEdge) / timerSlackDivisor
	}
	return nil
}

// GetTimerSlack returns the timer slack of edges, shields and steering nodes, or 0 for the system's.
func (c *Cluster) GetTimerSlack() time.Duration { return c.options.TimerSlack }

// lowerPriority renices every thread of a dense machine's node. Threads that it starts later inherit the value.
// A supervisor keeps its priority, because it fences its node if it renews a lease late.
func (m *member) lowerPriority(processGroupID int) {
	if niceness := m.chooseNiceness(); niceness > 0 && processGroupID > 0 {
		// It fails only if the priority is already lower, or if the process has crashed.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, processGroupID, niceness)
	}
}

// chooseNiceness gives a larger edge more weight, because on saturated cores it would otherwise get no more time than the smallest.
func (m *member) chooseNiceness() int {
	switch {
	case !m.cluster.isDense:
		return 0
	case m.Role == scenario.RoleShield || m.Role == scenario.RoleSteering:
		return denseRegionalNiceness
	case m.Role != scenario.RoleEdge:
		return 0
	}
	minCapacity := m.Capacity
	for _, edge := range m.cluster.listMembers(scenario.RoleEdge) {
		minCapacity = min(minCapacity, edge.Capacity)
	}
	doublingCount := math.Log2(float64(m.Capacity) / float64(minCapacity))
	return max(denseEdgeNiceness-int(nicenessPerDoubling*doublingCount), denseRegionalNiceness)
}

// chooseScheduling returns the GOMAXPROCS and the timer slack of the node's process.
func (m *member) chooseScheduling() (threadCount int, timerSlack time.Duration) {
	c, coreCount := m.cluster, runtime.GOMAXPROCS(0)
	switch {
	case m.Role == scenario.RoleOrigin || m.Role == scenario.RolePublisher:
		return min(originThreadCount, coreCount), 0
	case c.isDense:
		// 2,643 processes then need about 15,000 of the default 32,768 process IDs.
		return 1, c.options.TimerSlack
	case len(c.listMembers(m.Role)) > 2*coreCount:
		// A second thread could only spin: it cost 60 edges on 8 cores a third more CPU time.
		return 1, c.options.TimerSlack
	case c.options.ViewerMachineCount > 0:
		// This machine has no generator.
		return max(2, coreCount/max(1, len(c.listMembers(scenario.RoleEdge, scenario.RoleSteering)))), c.options.TimerSlack
	case m.Role == scenario.RoleEdge:
		// Half of the cores are left to the generator.
		return max(2, coreCount/2/len(c.listMembers(m.Role))), c.options.TimerSlack
	default:
		return 2, c.options.TimerSlack
	}
}
